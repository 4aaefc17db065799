// Internals asks the shim's runtime about what a service could see only as speed, or only in a race.
// It is linked with -checklinkname=0, and recorded under a drill.
package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"
)

//go:linkname hash runtime.repriseHash
func hash(id, count uint64) uint64

//go:linkname oblet runtime.repriseOblet
func oblet(size uintptr) uintptr

//go:linkname holdThreads runtime.repriseHoldThreads
func holdThreads() unsafe.Pointer

//go:linkname releaseThreads runtime.repriseReleaseThreads
func releaseThreads(unsafe.Pointer)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const size = 64 << 10

func main() {
	must(0, os.WriteFile("table", make([]byte, size), 0o600))
	fd := must(syscall.Open("table", syscall.O_RDWR, 0))
	must(0, syscall.Flock(fd, syscall.LOCK_EX))
	table := must(syscall.Mmap(fd, 0, 2*size, syscall.PROT_READ, syscall.MAP_SHARED))

	hold := awaitCores(false)
	fmt.Println("one core: own stream", drawsFromItsStream(), "oblet", oblet(1<<20))
	releaseThreads(hold)

	hold = awaitCores(true)
	runtime.GC() // one that began on one core keeps its oblets until the next
	fmt.Println("all cores: own stream", drawsFromItsStream(), "oblet", oblet(1<<20))
	data, before := bytes.Repeat([]byte("x"), size), written()
	must(syscall.Pwrite(fd, data, 0))
	fmt.Println("a write to a mapped file is made", (written()-before)/size, "times, and seen", bytes.Equal(table[:size], data))
	releaseThreads(hold)
}

// awaitCores keeps the process on all cores, or on one, until its result is released.
func awaitCores(all bool) unsafe.Pointer {
	for {
		hold := holdThreads()
		if runtime.RepriseProcs() > 1 == all {
			return hold
		}
		releaseThreads(hold)
		time.Sleep(time.Millisecond)
	}
}

func drawsFromItsStream() bool {
	const mainGoroutine = 1
	drawn := rand.Uint64()
	for count := range uint64(100) {
		if hash(mainGoroutine, count) == drawn {
			return true
		}
	}
	return false
}

// written counts the bytes that the process has written, by any call.
func written() (n int) {
	var read int
	must(fmt.Sscanf(string(must(os.ReadFile("/proc/self/io"))), "rchar: %d\nwchar: %d", &read, &n))
	return n
}
