package conformance

import (
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

func TestAProcessReportsItsBacklog(t *testing.T) {
	for procs, flags := range map[string][]string{"GOMAXPROCS=1": nil, "GOMAXPROCS=2": {"--messages"}} {
		t.Run(procs, func(t *testing.T) {
			t.Parallel()
			stalls.build(t)
			r := record(t, oneEpoch, flags...)
			r.env = append(r.env, procs)
			r.start("runqueue", stalls.shimmed.path(t), "runqueue")
			r.awaitChanges(1, func(ring *abi.Ring) int64 { return ring.Backlogged })
			r.awaitChanges(1, func(ring *abi.Ring) int64 { return ring.Inputs })
			r.killAll()
			replayAtAnyLevel(t, r.finish().Dir())
		})
	}
}

func TestShedRecordingLeavesAHoleAndKeepsToOneThread(t *testing.T) {
	each(t, func(p program) bool { return p.name == "grpc" }, func(t *testing.T, p program) {
		p.from.build(t)
		r := record(t, pace{length: time.Hour, epoch: usual.epoch / 2})
		r.env = append(r.env, "GOMAXPROCS=4")
		p.launch(r.stage, "")
		checkpoints := func(ring *abi.Ring) int64 { return ring.Checkpoints }
		r.awaitChanges(1, checkpoints)
		r.setInPage(unsafe.Offsetof(abi.Host{}.Shed), uint64(abi.ShedRecording))
		r.awaitChanges(4, func(ring *abi.Ring) int64 { return ring.LostLatest })
		r.setInPage(unsafe.Offsetof(abi.Host{}.Shed), uint64(abi.ShedNothing))
		r.awaitChanges(4, checkpoints)
		for name, c := range r.processes {
			if ring := r.ringOf(c.Process.Pid); !ring.Exact() || ring.Spreads > 0 {
				t.Errorf("%s took all cores %d times; exact again: %v", name, ring.Spreads, ring.Exact())
			}
		}
		r.killAll()

		w := r.finish()
		if len(w.Holes) != len(r.processes) {
			t.Fatalf("the holes are %v", w.Holes)
		}
		for _, hole := range w.Holes {
			if !strings.Contains(hole.Cause, abi.ShedCause) {
				t.Errorf("a hole has the cause %q", hole.Cause)
			}
		}
		again := replayAtAnyLevel(t, rewritten(t, w, func(m *window.Manifest) { m.Holes = nil }).Dir())
		if slices.ContainsFunc(again, func(p replayed) bool { return p.Verified == 0 }) {
			t.Error("a process matched no checkpoint in its replay")
		}
	})
}
