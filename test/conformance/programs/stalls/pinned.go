package main

import (
	"syscall"
	_ "unsafe" // for linkname
)

//go:linkname procPin runtime.procPin
func procPin() int

//go:linkname procUnpin runtime.procUnpin
func procUnpin()

// pinnedCall makes a system call for which its goroutine cannot be parked, so that it holds the thread.
//
//go:uintptrescapes
func pinnedCall(nr, a1, a2, a3 uintptr) {
	procPin()
	_, _, _ = syscall.RawSyscall(nr, a1, a2, a3) // the test sees the effect
	procUnpin()
}
