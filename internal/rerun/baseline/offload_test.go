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
