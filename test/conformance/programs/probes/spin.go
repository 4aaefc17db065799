package main

import (
	"sync/atomic"
	"time"
)

func init() { probes["assembly-spin"] = assemblySpin }

// spinUntil reads a word until it is not 0, at most some number of times, and returns how many were left.
func spinUntil(word *uint32, times uint64) uint64

// assemblySpin waits in assembly for another goroutine.
func assemblySpin() {
	word := new(uint32)
	time.AfterFunc(100*time.Millisecond, func() { atomic.StoreUint32(word, 1) })
	if spinUntil(word, 1<<32) > 0 {
		println("it saw the store")
	}
}
