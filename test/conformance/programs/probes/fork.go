package main

import (
	"syscall"
	_ "unsafe" // for linkname

	. "example.com/programs/program"
)

func init() { probes["own-fork"] = ownFork }

//go:linkname beforeFork syscall.runtime_BeforeFork
func beforeFork()

//go:linkname afterFork syscall.runtime_AfterFork
func afterFork()

// forkAndLoop forks as a sandbox does. No stack may grow until afterFork, nor ever in the child.
//
//go:norace
//go:noinline
func forkAndLoop() (child uintptr) {
	beforeFork()
	child, _, _ = syscall.RawSyscall6(syscall.SYS_CLONE, uintptr(syscall.SIGCHLD), 0, 0, 0, 0, 0)
	for range 3000 {
		_, _, _ = syscall.RawSyscall(syscall.SYS_GETPID, 0, 0, 0)
	}
	if child == 0 {
		_, _, _ = syscall.RawSyscall(syscall.SYS_EXIT, 7, 0, 0)
	}
	afterFork()
	return child
}

func ownFork() {
	var status syscall.WaitStatus
	Must(syscall.Wait4(int(forkAndLoop()), &status, 0, nil))
	say(status.ExitStatus())
}
