package agent

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// behindItsHost suspends three recorders, and sets a host's clock forward. It returns how far behind that host
// each recorder's next answer is. A host that is far ahead of those answers steps back, and discards its spool.
func behindItsHost(t *testing.T, recordersLose, hostGains time.Duration) (behind []time.Duration) {
	var lost, gained atomic.Int64
	f := recordertest.New(t, "us")
	var awake sync.RWMutex
	suspendable := func() int64 {
		awake.RLock()
		defer awake.RUnlock()
		return fleettime.Monotonic() - lost.Load()
	}
	f.Monotonic = map[string]func() int64{"us-1": suspendable, "us-2": suspendable, "us-3": suspendable}
	f.StartAll()
	o := Options{Config: f.Config, Dir: t.TempDir(), Monotonic: func() int64 { return fleettime.Monotonic() + gained.Load() }}
	a := &agent{Options: o, sink: new(sink), cluster: f.Dial(config.RoleAgent).Cluster("us")}
	a.clock = a.newClock()
	for _, read := range a.clock.Sources { // so that no later call has to connect
		must.Get(read(t.Context()))
	}
	ctx, stop := context.WithCancel(t.Context())
	go func() { <-a.clock.Known(); stop() }()
	a.clock.Run(ctx)

	awake.Lock()
	time.Sleep(recordersLose)
	lost.Store(recordersLose.Microseconds())
	awake.Unlock()
	gained.Store(hostGains.Microseconds())
	for _, read := range a.clock.Sources {
		must.Eventually(t, "an answer", func() error {
			asked := a.clock.Now()
			reading, err := read(t.Context())
			if err == nil {
				behind = append(behind, time.Duration(asked-reading.Fleet)*time.Microsecond)
			}
			return err
		})
	}
	return behind
}

const suspension = 15 * time.Second

func TestSuspendedRecordersCatchUpWithTheirHosts(t *testing.T) {
	t.Parallel()
	if behind := behindItsHost(t, suspension, 0); slices.Max(behind) > fleettime.MaxAhead {
		t.Errorf("the recorders are %v behind the host", behind)
	}
}

func TestAHostWhoseClockJumpsMovesNoRecorder(t *testing.T) {
	t.Parallel()
	for _, suspended := range []time.Duration{0, suspension} {
		if behind := behindItsHost(t, suspended, 2*time.Hour); slices.Min(behind) < time.Hour {
			t.Errorf("after a suspension of %v, the recorders are %v behind the host", suspended, behind)
		}
	}
}
