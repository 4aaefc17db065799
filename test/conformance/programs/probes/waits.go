package main

import (
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

// These probes wait for another goroutine where the runtime cannot preempt them.

func init() {
	probes["assembly-spins-outgrown"] = spinOftenAcrossReturns
	probes["assembly-wait"] = func() { awaitWriter(pollInAssembly) }
	probes["assembly-wait-collected"] = awaitWriterAcrossCollections
	probes["announced-wait"] = func() {
		awaitWriter(pollAnnounced)
		awaitWriter(pollBlocking)
	}
	probes["pinned-wait"] = func() {
		awaitWriter(pinned(pollRaw))
		awaitWriter(pinned(pollInAssembly))
		shareSlotsAcrossWaits()
	}
}

//go:linkname procPin runtime.procPin
func procPin() int

//go:linkname procUnpin runtime.procUnpin
func procUnpin()

func pollInAssembly(fd *unix.PollFd, ms uintptr) (ready uintptr)

func pollRaw(fd *unix.PollFd, ms uintptr) (ready uintptr) {
	ready, _, _ = syscall.RawSyscall(unix.SYS_POLL, uintptr(unsafe.Pointer(fd)), 1, ms)
	return ready
}

func pinned(poll func(*unix.PollFd, uintptr) uintptr) func(*unix.PollFd, uintptr) uintptr {
	return func(fd *unix.PollFd, ms uintptr) uintptr {
		procPin()
		ready := poll(fd, ms)
		procUnpin()
		return ready
	}
}

// shareSlotsAcrossWaits has more goroutines than Ps, each of which holds its P's slot during a wait.
func shareSlotsAcrossWaits() {
	slots, pool := make([]atomic.Int32, runtime.GOMAXPROCS(0)), sync.Pool{New: func() any { return new(int) }}
	var shared atomic.Bool
	Together(2*len(slots), func(int) {
		for range 20 {
			id := procPin()
			alone := slots[id].Add(1) == 1
			pollRaw(&unix.PollFd{Fd: -1}, 1)
			if again := procPin(); slots[id].Add(-1) != 0 || !alone || again != id {
				shared.Store(true)
			}
			procUnpin()
			procUnpin()
			pool.Put(pool.Get())
		}
	})
	say("two pinned goroutines had one slot:", shared.Load())
}

//go:linkname entersyscall runtime.entersyscall
func entersyscall()

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// pollAnnounced and pollBlocking tell the scheduler of their calls, as some network libraries do.
//
//go:nosplit
func pollAnnounced(fd *unix.PollFd, ms uintptr) uintptr {
	entersyscall()
	ready := pollInAssembly(fd, ms)
	exitsyscall()
	return ready
}

//go:nosplit
func pollBlocking(fd *unix.PollFd, ms uintptr) uintptr {
	entersyscallblock()
	ready, _, _ := syscall.RawSyscall6(unix.SYS_POLL, uintptr(unsafe.Pointer(fd)), 1, ms, 0, 0, 0)
	exitsyscall()
	return ready
}

// awaitWriter polls a pipe that another goroutine writes to only during the poll.
func awaitWriter(poll func(fd *unix.PollFd, ms uintptr) uintptr) {
	var pipe [2]int
	Check(unix.Pipe2(pipe[:], unix.O_NONBLOCK))
	var waiting atomic.Bool
	go func() {
		for !waiting.Load() {
			time.Sleep(time.Millisecond)
		}
		Must(unix.Write(pipe[1], []byte{0}))
	}()
	fd := &unix.PollFd{Fd: int32(pipe[0]), Events: unix.POLLIN}
	var ready uintptr
	for i := 0; i < attempts() && ready != 1; i++ {
		waiting.Store(true)
		ready = poll(fd, 100)
		waiting.Store(false)
	}
	say("another goroutine ran:", ready == 1)
}

// awaitWriterAcrossCollections has objects that only the stacks of goroutines in such calls refer to, while others collect and allocate.
func awaitWriterAcrossCollections() {
	var pipe [2]int
	Check(unix.Pipe2(pipe[:], unix.O_NONBLOCK))
	intact := make(chan bool)
	for waiter := range 8 {
		go func() {
			ok := true
			for range 100 {
				own := slices.Repeat([]int{waiter}, 100+waiter)
				pollInAssembly(&unix.PollFd{Fd: int32(pipe[0]), Events: unix.POLLIN}, 3)
				ok = ok && slices.Min(own) == waiter && slices.Max(own) == waiter
			}
			intact <- ok
		}()
	}
	go func() {
		for ; ; time.Sleep(time.Millisecond) {
			runtime.GC()
			for range 50 {
				runtime.KeepAlive(slices.Repeat([]int{-1}, 104))
			}
		}
	}()
	for range 8 {
		say(<-intact)
	}
}

// spinOftenAcrossReturns waits in assembly again and again, while a drill gives the process all cores and takes them back.
// Each wait is short, so the goroutine yields when it is asked to, and is in its next wait by the time that the world stops.
func spinOftenAcrossReturns() {
	debug.SetGCPercent(-1) // a collection would stop the world in stock Go too
	awaitCores(false)
	awaitCores(true)
	word := new(uint32)
	go func() {
		for ; ; time.Sleep(time.Millisecond) {
			atomic.StoreUint32(word, 1)
		}
	}()
	woken := true
	for i := 0; i < 600 && woken; i++ {
		runtime.Gosched()
		atomic.StoreUint32(word, 0)
		began := time.Now()
		woken = spinUntil(word, 1<<33) > 0 // it gives up after some seconds, where a service would hang
		if time.Since(began) > 100*time.Millisecond {
			awaitCores(true) // on one core each wait lasts until the watchdog ends it
		}
	}
	say("every wait ended:", woken)
}
