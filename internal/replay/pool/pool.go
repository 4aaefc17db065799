// Package pool runs replayed processes' turns on threads that each stay on one core.
//
// A worker and the process whose turn it is share that core, and only one of them runs at a time. So a
// hand-off never wakes another core, which under a hypervisor costs several times as much as an event.
// A turn can be a few µs long, which is too short for channels. Nothing here changes what a process does.
package pool

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/replay/tracee"
)

// A Task is one process's turn.
type Task interface{ Run(*Worker) }

// A Pool is a set of workers, each with a queue. An idle worker takes tasks from the others' queues.
type Pool struct {
	Workers []*Worker

	spin     time.Duration
	allowed  unix.CPUSet
	unpinned bool
	idle     atomic.Int32 // how many workers are
	closed   atomic.Bool
	stopped  sync.WaitGroup
	release  func() // its claim to a core, or nil
}

// New returns a pool of at most size workers, and at most one for each core. A worker's thread starts with
// its first task. With nothing to do, it polls for spin before it sleeps.
func New(size int, spin time.Duration) *Pool {
	p := &Pool{spin: spin}
	_ = unix.SchedGetaffinity(0, &p.allowed) // without it, nothing is pinned
	var cores []int
	for core := 0; len(cores) < p.allowed.Count(); core++ {
		if p.allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	if cores == nil {
		cores = []int{-1}
	}
	first := rand.IntN(len(cores)) // several small pools may share a machine
	for i := range max(1, min(size, runtime.GOMAXPROCS(0), len(cores))) {
		w := &Worker{Index: i, pool: p, core: cores[(first+i)%len(cores)]}
		w.idle.Store(1)
		p.Workers = append(p.Workers, w)
	}
	p.idle.Store(int32(len(p.Workers)))
	return p
}

// Unpinned is New for a pool that shares the machine with many others. The kernel places its workers and their processes.
func Unpinned(size int, spin time.Duration) *Pool {
	p := New(size, spin)
	p.unpinned = true
	return p
}

// Join makes the calling goroutine the first worker, which then runs tasks only in WorkUntil.
// It must come before any task, and the same goroutine must call leave.
func (p *Pool) Join() (w *Worker, leave func()) {
	w = p.Workers[0]
	w.started.Do(func() {})
	w.Wake()
	runtime.LockOSThread()
	w.Pin(0)
	return w, func() {
		_ = unix.SchedSetaffinity(0, &p.allowed) // as in New
		runtime.UnlockOSThread()
	}
}

// Close ends the workers, which must have nothing to do.
func (p *Pool) Close() {
	p.closed.Store(true)
	for _, w := range p.Workers {
		w.started.Do(func() {})
		w.Wake()
	}
	p.stopped.Wait()
	if p.release != nil {
		p.release()
	}
}

// A Worker is a thread that stays on one core.
type Worker struct {
	Index int // its place in Pool.Workers

	pool    *Pool
	core    int
	started sync.Once
	idle    atomic.Uint32 // 1 until it is woken; this is also the futex that it sleeps on
	asleep  atomic.Bool   // it has stopped polling, so waking it takes a system call

	mu     sync.Mutex
	queue  []Task
	queued atomic.Int32 // len(queue), to be read without the lock

	_ [64]byte // so that two workers share no cache line
}

// Pin keeps a process, or the calling thread if pid is 0, to the worker's core. It only affects speed, and may fail.
func (w *Worker) Pin(pid int) {
	if w.pool.unpinned {
		return
	}
	var set unix.CPUSet
	set.Set(w.core)
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_SETAFFINITY, uintptr(pid), unsafe.Sizeof(set), uintptr(unsafe.Pointer(&set)))
}

// PinApart keeps a process to every core but the worker's, so that the two can run at once. It may fail, as Pin may.
func (w *Worker) PinApart(pid int) {
	if w.pool.unpinned {
		return
	}
	set := w.pool.allowed
	set.Clear(w.core)
	_ = unix.SchedSetaffinity(pid, &set)
}

// Push queues tasks without waking anyone, and returns the length of the queue.
func (w *Worker) Push(tasks ...Task) int {
	w.lock()
	defer w.mu.Unlock()
	w.queue = append(w.queue, tasks...)
	w.queued.Store(int32(len(w.queue)))
	return len(w.queue)
}

// The operations of futex(2). A channel would wake a second thread only to pass this one its turn.
const futexWait, futexWake = 128, 129

// Wake has the worker look for tasks, and reports whether it was idle.
func (w *Worker) Wake() bool {
	if w.idle.Load() == 0 || !w.idle.CompareAndSwap(1, 0) {
		return false
	}
	w.pool.idle.Add(-1)
	w.started.Do(func() { w.pool.stopped.Go(w.run) })
	if w.asleep.Load() {
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&w.idle)), futexWake, 1)
	}
	return true
}

// Share wakes an idle worker, if there is one, to take the tasks that w has queued and cannot get to.
func (w *Worker) Share() {
	if w.queued.Load() == 0 || w.pool.idle.Load() == 0 {
		return
	}
	for _, other := range w.pool.Workers {
		if other.Wake() {
			return
		}
	}
}

// WorkUntil runs tasks until done. Whoever makes done true must then call Wake.
func (w *Worker) WorkUntil(done func() bool) {
	for !done() {
		if task := w.find(); task != nil {
			task.Run(w)
		} else {
			w.wait(done)
		}
	}
}

func (w *Worker) run() {
	// The thread is never unlocked, so it ends with the goroutine and takes its settings with it.
	runtime.LockOSThread()
	w.Pin(0)
	tracee.Yield(0)
	w.WorkUntil(w.pool.closed.Load)
}

// find takes the task that w queued last, and so follows a call to its reply while the caller is still
// in the cache. Failing that, it takes the one that has waited longest for another worker.
func (w *Worker) find() Task {
	all := w.pool.Workers
	for i := range all {
		if task := all[(w.Index+i)%len(all)].pop(i == 0); task != nil {
			return task
		}
	}
	return nil
}

func (w *Worker) pop(newest bool) Task {
	if w.queued.Load() == 0 {
		return nil
	}
	w.lock()
	defer w.mu.Unlock()
	if len(w.queue) == 0 {
		return nil
	}
	at := 0
	if newest {
		at = len(w.queue) - 1
	}
	task := w.queue[at]
	w.queue = slices.Delete(w.queue, at, at+1)
	w.queued.Store(int32(len(w.queue)))
	return task
}

// lock spins first, since parking a locked thread costs a hundred times the usual wait. It must not spin
// for long: the holder may have been preempted, and be waiting for this goroutine's P.
func (w *Worker) lock() {
	for range 2000 {
		if w.mu.TryLock() {
			return
		}
	}
	w.mu.Lock()
}

func (w *Worker) wait(done func() bool) {
	w.pool.idle.Add(1)
	w.idle.Store(1)
	if w.queued.Load() > 0 || done() { // either may have changed before the store, with no Wake after it
		w.Wake()
	}
	for began := time.Now(); w.idle.Load() == 1 && time.Since(began) < w.pool.spin; {
		yield()
	}
	w.asleep.Store(true)
	for w.idle.Load() == 1 {
		_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&w.idle)), futexWait, 1, 0, 0, 0)
	}
	w.asleep.Store(false)
}

func yield() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
