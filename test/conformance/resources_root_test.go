//go:build root

package conformance

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestLockingMemoryDoesNotFillTheShimsReserves(t *testing.T) {
	t.Parallel()
	var stages []*stage
	r := bothWays(t, "mlockall", 0, func(s *stage) func() {
		stages = append(stages, s)
		return func() {}
	})
	r.finish()
	if stock, recorded := stages[0].printedNumber("mlockall"), r.printedNumber("mlockall"); recorded > stock+64 {
		t.Errorf("%d MB are resident, and %d in stock Go", recorded, stock)
	}
}

const cgroupLimit = 8 << 30

// startInCgroup records a process that is shown made-up cgroup files, of both versions, in a mount
// namespace of its own. It also returns a function that sets their usage, and how much of that is page cache.
func startInCgroup(t *testing.T, usage int64) (*recording, func(usage, cache int64)) {
	plain.build(t)
	return startWithLimit(t, plain.shimmed, "maps", cgroupLimit, usage)
}

func startWithLimit(t *testing.T, program binary, name string, limit, usage int64, env ...string) (*recording, func(usage, cache int64)) {
	r, set := recordWithLimit(t, program, limit, usage, env...)
	r.start(name, r.in("limited"), name)
	r.awaitLines(name, 1)
	return r, set
}

// recordWithLimit leaves the caller to start the program, by the script "limited".
func recordWithLimit(t *testing.T, program binary, limit, usage int64, env ...string) (*recording, func(usage, cache int64)) {
	r := record(t, pace{length: time.Hour, epoch: usual.epoch / 2})
	must(t, os.MkdirAll(r.in("cgroup/memory"), 0o700))
	write := func(text string, names ...string) {
		for _, name := range names {
			must(t, os.WriteFile(r.in("next"), []byte(text), 0o600))
			must(t, os.Rename(r.in("next"), r.in("cgroup/"+name)))
		}
	}
	set := func(usage, cache int64) {
		write(fmt.Sprintln(usage), "memory.current", "memory/memory.usage_in_bytes")
		write(fmt.Sprintf("anon 1\ninactive_file %d\ntotal_inactive_file %[1]d\n", cache), "memory.stat", "memory/memory.stat")
	}
	write(fmt.Sprintln(limit), "memory.max", "memory/memory.limit_in_bytes")
	set(usage, 0)
	const script = `#!/bin/sh
exec unshare --mount sh -c 'mount --bind ../cgroup /sys/fs/cgroup && exec "$@"' sh "$PROGRAM" "$@"`
	must(t, os.WriteFile(r.in("limited.txt"), []byte(script), 0o600))
	// A file that we wrote may still be open in another test's fork, and could not then be run.
	run(t, command(t, "install", r.in("limited.txt"), r.in("limited"))).expect(t, 0)
	r.env = append(append(r.env, env...), "PROGRAM="+program.path(t))
	return r, set
}

func TestNoImageIsWrittenBeyondTheCgroupsLimit(t *testing.T) {
	t.Parallel()
	const usage = cgroupLimit - 1<<20
	r, set := startInCgroup(t, usage)
	if v := r.awaitVitals(func(v abi.Vitals) bool { return v.Delayed == abi.Limited || v.Checkpoints > 1 }); v.Checkpoints > 1 {
		t.Fatalf("it took a checkpoint with 1 MB to spare: %+v", v)
	}
	// The kernel would give up page cache first, so that is room.
	set(usage, cgroupLimit/2)
	r.awaitCheckpoints(2)
	r.end("maps", syscall.SIGTERM)
	r.replays(r.finish(), "maps")
}
