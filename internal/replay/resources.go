package replay

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

const (
	// minMemory is what the smallest Go process grows to. Its image may be far smaller, since
	// that leaves out garbage.
	minMemory = 6 << 20
	// laneMemory is a task's decoded log and buffers, and its process's page tables and socket.
	laneMemory = 2 << 20
	// logMemory bounds the unpacked logs that no task is reading. It holds an epoch of a host or two.
	logMemory = 384 << 20
	// memoryPerCore bounds the epochs that run at once. One epoch of a large fleet keeps every core
	// busy, and a second would only double the memory.
	memoryPerCore = 128 << 20
)

// footprint estimates the memory that a segment's replay takes: the larger of the images at its
// two ends, and a quarter more for the heap's swings between them.
func footprint(w *window.Window, s *window.Segment) uint64 {
	size := w.ImageSize(s)
	if s.Next != nil {
		size = max(size, w.ImageSize(s.Next))
	}
	return max(size+size/4, minMemory) + laneMemory
}

// afford returns the memory that some goals need to run together, or refuses them.
func (s *session) afford(goals []goal) (need uint64, err error) {
	return Afford(s.window, goalSegments(goals), 0, s.limit)
}

// Afford returns the memory that some segments need to run together, with so much more for each
// process, or refuses them if that is beyond a limit.
func Afford(w *window.Window, segments []*window.Segment, extra, free uint64) (need uint64, err error) {
	largest := map[*window.Process]uint64{} // a process's segments run one after another
	for _, s := range segments {
		if s.IsExact() {
			largest[s.Process] = max(largest[s.Process], footprint(w, s))
		}
	}
	for _, size := range largest {
		need += size + extra
	}
	if need > free {
		return 0, &tasks.NoRoom{What: fmt.Sprint(len(largest), " processes must replay together"), Need: need, Free: free}
	}
	var limit unix.Rlimit
	if files := uint64(len(largest) + 64 + 4*runtime.GOMAXPROCS(0)); unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil && files > limit.Cur {
		return 0, fmt.Errorf("%d processes must replay together, but only %d files may be open; raise `ulimit -Hn` to %d", len(largest), limit.Cur, files)
	}
	return need, nil
}

// breadth returns how many epochs to run at once. If the machine is too small for any one of them,
// it says so now, and not after the others have been replayed.
func (s *session) breadth(epochs [][]goal) (int, error) {
	if s.window.Cached { // its groups are not known yet; a second epoch is planned while the first runs
		return cmp.Or(s.options.Epochs, 2), nil
	}
	var most uint64
	for _, goals := range epochs {
		need, err := s.afford(goals)
		if err != nil {
			return 0, err
		}
		most = max(most, need)
	}
	if s.options.Epochs > 0 {
		return s.options.Epochs, nil
	}
	if s.options.Only != nil { // what those need may be the whole of their epochs
		for _, e := range s.window.Share(s.options.Part) {
			most = max(most, uint64(len(e.Segments))*(minMemory+laneMemory))
		}
	}
	cores := runtime.GOMAXPROCS(0)
	return max(1, min(cores, int(uint64(cores)*memoryPerCore/max(most, 1)))), nil
}

// reserve waits until there is memory for the goals, which must run together, or refuses them.
func (s *session) reserve(ctx context.Context, goals []goal) (release func(), err error) {
	need, err := s.afford(goals)
	if err != nil {
		return nil, err
	}
	return func() { s.memory.Release(int64(need)) }, s.memory.Acquire(ctx, int64(need))
}

// meter returns a function that tells what this program has used since, with the children that it
// has waited for.
func meter() func() Cost {
	read := func() (all, children float64) {
		var self, waited unix.Rusage
		_, _ = unix.Getrusage(unix.RUSAGE_SELF, &self), unix.Getrusage(unix.RUSAGE_CHILDREN, &waited) // they fail only for a bad argument
		return float64(self.Utime.Nano()+self.Stime.Nano()+waited.Utime.Nano()+waited.Stime.Nano()) / 1e9, float64(waited.Utime.Nano()) / 1e9
	}
	began := time.Now()
	all, children := read()
	return func() Cost {
		allNow, childrenNow := read()
		return Cost{Seconds: time.Since(began).Seconds(), CPUSeconds: allNow - all, ServiceSeconds: childrenNow - children}
	}
}
