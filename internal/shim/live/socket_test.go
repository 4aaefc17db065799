package live

import (
	"syscall"
	"testing"
)

// A test may not open so many descriptors, so the driver is only told of them.
func TestSocketsBeyond65535HaveTags(t *testing.T) {
	const count = 70_000
	b := newBench(t)
	t.Cleanup(func() {
		_, _, _ = syscall.Syscall(syscall.SYS_MUNMAP, socketsAt, (count/socketStep+1)*socketsStepSize, 0)
		_, _, _ = syscall.Syscall(syscall.SYS_MUNMAP, flowsAt, flowsSize+count/socketStep*flowsStepSize, 0)
	})
	for fd := range int64(count) {
		if b.addSocket(fd, syscall.AF_INET, stream) == nil {
			t.Fatalf("socket %d is recorded like a file", fd+1)
		}
	}
	for id := range uint64(3 * count) { // every place for a flow is used
		b.newFlow(id + 10)
	}
	b.take(farIP, helloAt(2, b.present()))
	s := b.accept(farIP, 2)
	if b.takeMessage(nextShort(s, false), b.address(farIP, 61000)); b.socketOf(s.fd) != s || s.number <= count || !s.tagged || s.inbound().queued != 1 {
		t.Errorf("socket %d has no tags", s.number)
	}
}
