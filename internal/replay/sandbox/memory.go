package sandbox

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A guard bounds the memory that this program and its sandboxes hold together. The kernel cannot:
// an honest process maps gigabytes that it never touches, so a limit on addresses will not do,
// and making a control group takes privilege.
type guard struct {
	allowance func() uint64 // how much more may be taken; asked as the first sandbox starts

	mu       sync.Mutex
	children map[int]bool // nil while nothing is watched
}

// The machine is left a sixteenth of what it had free.
var theGuard = &guard{allowance: func() uint64 { return FreeMemory() / 16 * 15 }}

// fastest is about how many bytes a second a few processes can take.
const fastest = 8 << 30

func (g *guard) add(pid int) {
	// Should it outrun us, the kernel is to choose it before anything else.
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte("1000"), 0)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.children == nil {
		own, _, _ := held(os.Getpid())
		g.children = map[int]bool{}
		go g.watch(own + g.allowance())
	}
	g.children[pid] = true
}

// watch kills the largest sandbox whenever too much is held, until there are none. It looks again
// before the rest could be taken, but spends no more than a tenth of a core.
func (g *guard) watch(limit uint64) {
	for pause := 20 * time.Millisecond; ; {
		time.Sleep(pause)
		began := time.Now()
		total, largest := g.count()
		if largest == 0 {
			return
		} else if total > limit {
			_ = unix.Kill(largest, unix.SIGKILL) // it may just have ended
		}
		spare := float64(limit-min(total, limit)) / fastest
		pause = max(time.Duration(min(spare, 2)*float64(time.Second)), 10*time.Since(began), 20*time.Millisecond)
	}
}

// count returns what is held, and which sandbox holds most, or 0 if none is left.
func (g *guard) count() (total uint64, largest int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	self := os.Getpid()
	total, _, _ = held(self)
	var most uint64
	for pid := range g.children {
		size, parent, err := held(pid)
		if os.IsNotExist(err) || err == nil && parent != self {
			delete(g.children, pid)
		} else if total += size; size >= most {
			most, largest = size, pid
		}
	}
	if largest == 0 {
		g.children = nil
	}
	return total, largest
}

// held returns a process's own pages and page tables, in bytes. The filter lets a sandbox have no
// shared memory, which could be hidden from this count.
func held(pid int) (bytes uint64, parent int, err error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	for _, label := range []string{"\nRssAnon:", "\nVmPTE:", "\nVmSwap:"} {
		kib, _ := numberAfter(status, label)
		bytes += kib << 10
	}
	ppid, _ := numberAfter(status, "\nPPid:")
	return bytes, int(ppid), err
}

// FreeMemory is what the machine can spare, within the limits of our control groups.
func FreeMemory() uint64 { return freeMemory(os.DirFS("/")) }

// A hierarchy names the memory controller's files in one version of control groups.
type hierarchy struct {
	controller, root, limit string
	held                    []string // the lines of memory.stat that count what the kernel cannot drop
}

var hierarchies = []hierarchy{
	{"", "sys/fs/cgroup", "memory.max", []string{"anon", "shmem"}},
	{"memory", "sys/fs/cgroup/memory", "memory.limit_in_bytes", []string{"total_rss", "total_shmem"}},
}

func freeMemory(root fs.FS) uint64 {
	free := uint64(math.MaxInt64)
	if kib, ok := readNumber(root, "proc/meminfo", "MemAvailable:"); ok {
		free = kib << 10
	}
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // without it, there is no known limit
	for line := range strings.Lines(string(groups)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		for _, h := range hierarchies {
			if slices.Contains(strings.Split(controllers, ","), h.controller) {
				free = min(free, h.spare(root, group))
			}
		}
	}
	return free
}

// spare is the least that a group and those above it have left. In a container only the top one may exist.
func (h hierarchy) spare(root fs.FS, group string) uint64 {
	spare := uint64(math.MaxInt64)
	for group = path.Join("/", group); ; group = path.Dir(group) {
		if left, ok := readNumber(root, path.Join(h.root, group, h.limit), ""); ok {
			for _, name := range h.held {
				used, _ := readNumber(root, path.Join(h.root, group, "memory.stat"), "\n"+name+" ")
				left -= min(used, left)
			}
			spare = min(spare, left)
		}
		if group == "/" {
			return spare
		}
	}
}

// readNumber returns the number that follows the first label in a file. A label may begin with a
// newline to match only at the start of a line.
func readNumber(root fs.FS, name, label string) (uint64, bool) {
	text, _ := fs.ReadFile(root, name)
	return numberAfter(append([]byte("\n"), text...), label)
}

func numberAfter(text []byte, label string) (uint64, bool) {
	_, after, _ := strings.Cut(string(text), label)
	fields := strings.Fields(after)
	if len(fields) == 0 {
		return 0, false
	}
	n, err := strconv.ParseUint(fields[0], 10, 63)
	return n, err == nil
}
