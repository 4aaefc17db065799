package rerun

import (
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/replay/puppet"
)

// A crew plays the turns of a wave, with one worker for each core. A worker and the process whose
// turn it is share that core: they take strict turns, and to wake a process on another, idle core
// costs several times as much as an event.
//
// A wave lasts some hundreds of µs, which is too short for channels. Nothing here changes what happens.
type crew struct {
	actors  []*actor
	workers []*worker // the first is the goroutine that hired the crew
	before  unix.CPUSet
	gone    sync.WaitGroup

	take      func(int)
	dealt     [][]int
	left      atomic.Int32 // turns of the wave that are not over
	dismissed atomic.Bool
}

type worker struct {
	index, core int
	bell        bell

	mu    sync.Mutex
	turns []int
	count atomic.Int32 // of turns, for those who would rather not lock
	_     [64]byte     // so that two workers share no cache line
}

// hire makes the calling goroutine the first of a crew, until dismiss.
func hire(actors []*actor) *crew {
	runtime.LockOSThread()
	c := &crew{actors: actors}
	_ = unix.SchedGetaffinity(0, &c.before) // without it, nothing is pinned
	var cores []int
	for core := 0; len(cores) < c.before.Count(); core++ {
		if c.before.IsSet(core) {
			cores = append(cores, core)
		}
	}
	if cores == nil {
		cores = []int{-1}
	}
	first := rand.IntN(len(cores))               // several small reruns may share a machine
	busy := int(math.Sqrt(float64(len(actors)))) // few are due in any one wave, and more workers would only spin
	for i := range max(1, min(runtime.GOMAXPROCS(0), len(cores), busy)) {
		c.workers = append(c.workers, &worker{index: i, core: cores[(first+i)%len(cores)]})
	}
	c.dealt = make([][]int, len(c.workers))
	for i, a := range actors {
		a.worker = c.workers[i%len(c.workers)]
	}
	for _, w := range c.workers[1:] {
		c.gone.Go(func() {
			// The thread is never unlocked, so it ends with the goroutine and takes its settings with it.
			runtime.LockOSThread()
			place(0, w.core)
			puppet.Yield(0)
			for rung := w.bell.rung.Load(); !c.dismissed.Load(); rung = w.bell.await(rung) {
				c.work(w)
			}
		})
	}
	place(0, c.workers[0].core)
	return c
}

func (c *crew) dismiss() {
	c.dismissed.Store(true)
	for _, w := range c.workers {
		w.bell.ring()
	}
	c.gone.Wait()
	_ = unix.SchedSetaffinity(0, &c.before)
	runtime.UnlockOSThread()
}

// play is a world.Crew. A process goes to the worker that had it last, whose cache may still hold
// it, unless that one has more than its share.
func (c *crew) play(processes []int, take func(int)) {
	first := c.workers[0]
	rung := first.bell.rung.Load()
	c.take = take
	c.left.Store(int32(len(processes)))
	share, spare := (len(processes)+len(c.workers)-1)/len(c.workers), 0
	for n, i := range processes {
		to := c.actors[i].worker.index
		if n == len(processes)-1 && len(c.dealt[0]) == 0 {
			to = 0 // who is awake, and would only wait
		}
		for len(c.dealt[to]) == share {
			to, spare = spare%len(c.workers), spare+1
		}
		if to != c.actors[i].worker.index {
			spare = max(spare-1, 0)
		}
		c.dealt[to] = append(c.dealt[to], i)
	}
	for i, w := range c.workers {
		if len(c.dealt[i]) == 0 {
			continue
		}
		w.mu.Lock()
		w.turns, c.dealt[i] = c.dealt[i], w.turns[:0]
		w.count.Store(int32(len(w.turns)))
		if w.mu.Unlock(); w != first {
			w.bell.ring()
		}
	}
	for c.work(first); c.left.Load() > 0; {
		rung = first.bell.await(rung)
	}
}

// work takes w's turns, and then any that the others have not begun.
func (c *crew) work(w *worker) {
	for n := range c.workers {
		from := c.workers[(w.index+n)%len(c.workers)]
		for i, ok := from.pop(); ok; i, ok = from.pop() {
			c.actors[i].worker = w
			if c.take(i); c.left.Add(-1) == 0 {
				c.workers[0].bell.ring()
			}
		}
	}
}

func (w *worker) pop() (process int, ok bool) {
	if w.count.Load() == 0 {
		return 0, false
	}
	for !w.mu.TryLock() { // to be parked would cost a hundred times the wait
	}
	defer w.mu.Unlock()
	n := len(w.turns) - 1
	if n < 0 {
		return 0, false
	}
	process, w.turns = w.turns[n], w.turns[:n]
	w.count.Store(int32(n))
	return process, true
}

// place keeps a thread or a process to one core. It is only a matter of speed, and may fail.
func place(pid, core int) {
	var set unix.CPUSet
	set.Set(core)
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_SETAFFINITY, uintptr(pid), unsafe.Sizeof(set), uintptr(unsafe.Pointer(&set)))
}

// A bell is what one thread waits on.
type bell struct {
	rung   atomic.Uint32 // how many times
	asleep atomic.Bool
}

// The operations of futex(2).
const futexWait, futexWake = 128, 129

// wakefulness is how long a worker watches its bell before it sleeps: longer than most waves.
const wakefulness = time.Millisecond

func (b *bell) ring() {
	if b.rung.Add(1); b.asleep.Load() {
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.rung)), futexWake, 1)
	}
}

// await waits until the bell has been rung other than so many times, and returns how many.
func (b *bell) await(rung uint32) uint32 {
	for began := time.Now(); b.rung.Load() == rung; {
		if time.Since(began) < wakefulness {
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
			continue
		}
		b.asleep.Store(true)
		_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.rung)), futexWait, uintptr(rung), 0, 0, 0)
		b.asleep.Store(false)
	}
	return b.rung.Load()
}
