package baseline

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestAWaitForAThreadIsNotTakenForComputing(t *testing.T) {
	o := Offloading{stretches: []Stretch{{Limit: 1000, To: 1000}, {Limit: 1, From: 1000, To: 11_000, short: true}}}
	if time, checks := o.Rate(0); time > 1000+abi.ShortStretchTime || checks != 1001 {
		t.Errorf("%d checks took %d µs", checks, time)
	}
}

// Of two equal stretches, one waited 18 ms for a core, though not for long enough to be called a stall.
func TestAWaitForACoreSlowsOnlyTheStretchThatMeetsIt(t *testing.T) {
	o := Offloading{stretches: []Stretch{{Limit: 1000, From: 0, To: 1000}, {Limit: 1000, From: 1000, To: 20_000}}}
	for _, c := range []struct {
		slot               int
		from, checks, want int64
	}{{0, 0, 1000, 1000}, {0, 1000, 1000, 20_000}, {0, 500, 1000, 19_500}, {0, 10_000, 100, 19_100}, {0, 20_000, 1000, 21_000}, {1, 1000, 1000, 2000}} {
		if got := o.Ends(c.slot, c.from, c.checks); got != c.want {
			t.Errorf("%+v: it ends at %d", c, got)
		}
	}
}
