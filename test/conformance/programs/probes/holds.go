package main

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

// In these, one goroutine does something that has no preemption check, and another must run meanwhile.

func init() {
	probes["raw-wait"] = rawWait
	probes["long-copy"] = longCopy
}

// attempts is how often to try what stock Go is sure to do in the end.
func attempts() int {
	if isRecorded() {
		return 3
	}
	return 1 << 30
}

// rawWait has a RawSyscall wait for a pipe that another goroutine writes to.
func rawWait() {
	var pipe [2]int
	Check(unix.Pipe2(pipe[:], unix.O_NONBLOCK))
	var waiting atomic.Bool
	go func() {
		for ; ; time.Sleep(time.Millisecond) {
			if waiting.Load() {
				Must(unix.Write(pipe[1], []byte{0}))
				return
			}
		}
	}()
	var ready uintptr
	for i := 0; i < attempts() && ready != 1; i++ {
		const timeout = 100 // ms
		waiting.Store(true)
		ready, _, _ = syscall.RawSyscall(unix.SYS_POLL, uintptr(unsafe.Pointer(&unix.PollFd{Fd: int32(pipe[0]), Events: unix.POLLIN})), 1, timeout)
		waiting.Store(false)
	}
	say("another goroutine ran:", ready == 1)
}

// longCopy has another goroutine look for a sign that is up only while a large slice is copied.
func longCopy() {
	var copying, seen atomic.Bool
	go func() {
		for !copying.Load() {
			time.Sleep(time.Millisecond)
		}
		seen.Store(true)
	}()
	from, to := make([]byte, 32*megabyte), make([]byte, 32*megabyte)
	for i := 0; i < attempts() && !seen.Load(); i++ {
		copying.Store(true)
		copy(to, from)
		copying.Store(false)
	}
	say("another goroutine ran:", seen.Load())
}
