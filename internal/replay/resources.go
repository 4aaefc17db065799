package replay

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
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

// freeMemory is what the machine can spare, within the limits of our control groups.
func freeMemory() uint64 {
	free := uint64(math.MaxInt64)
	if kib, ok := readNumber("/proc/meminfo", "MemAvailable:"); ok {
		free = kib << 10
	}
	groups, _ := os.ReadFile("/proc/self/cgroup") // without it, there is no known limit
	_, group, _ := strings.Cut(string(groups), "0::")
	for group = filepath.Join("/", strings.TrimSpace(group)); ; group = filepath.Dir(group) {
		if limit, ok := readNumber(filepath.Join("/sys/fs/cgroup", group, "memory.max"), ""); ok {
			used, _ := readNumber(filepath.Join("/sys/fs/cgroup", group, "memory.stat"), "anon ")
			free = min(free, limit-min(used, limit))
		}
		if group == "/" {
			return free
		}
	}
}

// readNumber returns the number that follows the first label in a file.
func readNumber(path, label string) (uint64, bool) {
	text, _ := os.ReadFile(path)
	_, after, _ := strings.Cut(string(text), label)
	fields := strings.Fields(after)
	if len(fields) == 0 {
		return 0, false
	}
	n, err := strconv.ParseUint(fields[0], 10, 63)
	return n, err == nil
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
