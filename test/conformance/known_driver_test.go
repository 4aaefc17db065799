//go:build knownissues && root

package conformance

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// O35-child-holds-the-thread: the parent's one thread waits for the exec.
func TestKnownIssueAChildsSlowExecHoldsUpEveryGoroutine(t *testing.T) {
	bothWays(t, "slowchild", 0, func(s *stage) func() {
		s.env = append(s.env, "GOMAXPROCS=4")
		run(t, command(t, "install", "/bin/true", s.in("work/child"))).expect(t, 0)
		child, err := os.Open(s.in("work/child"))
		must(t, err)
		lease := func(command, argument int) int {
			result, err := unix.FcntlInt(child.Fd(), command, argument)
			must(t, err)
			return result
		}
		lease(unix.F_SETLEASE, unix.F_WRLCK)
		return func() {
			defer child.Close()
			defer lease(unix.F_SETLEASE, unix.F_UNLCK)
			s.waitUntil("the exec waits for the file", func() bool { return lease(unix.F_GETLEASE, 0) != unix.F_WRLCK })
			must(t, os.WriteFile(s.in("work/next"), nil, 0o600))
			if !s.anotherGoroutineRuns() {
				t.Errorf("no other goroutine of %s ran while its child was starting", s.processes["slowchild"].Path)
			}
		}
	}).finish()
}

// O30-checkpoint-on-a-crowded-host: the thread is kept from its core for a turn, within the checkpoint's fork.
func TestKnownIssueACheckpointThatLosesItsCoreStopsAServiceForOver2ms(t *testing.T) {
	plain.build(t)
	ring := record(t, oneEpoch).traceStart(plain.shimmed.path(t), "timers", func(_ int, call *unix.PtraceRegs) {
		if call.Orig_rax == unix.SYS_CLONE {
			time.Sleep(3 * time.Millisecond)
		}
	})
	if longest := ring.Stalls[abi.ByCheckpoint].Longest; longest > abi.MaxStall {
		t.Errorf("every goroutine was stopped for %v", time.Duration(longest))
	}
}

// N-recording-overloads-a-busy-fleet: a host that the stock build keeps 90% busy has a tenth to spare.
func TestKnownIssueRecordingTakesMoreCPUThanABusyHostHasSpare(t *testing.T) {
	var stages []*stage
	bothWays(t, "pingpong", 0, func(s *stage) func() {
		s.env, stages = append(s.env, "GOMAXPROCS=1"), append(stages, s)
		return func() {}
	}).finish()
	used := func(s *stage) time.Duration {
		state := s.processes["pingpong"].ProcessState
		return state.UserTime() + state.SystemTime()
	}
	if stock, recorded := used(stages[0]), used(stages[1]); recorded > stock*11/10 {
		t.Errorf("the same messages took %v of CPU, and %v in stock Go", recorded, stock)
	}
}
