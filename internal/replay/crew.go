package replay

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/replay/puppet"
)

// A crew is one worker for each core, and gives lanes their turns.
//
// A worker and the process whose turn it is share one core, and only one of them runs at a time.
// So a hand-off never wakes another core, which under a hypervisor costs more than the message.
type crew struct {
	workers []*worker
	asleep  atomic.Int32
	closed  atomic.Bool
	gone    sync.WaitGroup
}

// A worker is a thread that stays on one core.
type worker struct {
	crew   *crew
	index  int
	core   int
	hired  sync.Once
	asleep atomic.Uint32 // also what it sleeps on

	mu      sync.Mutex
	queue   []*lane
	waiting atomic.Int32 // the queue's length, for those who would rather not lock

	scratch []byte
	_       [64]byte // so that two workers share no cache line
}

func newCrew() *crew {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // without it, nothing is pinned
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	// Small replays use the first few workers, and several may be running on this machine.
	c, first := &crew{}, rand.IntN(1<<20)
	for i := range runtime.GOMAXPROCS(0) {
		w := &worker{crew: c, index: i, core: -1}
		if len(cores) > 0 {
			w.core = cores[(first+i)%len(cores)]
		}
		w.asleep.Store(1)
		c.workers = append(c.workers, w)
	}
	c.asleep.Store(int32(len(c.workers)))
	return c
}

// deal shares out lanes that no worker has had yet.
func (c *crew) deal(lanes []*lane) {
	first := rand.IntN(len(c.workers))
	for i, l := range lanes {
		w := c.workers[(first+i)%len(c.workers)]
		w.push(l)
		w.rouse()
	}
}

// close ends the workers, who must have nothing to do.
func (c *crew) close() {
	c.closed.Store(true)
	for _, w := range c.workers {
		w.hired.Do(func() {})
		w.rouse()
	}
	c.gone.Wait()
}

func (w *worker) work() {
	// The thread is never unlocked, so it ends with the goroutine and takes its settings with it.
	runtime.LockOSThread()
	place(0, w.core)
	puppet.Yield(0)
	for !w.crew.closed.Load() {
		if l := w.find(); l != nil {
			l.troupe.turn(l, w)
		} else {
			w.sleep()
		}
	}
}

// place keeps a thread or a process to one core. It is only a matter of speed, and may fail.
func place(pid, core int) {
	var set unix.CPUSet
	set.Set(core)
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_SETAFFINITY, uintptr(pid), unsafe.Sizeof(set), uintptr(unsafe.Pointer(&set)))
}

// wake queues a lane that w has made able to go on.
func (w *worker) wake(l *lane) {
	l.troupe.active.Add(1)
	if w.push(l) > 1 {
		w.share()
	}
}

func (w *worker) push(l *lane) int32 {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queue = append(w.queue, l)
	return w.waiting.Add(1)
}

// share wakes a worker, if one is asleep, to take what w cannot get to.
func (w *worker) share() {
	if w.waiting.Load() > 0 && w.crew.asleep.Load() > 0 {
		for _, other := range w.crew.workers {
			if other.rouse() {
				return
			}
		}
	}
}

// find takes the lane that w woke last, and so follows a call to its reply while the caller is still
// in the cache. Failing that, it takes the one that has waited longest for another worker.
func (w *worker) find() *lane {
	for i, all := 0, w.crew.workers; i < len(all); i++ {
		if l := all[(w.index+i)%len(all)].pop(i == 0); l != nil {
			return l
		}
	}
	return nil
}

func (w *worker) pop(newest bool) (l *lane) {
	if w.waiting.Load() == 0 {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	switch n := len(w.queue); {
	case n == 0:
		return nil
	case newest:
		l, w.queue[n-1], w.queue = w.queue[n-1], nil, w.queue[:n-1]
	default:
		l, w.queue[0], w.queue = w.queue[0], nil, w.queue[1:]
	}
	w.waiting.Add(-1)
	return l
}

// The operations of futex(2). A channel would wake a second thread only to pass this one its turn.
const futexWait, futexWake = 128, 129

func (w *worker) sleep() {
	w.crew.asleep.Add(1)
	w.asleep.Store(1)
	if w.waiting.Load() > 0 || w.crew.closed.Load() {
		w.rouse()
	}
	for w.asleep.Load() == 1 {
		_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&w.asleep)), futexWait, 1, 0, 0, 0)
	}
}

// rouse wakes w, and reports whether it was asleep.
func (w *worker) rouse() bool {
	if w.asleep.Load() == 0 || !w.asleep.CompareAndSwap(1, 0) {
		return false
	}
	w.crew.asleep.Add(-1)
	w.hired.Do(func() { w.crew.gone.Go(w.work) })
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&w.asleep)), futexWake, 1)
	return true
}
