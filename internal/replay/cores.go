package replay

import (
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// cores divides the processor between the parts that are running. A message costs about one
// hand-off, and a hand-off within a core wakes nobody and finds the binary in the cache. It is
// only a matter of speed, so errors are ignored.
type cores struct {
	mu    sync.Mutex
	all   unix.CPUSet
	parts []*part
}

// join enrols a part, whose goroutine must be the caller, until it calls leave.
func (c *cores) join(p *part) (leave func()) {
	runtime.LockOSThread()
	_ = unix.SchedGetaffinity(0, &p.cores)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.all, c.parts = p.cores, append(c.parts, p)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.parts = slices.DeleteFunc(c.parts, func(q *part) bool { return q == p })
		_ = unix.SchedSetaffinity(0, &c.all)
		runtime.UnlockOSThread()
	}
}

// settle moves a part and its processes to its share, which changes as others come and go.
func (c *cores) settle(p *part) {
	c.mu.Lock()
	mine := share(c.all, slices.Index(c.parts, p), len(c.parts))
	c.mu.Unlock()
	if mine == p.cores {
		return
	}
	p.cores = mine
	_ = unix.SchedSetaffinity(0, &mine)
	for _, l := range p.lanes {
		if !l.over {
			_ = unix.SchedSetaffinity(l.puppet.Pid(), &mine)
		}
	}
}

// share returns the ith of n nearly equal parts of a set of cores. None is empty.
func share(all unix.CPUSet, i, n int) (mine unix.CPUSet) {
	count := all.Count()
	first, end := i*count/n, (i+1)*count/n
	for core, rank := 0, 0; rank < count; core++ {
		if all.IsSet(core) {
			if rank == first || first < rank && rank < end {
				mine.Set(core)
			}
			rank++
		}
	}
	return mine
}
