package conformance

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

// startStalls records a program of stalls, with frequent checkpoints, until it is signalled.
func startStalls(t *testing.T, name string, env ...string) *recording {
	stalls.build(t)
	r := record(t, pace{length: time.Hour, epoch: usual.epoch / 5})
	r.env = append(r.env, env...)
	r.start(name, stalls.shimmed.path(t), name)
	r.awaitText(name, "running")
	return r
}

func TestACheckpointHoldsNoPortOrLockThatIsClosed(t *testing.T) {
	t.Parallel()
	for name, fork := range map[string]string{"copier": "", "fork": "1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startStalls(t, "reopen", abi.EnvFork+"="+fork)
			r.awaitChanges(8, func(ring *abi.Ring) int64 { return ring.Checkpoints })
			r.end("reopen", syscall.SIGTERM)
			r.finish()
		})
	}
}

// The descriptors are all of one file, which grows at each turn. So their sizes tell when each was described.
func TestManyFilesAreDescribedWhileTheProcessRuns(t *testing.T) {
	t.Parallel()
	r := startStalls(t, "files")
	r.awaitCheckpoints(8)
	r.end("files", syscall.SIGTERM)
	w := r.finish()
	var written int64
	ranMeanwhile := false
	for e := range events(t, w, w.Processes[0]) {
		if e.Op == syscall.SYS_WRITE && e.FD > 2 && e.Kind == abi.Syscall {
			written++
		}
		if e.Kind != abi.Checkpoint || written == 0 {
			continue
		}
		var sizes []int64
		for d, _, _, rest, ok := abi.NextDescriptor(e.Data); ok; d, _, _, rest, ok = abi.NextDescriptor(rest) {
			if d.Traits&abi.IsAppending != 0 {
				sizes = append(sizes, d.Size)
			}
		}
		if len(sizes) != 3000 {
			t.Fatalf("a checkpoint has %d of the files", len(sizes))
		}
		// A write that has become a job may be made and not yet recorded.
		if inUse := sizes[2999]; inUse < written || inUse > written+1 {
			t.Errorf("the file in use is described with %d bytes, and had %d", inUse, written)
		}
		ranMeanwhile = ranMeanwhile || sizes[200] < sizes[2999]
	}
	if !ranMeanwhile {
		t.Error("all the files were described while the process stood still")
	}
}

// A table never shrinks, so a copier that was started with a copy of every descriptor would have a large one.
// One other thread may have a small table: that which holds the process's claim.
func TestACopierIsNotGivenEveryDescriptor(t *testing.T) {
	t.Parallel()
	r := startStalls(t, "files")
	small, size := map[string]bool{}, regexp.MustCompile(`FDSize:\s(256|512)\n`)
	r.waitUntil("three threads have had a small table", func() bool {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", r.processes["files"].Process.Pid)) // the pattern is sound
		for _, path := range threads {
			if status, err := os.ReadFile(path); err == nil && size.Match(status) {
				small[path] = true
			}
		}
		return len(small) >= 3
	})
	r.end("files", syscall.SIGTERM)
	r.finish()
}

func TestBlockedGoroutinesDoNotSlowAWait(t *testing.T) {
	t.Parallel()
	bothWays(t, "goroutines", 0, nil).finish()
}

// printedNumber is the first thing that a process printed.
func (s *stage) printedNumber(name string) (n int) {
	_, err := fmt.Sscan(read(s.t, s.in(name+".out")), &n)
	must(s.t, err)
	return n
}

func TestTheHeapKeepsNearItsLimit(t *testing.T) {
	t.Parallel()
	var stages []*stage
	r := bothWays(t, "limit", 0, func(s *stage) func() {
		s.env, stages = append(s.env, "GOMAXPROCS=1"), append(stages, s)
		return func() {}
	})
	r.finish()
	if stock, recorded := stages[0].printedNumber("limit"), r.printedNumber("limit"); recorded > 2*max(stock, 250) {
		t.Errorf("with a limit of 250 MB the heap reached %d MB, and %d in stock Go", recorded, stock)
	}
}

// Stock Go's heap peaks at about 130% of what is live.
func TestAHeapThatIsOverItsLimitHoldsLittleGarbage(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	r := record(t, oneEpoch)
	r.start("overlimit", stalls.shimmed.path(t), "overlimit")
	r.wait(0)
	r.finish()
	if peak := r.printedNumber("overlimit"); peak > 135 {
		t.Errorf("the heap reached %d%% of what is live", peak)
	}
}

// With a whole core that takes 0.2 s of queueing, and with less, 4 s.
func TestAFixedPoolOutgrowsItsCore(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	r := record(t, oneEpoch, "--outgrow-after=200ms", "--offload=never")
	r.env = append(r.env, "GOMAXPROCS=2")
	r.start("pool", stalls.shimmed.path(t), "pool")
	r.wait(0)
	r.hasAllOutput(r.finish(), "outgrew one core")
}

func TestALargeProcessStartsChildrenWithoutCopyingItsMemory(t *testing.T) {
	t.Parallel()
	r := startStalls(t, "parent")
	r.awaitCheckpoints(3)
	r.end("parent", syscall.SIGTERM)
	r.replays(r.finish(), "parent")
}
