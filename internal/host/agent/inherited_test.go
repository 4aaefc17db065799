package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"reprise.dev/reprise/internal/fleettime"
)

func TestASpoolThatAnEarlierBootStampedFarAheadIsNotShipped(t *testing.T) {
	const now, minute = 1_800_000_000_000_000, 60_000_000
	for lastPromise, want := range map[int64]int64{now - minute: 0, now + minute: now + minute} {
		synctest.Test(t, func(t *testing.T) {
			recorder := func(context.Context) (fleettime.Reading, error) { return fleettime.Reading{Fleet: now, Wall: now}, nil }
			clock := fleettime.New(fleettime.Config{Sources: []fleettime.Source{recorder}, File: t.TempDir() + "/clock", Monotonic: func() int64 { return 1 }})
			defer together(t.Context(), clock.Run)()
			time.Sleep(time.Second)

			a := &agent{clock: clock, opened: make(chan struct{}), inherited: lastPromise}
			a.pageClock.Store(&pageClock{now: now})
			close(a.opened)
			if got, err := a.checkClock(t.Context()); got != want || err != nil {
				t.Errorf("it distrusts summaries through %d, not %d: %v", got, want, err)
			}
		})
	}
}
