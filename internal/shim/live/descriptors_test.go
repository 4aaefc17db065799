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
	list, _ := b.descriptors()
	present := make([]byte, len(list)/abi.PageSize)
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, ringBytes, uintptr(len(present))*abi.PageSize, kernel.Base(present)); errno != 0 {
		t.Fatal(errno)
	}
	for page, state := range present {
		if state&1 == 0 {
			t.Fatalf("page %d of %d is left for the stop", page, len(present))
		}
	}
}

func TestAStopIsAbandonedWhenManyFilesHaveBeenUsedSinceTheSweep(t *testing.T) {
	const first, files = 500_000, 15_000 // none is really open
	b := newBench(t)
	b.checkpoints.taken, b.log.size, b.log.allocated = true, abi.MinRingSize, abi.MinRingSize
	reserve(t, ringBytes, abi.MinRingSize)
	for fd := range int64(files) {
		b.opened(first + fd)
	}
	_, _, ok := b.prepareCheckpoint()
	if ok || b.files[first+2*fewFiles].described {
		t.Fatalf("the stop described over %d files, and is to go on: %v", 2*fewFiles, ok)
	}
	for done := false; !done; {
		done = b.sweep(&port.Call{Op: abi.OpWait})
	}
	if list, _, ok := b.prepareCheckpoint(); !ok || len(list) < files*3*abi.PieceOverhead {
		t.Errorf("after another sweep the list has %d bytes, and the stop is to go on: %v", len(list), ok)
	}
}

// The list is as long as a record allows.
func BenchmarkListingFilesInAStop(b *testing.B) {
	d := new(driver)
	for fd := range int32(30_000) {
		d.opened(int64(fewFiles + fd))
		d.files[fewFiles+fd].described = true
	}
	record := make([]byte, abi.MaxData)
	for b.Loop() {
		list, _ := d.descriptors()
		copy(record, list)
	}
}
