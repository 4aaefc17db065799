package live

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/overload"
)

func TestAProcessCountsOnlyItsOwnCoresAndOnlyFreshFigures(t *testing.T) {
	b := newBench(t)
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	figures, now, n := &host().Cores, int64(minute), int64(allowed.Count())
	for i := range figures.All {
		figures.All[i] = abi.Core{Idle: 50, Nice: 20, Stolen: 3}
	}
	for _, c := range []struct {
		measuredAt int64
		want       overload.Room
	}{
		{0, overload.Room{}},
		{now - 1_000_000, overload.Room{Cores: 100 * n, Idle: 50 * n, Nice: 20 * n, Stolen: 3 * n}},
		{now - 4_000_000, overload.Room{}},
	} {
		figures.MeasuredAt = c.measuredAt
		if got := b.cores.room(now); got != c.want {
			t.Errorf("figures from %d µs give %+v, want %+v", c.measuredAt, got, c.want)
		}
	}
}
