package main

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"weak"

	. "example.com/programs/program"
)

func init() {
	probes["assembly-spin"] = assemblySpin
	probes["assembly-calls"] = assemblyCalls
	probes["assembly-spinners"] = assemblySpinners
}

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
