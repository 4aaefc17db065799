package replay

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/window"
)

// footprint estimates the memory that a segment's replay takes: the larger of the images at its
// two ends, a quarter more for the heap's swings between them, and its log and buffers.
func footprint(w *window.Window, s *window.Segment) uint64 {
	size := w.ImageSize(s)
	if s.Next != nil {
		size = max(size, w.ImageSize(s.Next))
	}
	return size + size/4 + 2<<20
}

// reserve waits until there is memory for the goals, which must run together, or refuses them.
func (s *session) reserve(ctx context.Context, goals []*goal) (release func(), err error) {
	var need uint64
	for _, g := range goals {
		need += footprint(s.window, g.segment)
	}
	if need > s.limit {
		return nil, fmt.Errorf("%d processes must replay together and need about %d MiB, but only %d MiB are free; use a machine with more memory",
			len(goals), need>>20, s.limit>>20)
	}
	return func() { s.memory.Release(int64(need)) }, s.memory.Acquire(ctx, int64(need))
}

// usedCPU is the processor time of this program and of the children that it has waited for.
func usedCPU() (total time.Duration) {
	for _, who := range []int{unix.RUSAGE_SELF, unix.RUSAGE_CHILDREN} {
		var u unix.Rusage
		_ = unix.Getrusage(who, &u) // fails only for a bad argument
		total += time.Duration(u.Utime.Nano() + u.Stime.Nano())
	}
	return total
}
