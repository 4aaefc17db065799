//go:build root

package conformance

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestAProcessNearItsMemoryLimitTakesCheckpoints(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	const peak = 56 << 20
	r, _ := startWithLimit(t, stalls.shimmed, "flood", peak*115/100, peak)
	if v := r.awaitCheckpoints(3); v.Image < 48<<20 {
		t.Errorf("want images of the whole heap; got %+v", v)
	}
	r.end("flood", syscall.SIGTERM)
	r.replays(r.finish(), "flood")
}

// Only the agent can allocate the rest of the ring.
func TestAnIdleLimitedServiceHasRoomForABurstWhileItsAgentIsAway(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	r, _ := startWithLimit(t, stalls.shimmed, "input", 256<<20, 0)
	r.awaitCheckpoints(1)
	r.until("the agent to allocate ahead", func() bool { return r.ring().Allocated >= 24<<20 })
	resume := r.stopAgent()
	must(t, os.WriteFile(r.in("work/next"), nil, 0o600))
	r.awaitText("input", "done")
	resume()
	r.end("input", syscall.SIGTERM)
	if holes := r.finish().Holes; len(holes) > 0 {
		t.Errorf("16 MiB of input to a ring of 64 MiB made the holes %v", holes)
	}
}

func TestAProcessWithALimitDoesNotWaitForItsAgentAsItStarts(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	r, _ := recordWithLimit(t, stalls.shimmed, 256<<20, 0)
	defer r.stopAgent()()
	r.wantNoSleepAtStart(r.in("limited"), "grow")
}

// A page is charged to whoever allocates it. While the agent is stopped, that can only be the process.
func TestAProcessAllocatesOnlyASmallShareOfItsMemoryLimit(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	const limit = 256 << 20
	r, _ := startWithLimit(t, stalls.shimmed, "flood", limit, 0)
	r.awaitCheckpoints(1)
	// No copier starts while many images wait for the agent, so that takes them all first.
	service := r.processes["flood"].Process
	must(t, service.Signal(unix.SIGSTOP))
	r.awaitVitals(func(abi.Vitals) bool { return len(r.files("*.image")) == 0 })
	defer r.stopAgent()()
	must(t, service.Signal(unix.SIGCONT))

	// The start of one copier shows that the last has ended. The first may have had pages from the agent.
	copiers := r.ring().Stalls[abi.ByCopier].Count
	r.awaitVitals(func(v abi.Vitals) bool { return v.Stalls[abi.ByCopier].Count >= copiers+1 })
	before := r.allocated(publishedRings) + r.allocated("*.image")
	r.awaitVitals(func(v abi.Vitals) bool { return v.Stalls[abi.ByCopier].Count >= copiers+2 })
	must(t, os.WriteFile(r.in("work/flood"), nil, 0o600))
	r.awaitText("flood", "flooded")
	if taken := r.allocated("*") - before; taken > limit/16 {
		t.Errorf("it allocated %d MB in the host folder, with a limit of %d MB", taken>>20, limit>>20)
	}
	r.end("flood", syscall.SIGTERM)
}

// Each page that the process writes while a fork's child lives is charged twice.
func TestAForkIsGivenUpWhenItsProcessGrowsNearItsMemoryLimit(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	r, _ := startWithLimit(t, stalls.shimmed, "grow", 128<<20, 0, abi.EnvFork+"=1")
	r.awaitCheckpoints(1)
	resume := r.stopAgent() // so each writer waits for it
	defer resume()
	thread := fmt.Sprintf("/proc/%d/task/%[1]d/", r.processes["grow"].Process.Pid)
	children := thread + "children"
	until := func(what string, done func() bool) {
		for start := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
			if time.Since(start) > patience {
				t.Fatal(what)
			}
		}
	}
	var writer int
	until("no writer could be stopped", func() bool {
		if r.ring().Delayed == abi.Backlogged {
			resume()
			r.awaitCheckpoints(1)
			r.stopAgent()
		}
		if writer, _ = strconv.Atoi(strings.TrimSpace(read(t, children))); writer <= 0 || unix.Kill(writer, unix.SIGSTOP) != nil {
			return false
		}
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", writer)) // it may have ended first
		return strings.Contains(string(stat), ") T ")
	})
	stopped, err := os.FindProcess(writer)
	must(t, err)
	defer func() { _ = stopped.Kill() }() // it is gone already, unless the test fails

	must(t, os.WriteFile(r.in("work/grow"), nil, 0o600))
	until("the writer still holds its copy of the process", func() bool { return strings.TrimSpace(read(t, children)) != strconv.Itoa(writer) })
	if strings.Contains(read(t, thread+"stat"), ") Z ") {
		t.Fatal("the writer held its copy for as long as the process lived")
	}
	r.end("grow", syscall.SIGTERM)
}

func (r *recording) stopAgent() (resume func()) {
	must(r.t, r.recorder.Process.Signal(unix.SIGSTOP))
	must(r.t, unix.Waitid(unix.P_PID, r.recorder.Process.Pid, &unix.Siginfo{}, unix.WSTOPPED, nil))
	return func() { must(r.t, r.recorder.Process.Signal(unix.SIGCONT)) }
}

// allocated is the memory that some rings or images take.
func (r *recording) allocated(pattern string) (bytes int64) {
	for _, name := range r.files(pattern) {
		var stat unix.Stat_t
		if unix.Stat(name, &stat) == nil { // a draft may be gone by now
			bytes += 512 * stat.Blocks
		}
	}
	return bytes
}
