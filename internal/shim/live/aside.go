package live

import (
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// kernel.Call judges a call by the service's filters, and then makes it. A filter that another thread installed between
// the two would kill the process. So no thread is between the two while one is installed:
//
//   - A filter is noted and installed in one turn, so no other turn overlaps that.
//   - Go's threads make the driver's calls outside a turn only between beginAside and endAside, which Exclude bars.
//   - The copier has ended first; see endCopier. So has a worker's poll; see awaitPipePolls.
//
// The driver's other threads make only the service's calls, and those that Go's runtime makes too.
type asides struct {
	_      [64]byte
	barred uint64 // how many threads are about to install a filter
	counts [1 << asideBits]struct {
		_ [56]byte // threads seldom share a cache line
		n uint64
	}
}

const asideBits = 7

func theAsides() *asides { return &kernel.At[driver](port.State).asides }

// beginAside returns the count that endAside needs, or nil if the caller must do without its calls for now.
func (a *asides) beginAside() *uint64 {
	const stackBits, golden = 12, 0x9e3779b97f4a7c15
	var onStack byte
	count := &a.counts[uint64(kernel.Addr(&onStack)>>stackBits)*golden>>(64-asideBits)].n
	if kernel.Load(&a.barred) != 0 {
		return nil // so that the counts drain
	}
	if addTo(count, 1); kernel.Load(&a.barred) != 0 {
		endAside(count)
		return nil
	}
	return count
}

func endAside(count *uint64) { addTo(count, -1) }

func addTo(word *uint64, n int64) {
	for old := kernel.Load(word); !kernel.Swap(word, old, old+uint64(n)); {
		old = kernel.Load(word)
	}
}

// Exclude comes before Lock, for a question that installs a filter. It waits until no thread
// is making the driver's calls outside a turn, and none will until Readmit.
func Exclude() { theAsides().exclude() }

// Readmit follows the answer to that question.
func Readmit() { addTo(&theAsides().barred, -1) }

func (a *asides) exclude() {
	const pause = 50 // µs
	addTo(&a.barred, 1)
	for i := range a.counts {
		for kernel.Load(&a.counts[i].n) != 0 {
			kernel.Sleep(pause)
		}
	}
}

// MayHaveInput reports whether the driver's epoll set may be readable. It needs no turn.
func MayHaveInput() bool {
	aside := theAsides().beginAside()
	if aside == nil {
		return true
	}
	events := kernel.Poll(port.TheControl().Epoll, kernel.PollIn, 0)
	endAside(aside)
	return events != 0
}

// PollAsJob makes the call of a job that is a poll, in the place of a worker. It needs no turn.
func PollAsJob(j *kernel.Job) {
	j.Result = -kernel.EINTR
	if aside := theAsides().beginAside(); aside != nil {
		j.Result = kernel.Call3(kernel.SysPoll, j.Args[0], j.Args[1], j.Args[2])
		endAside(aside)
	}
}
