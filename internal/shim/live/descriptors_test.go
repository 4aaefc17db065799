package live

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

func TestTheSweepTakesThePagesOfTheCheckpointsRecord(t *testing.T) {
	const first, files = 500_000, 15_000 // none is really open
	b := newBench(t)
	b.log.size, b.log.allocated = abi.MinRingSize, abi.MinRingSize
	reserve(t, ringBytes, abi.MinRingSize)
	for fd := range int64(files) {
		b.opened(first + fd)
	}
	for done := false; !done; {
		done = b.sweep(&port.Call{Op: abi.OpWait})
	}
	present := make([]byte, len(b.descriptors())/abi.PageSize)
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, ringBytes, uintptr(len(present))*abi.PageSize, kernel.Base(present)); errno != 0 {
		t.Fatal(errno)
	}
	for page, state := range present {
		if state&1 == 0 {
			t.Fatalf("page %d of %d is left for the stop", page, len(present))
		}
	}
}
