package conformance

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

var stalls = collect("stalls")

// oneEpoch has no checkpoint but the first.
var oneEpoch = pace{length: time.Hour, epoch: endless}

// bothWays runs a program of stalls as the stock build, which is the control, and then recorded.
// during is given each stage before the program starts, and returns what to do while it runs.
func bothWays(t *testing.T, name string, status int, during func(*stage) func(), flags ...string) *recording {
	t.Helper()
	stalls.build(t)
	runOn := func(s *stage, b binary) {
		s.t.Helper()
		meanwhile := func() {}
		if during != nil {
			meanwhile = during(s)
		}
		s.start(name, b.path(t), name)
		meanwhile()
		s.wait(status)
	}
	control := &stage{t: t, pace: oneEpoch, dir: t.TempDir(), env: os.Environ(), processes: map[string]*exec.Cmd{}}
	must(t, os.Mkdir(control.in("work"), 0o700))
	runOn(control, stalls.stock)
	r := record(t, oneEpoch, flags...)
	runOn(r.stage, stalls.shimmed)
	return r
}

// replaysOutput requires that the one process of a recording replays, and prints what it did live.
func (r *recording) replaysOutput(name string) {
	r.t.Helper()
	live := read(r.t, r.in(name+".out"))
	if again := replay(r.t, r.finish().Dir()); len(again) != 1 || again[0].stdout != live || !strings.Contains(live, "done") {
		r.t.Errorf("%s printed %q, and its replay is %+v", name, live, again)
	}
}

func TestAWaitHoldsUpOnlyItsGoroutineAndReplays(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"accept", "read", "pipe", "linger", "locks", "users", "recursion"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bothWays(t, name, 0, nil).replaysOutput(name)
		})
	}
}

func TestASlowFileHoldsUpOnlyItsGoroutineAndReplays(t *testing.T) {
	t.Parallel()
	bothWays(t, "lease", 0, func(s *stage) func() {
		file := leaseOn(t, s.in("work/leased"))
		return func() {
			s.awaitText("lease", "other goroutines run")
			_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
			must(t, err) // it fails if the kernel has lost patience, and broken the lease
		}
	}).replaysOutput("lease")
}

func leaseOn(t *testing.T, path string) *os.File {
	file, err := os.Create(path)
	must(t, err)
	t.Cleanup(func() { _ = file.Close() })
	_, err = file.WriteString("done\n")
	must(t, err)
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	must(t, err)
	return file
}

// Leases and message queues are not modelled, so these fall back.
func TestAnUnmodelledWaitHoldsUpOnlyItsGoroutine(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"semaphore", "leases"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := bothWays(t, name, 0, nil)
			r.hasAllOutput(r.finish(), "is not modelled")
		})
		t.Run(name+" on all cores", func(t *testing.T) {
			t.Parallel()
			bothWays(t, name, 0, func(s *stage) func() {
				s.env = append(s.env, "GOMAXPROCS=4")
				return func() {}
			}, "--outgrow-after=-2ms").finish()
		})
	}
}

func TestADeadlockInACoroutineIsFatal(t *testing.T) {
	t.Parallel()
	r := bothWays(t, "pull", 2, nil)
	if said := read(t, r.in("pull.err")); !strings.Contains(said, "all goroutines are asleep") {
		t.Errorf("it said:\n%s", said)
	}
	replay(t, r.finish().Dir())
}

func TestChildrenOutliveTheReturnToOneThread(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	r := record(t, oneEpoch, "--outgrow-after=-100ms")
	r.env = append(r.env, "GOMAXPROCS=4")
	r.start("children", stalls.shimmed.path(t), "children")
	r.wait(0)
	r.finish()
}

func TestChildrenStartedDuringASlowCallLeaveNoThreads(t *testing.T) {
	t.Parallel()
	bothWays(t, "meanwhile", 0, func(s *stage) func() {
		s.env = append(s.env, "GOMAXPROCS=2")
		return func() {}
	}).finish()
}

func TestTheFirstThreadKeepsItsIDAndSignalsDuringASlowCall(t *testing.T) {
	t.Parallel()
	bothWays(t, "first", 0, nil).finish()
}

func TestPdeathsigThatIsSetDuringASlowCallLasts(t *testing.T) {
	t.Parallel()
	bothWays(t, "orphan", 0, func(s *stage) func() {
		for _, variable := range s.env {
			if strings.HasPrefix(variable, abi.EnvHost+"=") {
				s.env = append(s.env, "FOR_CHILD="+variable) // a child is not recorded unless it is told to be
			}
		}
		return func() {}
	}).finish()
}

func TestASlowCallIsNotTakenForAFullCore(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	r := record(t, oneEpoch, "--outgrow-after=500ms")
	r.env = append(r.env, "GOMAXPROCS=4")
	r.start("handover", stalls.shimmed.path(t), "handover")
	r.wait(0)
	r.finish()
}

// awaitText waits for a process to have printed something.
func (s *stage) awaitText(name, text string) {
	s.t.Helper()
	for start := time.Now(); !strings.Contains(read(s.t, s.in(name+".out")), text); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > patience {
			s.t.Fatalf("%s never printed %q:\n%s", name, text, read(s.t, s.in(name+".err")))
		}
	}
}
