package main

import (
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
	"weak"

	. "example.com/programs/program"
)

func init() {
	probes["assembly-spin"] = assemblySpin
	probes["assembly-calls"] = assemblyCalls
	probes["assembly-spinners"] = assemblySpinners
	probes["assembly-work"] = func() { say(mix(1 << 28)) }
	probes["assembly-vector-work"] = func() { say(mixVector(1 << 28)) }
	probes["assembly-after-calls"] = assemblyAfterCalls
	probes["assembly-spin-filtered"] = func() {
		killFor(syscall.SYS_TIMER_DELETE)
		assemblySpin()
	}
	probes["assembly-spin-outgrown"] = spinAcrossAReturn
	probes["assembly-spin-untraceable"] = func() {
		killFor(syscall.SYS_PTRACE)
		assemblySpin()
	}
	probes["filtered-action"] = func() {
		killFor(syscall.SYS_TIMER_DELETE)
		var action [4]uintptr
		_, _, errno := syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(syscall.SIGFPE), uintptr(unsafe.Pointer(&action)), 0, 8, 0, 0)
		say(errno, mix(1<<28))
	}
	probes["forced-polls"] = forcedPolls
	probes["norace-spin"] = func() { spinInGo(spinUnraced) }
	probes["nosplit-spin"] = func() { spinInGo(spinUnsplit) }
	probes["library-recursion"] = recurseThroughTheLibrary
}

//go:norace
func spinUnraced(word *atomic.Bool, _ uintptr) {
	for !word.Load() {
	}
}

//go:nosplit
//go:noinline
func spinUnsplit(word *atomic.Bool, local uintptr) {
	for !word.Load() {
	}
	*(*int)(unsafe.Pointer(local))++ //nolint:govet // the stack must not have moved
}

// spinInGo waits for collections, which would shrink its stack, and free an object that only that points to.
func spinInGo(spin func(*atomic.Bool, uintptr)) {
	word, object := new(atomic.Bool), &[8]uint64{100}
	seen := weak.Make(object)
	time.AfterFunc(20*time.Millisecond, func() {
		if isRecorded() { // stock Go would wait for the spinner
			runtime.GC()
			runtime.GC()
		}
		word.Store(true)
	})
	local := int(growStack(0, 4))
	spin(word, uintptr(unsafe.Pointer(&local)))
	say(local, seen.Value() != nil, object[0])
}

// A fork reads from and writes to the TeeReader one level down, so it has no loop, and branches only in package io.
type fork struct {
	below io.Reader
	stop  *uint32
}

func (f *fork) Read(p []byte) (int, error) {
	if f.below == nil || atomic.LoadUint32(f.stop) != 0 {
		return 1, nil
	}
	return f.below.Read(p)
}

func (f *fork) Write(p []byte) (int, error) { return f.Read(p) }

func recurseThroughTheLibrary() {
	top := &fork{stop: new(uint32)}
	for range 60 {
		top = &fork{io.TeeReader(top, top), top.stop}
	}
	time.AfterFunc(100*time.Millisecond, func() {
		runtime.GC()
		atomic.StoreUint32(top.stop, 1)
	})
	say(top.Read(make([]byte, 1)))
}

// forcedPolls makes a call after which the runtime yields, which is a preemption check, and then polls though none is due.
// It does so many times, since a slice may really end at that check.
func forcedPolls() {
	for range 20 {
		var action [4]uintptr
		_, _, errno := syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(syscall.SIGFPE), uintptr(unsafe.Pointer(&action)), 0, 8, 0, 0)
		say(errno)
	}
}

// These each take about half a second, as a hash of a large buffer does. The second changes only one general register.
func mix(times uint64) uint64
func mixVector(times uint64) uint64

// spinUntil reads a word until it is not 0, at most some number of times, and returns how many were left.
func spinUntil(word *uint32, times uint64) uint64

// spinHolding counts itself in spinning, and keeps a value in some registers until a word is not 0.
// It returns their sum, which is four times the value.
func spinHolding(word, spinning *uint32, value uint64) uint64

// writeUntil is spinUntil with a write in each turn.
func writeUntil(word *uint32, times uint64, fd int, data *[512 << 10]byte) uint64

// isRecorded relies on the shim's removing this variable, which the test gives to both builds.
func isRecorded() bool { return os.Getenv("REPRISE_PROCESS") == "" }

// assemblyCalls waits in a loop that is nearly always in the port. Recorded, all its turns would take some seconds.
func assemblyCalls() {
	word, times := new(uint32), uint64(1<<62)
	if isRecorded() {
		times = 1 << 16
	}
	fd := Must(syscall.Open("/dev/null", syscall.O_WRONLY, 0))
	time.AfterFunc(100*time.Millisecond, func() { atomic.StoreUint32(word, 1) })
	say(writeUntil(word, times, fd, new([512 << 10]byte)) > 0)
}

// assemblyAfterCalls spends long in system calls with no loop, and so no tick, and then makes one from assembly.
func assemblyAfterCalls() {
	const size = 100 << 20
	word, data := uint32(1), new([512 << 10]byte)
	from, to := Must(syscall.Open("/dev/urandom", syscall.O_RDONLY, 0)), Must(syscall.Open("/dev/null", syscall.O_WRONLY, 0))
	_, _, first := syscall.RawSyscall6(syscall.SYS_SENDFILE, uintptr(to), uintptr(from), 0, size, 0, 0)
	_, _, second := syscall.RawSyscall6(syscall.SYS_SENDFILE, uintptr(to), uintptr(from), 0, size, 0, 0)
	_, _, third := syscall.RawSyscall6(syscall.SYS_SENDFILE, uintptr(to), uintptr(from), 0, size, 0, 0)
	_, _, fourth := syscall.RawSyscall6(syscall.SYS_SENDFILE, uintptr(to), uintptr(from), 0, size, 0, 0)
	left, grown := writeUntil(&word, 1, to, data), growStack(int(word), 600)
	say(first, second, third, fourth, left, grown)
}

// growStack has the runtime copy megabytes, in assembly and on the system stack, where the watchdog's signals find it.
func growStack(i, depth int) byte {
	var frame [64 << 10]byte
	if frame[i] = 1; depth > 0 {
		return growStack(i, depth-1) + frame[depth]
	}
	return frame[0]
}

// spinAcrossAReturn begins to wait in assembly on all cores, for longer than a drill leaves the process those.
func spinAcrossAReturn() {
	debug.SetGCPercent(-1) // a collection would stop the world in stock Go too
	awaitCores(false)
	awaitCores(true)
	word := new(uint32)
	time.AfterFunc(time.Second, func() { atomic.StoreUint32(word, 1) })
	say(spinUntil(word, 1<<35) > 0)
	awaitCores(false)
}

// assemblySpin waits in assembly for another goroutine.
func assemblySpin() {
	word := new(uint32)
	time.AfterFunc(100*time.Millisecond, func() { atomic.StoreUint32(word, 1) })
	if spinUntil(word, 1<<32) > 0 {
		println("it saw the store")
	}
}

// assemblySpinners has two goroutines wait in assembly, each as it panics, and with an object that only its stack points to.
func assemblySpinners() {
	var word, spinning uint32
	var sums [2]uint64
	var objects [2]weak.Pointer[[8]uint64]
	var spinners sync.WaitGroup
	for i := range sums {
		spinners.Go(func() {
			defer func() {
				object := &[8]uint64{100}
				objects[i] = weak.Make(object)
				sums[i] = spinHolding(&word, &spinning, uint64(i+1)) + object[0]
				_ = recover()
			}()
			panic("spinning")
		})
	}
	for atomic.LoadUint32(&spinning) < 2 {
		runtime.Gosched()
	}
	if isRecorded() { // stock Go would wait for the spinners
		runtime.GC()
		runtime.GC()
	}
	say(objects[0].Value() != nil, objects[1].Value() != nil)
	atomic.StoreUint32(&word, 1)
	spinners.Wait()
	pause()
	say(sums)
}
