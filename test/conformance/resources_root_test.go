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

// The process is shown made-up cgroup files, of both versions, in a mount namespace of its own.
func TestNoImageIsWrittenBeyondTheCgroupsLimit(t *testing.T) {
	t.Parallel()
	plain.build(t)
	r := record(t, pace{length: time.Hour, epoch: usual.epoch / 2})
	must(t, os.MkdirAll(r.in("cgroup/memory"), 0o700))
	write := func(text string, names ...string) {
		for _, name := range names {
			must(t, os.WriteFile(r.in("next"), []byte(text), 0o600))
			must(t, os.Rename(r.in("next"), r.in("cgroup/"+name)))
		}
	}
	const limit = 8 << 30
	write(fmt.Sprintln(limit), "memory.max", "memory/memory.limit_in_bytes")
	write(fmt.Sprintln(limit-1<<20), "memory.current", "memory/memory.usage_in_bytes")
	const script = `#!/bin/sh
exec unshare --mount sh -c 'mount --bind ../cgroup /sys/fs/cgroup && exec "$@"' sh "$PROGRAM" "$@"`
	must(t, os.WriteFile(r.in("limited.txt"), []byte(script), 0o600))
	// A file that we wrote may still be open in another test's fork, and could not then be run.
	run(t, command(t, "install", r.in("limited.txt"), r.in("limited"))).expect(t, 0)
	r.env = append(r.env, "PROGRAM="+plain.shimmed.path(t))
	r.start("maps", r.in("limited"), "maps")
	r.awaitLines("maps", 1)

	if v := r.awaitVitals(func(v abi.Vitals) bool { return v.Delayed == abi.Limited || v.Checkpoints > 1 }); v.Checkpoints > 1 {
		t.Fatalf("it took a checkpoint with 1 MB to spare: %+v", v)
	}
	// The kernel would give up page cache first, so that is room.
	write(fmt.Sprintf("anon 1\ninactive_file %d\ntotal_inactive_file %[1]d\n", limit/2), "memory.stat", "memory/memory.stat")
	r.awaitCheckpoints(2)
	r.end("maps", syscall.SIGTERM)
	r.replays(r.finish(), "maps")
}
