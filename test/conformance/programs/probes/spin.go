package main

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"weak"
)

func init() {
	probes["assembly-spin"] = assemblySpin
	probes["assembly-spinners"] = assemblySpinners
}

// spinUntil reads a word until it is not 0, at most some number of times, and returns how many were left.
func spinUntil(word *uint32, times uint64) uint64

// spinHolding counts itself in spinning, and keeps a value in some registers until a word is not 0.
// It returns their sum, which is four times the value.
func spinHolding(word, spinning *uint32, value uint64) uint64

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
	if os.Getenv("REPRISE_PROCESS") == "" { // the shim removes it; stock Go would wait for the spinners
		runtime.GC()
		runtime.GC()
	}
	say(objects[0].Value() != nil, objects[1].Value() != nil)
	atomic.StoreUint32(&word, 1)
	spinners.Wait()
	pause()
	say(sums)
}
