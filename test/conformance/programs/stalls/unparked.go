package main

import (
	"syscall"
	_ "unsafe" // for linkname
)

//go:linkname beforeFork syscall.runtime_BeforeFork
func beforeFork()

//go:linkname afterFork syscall.runtime_AfterFork
func afterFork()

// unparkedCall makes a system call as if within a fork. Its goroutine cannot be parked there, so it holds the thread.
//
//go:uintptrescapes
func unparkedCall(nr, a1, a2, a3 uintptr) {
	beforeFork()
	_, _, _ = syscall.RawSyscall(nr, a1, a2, a3) // the test sees the effect
	afterFork()
}
