package fleettime

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"reprise.dev/reprise/internal/clockbounds"
)

func TestTwoNodesShareAClockOnlyIfLoopbackAndTheReadingsAgree(t *testing.T) {
	for name, c := range map[string]struct {
		reading Reading
		ahead   int64
		local   bool
	}{
		"one kernel":                   {Reading{Kernel: 7, Loopback: true}, 0, true},
		"a clone":                      {Reading{Kernel: 7}, 0, false},
		"a clone, by way of a sidecar": {Reading{Kernel: 7, Loopback: true}, 3000, false},
		"a tunnel":                     {Reading{Kernel: 8, Loopback: true}, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			monotonic := func() int64 { return 1 + time.Since(began).Microseconds() }
			handed := clockbounds.Exchange{Asker: 2, Peer: 3}
			recorder := func(context.Context) (Reading, error) {
				r := c.reading
				r.Fleet, r.Clock, r.Monotonic, r.Exchanges = time.Now().UnixMicro(), 2, monotonic()+c.ahead, []clockbounds.Exchange{handed}
				return r, nil
			}
			clock := New(Config{Name: "h", Kernel: 7, Sources: []Source{recorder}, File: filepath.Join(t.TempDir(), "clock"), Monotonic: monotonic})
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			clock.Run(ctx)
			logged := clock.Report().Exchanges
			if len(logged) < 2 || logged[0].Peer != handed.Peer || logged[1].Peer != 2 || logged[1].Local != c.local {
				t.Errorf("%s: it logged %+v", name, logged)
			}
			if again := clock.Report(); again.Kernel != 7 || len(again.Exchanges) > 0 {
				t.Errorf("%s: it then reports %+v", name, again)
			}
		})
	}
}

func TestARecorderThatAnswersSlowlyStillGivesExchanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		monotonic := func() int64 { return 1 + time.Since(began).Microseconds() }
		overloaded := func(ctx context.Context) (Reading, error) {
			if !sleep(ctx, 3*callTimeout) {
				return Reading{}, ctx.Err()
			}
			return Reading{Fleet: time.Now().UnixMicro(), Clock: 2, Kernel: 8, Monotonic: monotonic()}, nil
		}
		clock := New(Config{Name: "h", Kernel: 7, Sources: []Source{overloaded}, File: filepath.Join(t.TempDir(), "clock"), Monotonic: monotonic})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		clock.Run(ctx)
		if logged := clock.Report().Exchanges; len(logged) < 5 || clock.Now() != 0 {
			t.Errorf("in a minute it logged %+v, and took the time to be %d", logged, clock.Now())
		}
	})
}
