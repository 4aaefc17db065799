package main

import (
	"hash/crc32"
	"slices"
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
	probes["long-copy-of-pointers"] = func() {
		from, to := make([]*int, 4*megabyte), make([]*int, 4*megabyte)
		besideCopy("copy", func() { copy(to, from) })
	}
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
	from, to := make([]byte, 32*megabyte), make([]byte, 32*megabyte)
	besideCopy("copy", func() { copy(to, from) })
	besideCopy("append", func() { to = append(from[:len(from):len(from)], 1) })
	besideCopy("clone", func() { to = slices.Clone(from) })

	for _, shift := range []int{1, 300_000, 3 * megabyte} {
		noise := Noise(5*megabyte + 7)
		want := crc32.ChecksumIEEE(noise[:len(noise)-shift])
		copy(noise[shift:], noise)
		up := crc32.ChecksumIEEE(noise[shift:])
		copy(noise, noise[shift:])
		say("overlapping:", up == want, crc32.ChecksumIEEE(noise[:len(noise)-shift]) == want)
	}
}

func besideCopy(name string, work func()) {
	var copying, seen atomic.Bool
	go func() {
		for !copying.Load() {
			time.Sleep(time.Millisecond)
		}
		seen.Store(true)
	}()
	for i := 0; i < attempts() && !seen.Load(); i++ {
		copying.Store(true)
		work()
		copying.Store(false)
	}
	say(name, "let another goroutine run:", seen.Load())
}
