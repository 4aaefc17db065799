package deletion

import (
	"math"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/agent"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/host/spool"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// The host is outvoted, as it is when the recorders and the other hosts have been paused.
func TestAHostThatStepsBackSetsAsideWhatItsRingsHeld(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.recorders.StartAll()
		s.startAgent()
		for _, name := range []string{"second", "third"} {
			o := agent.Options{Host: name, Dir: s.recorders.Dir(name), HostDir: s.recorders.Dir(name + "-boot"), Hardware: name}
			o.Monotonic = func() int64 { return time.Since(s.began).Microseconds() }
			defer s.runAgent(o, new(atomic.Bool))(config.ErrReloading)
		}
		p := hostdirtest.BornAs(s, s.hostDir(), "service", 1, s.hostClock)
		p.Add(abi.Record{Kind: abi.Start})
		p.Checkpoint()
		const step = 10 * time.Millisecond
		s.cutOff.Store(true)
		for range 30 * time.Second / step {
			time.Sleep(step)
			s.hostLost.Add(-step.Microseconds())
		}
		s.cutOff.Store(false)
		var last abi.Record
		for healed := time.Now(); !p.Rewinding(); time.Sleep(step) {
			if last = p.Add(abi.Record{Kind: abi.Syscall}); time.Since(healed) > time.Minute {
				t.Fatal("the host does not step back")
			}
		}
		time.Sleep(10 * time.Second)
		s.stopAgent()

		folders := must.Get(filepath.Glob(s.dataDir() + "/set-aside/*/spool"))
		if len(folders) != 1 {
			t.Fatalf("it has set aside %v", folders)
		}
		aside, latest, err := spool.Open(vfs.Default, folders[0], math.MaxInt64)
		must.Do(t, err)
		defer aside.Close()
		// One event may come at the very instant of the step.
		if next := must.Get(format.ParseSummary(latest.Summary)).Reports[0].Next; next < last.Seq {
			t.Errorf("the events from %d through %d are lost", next, last.Seq)
		}
	})
}
