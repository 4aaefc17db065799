package rerun

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A core is the one processor that a rerun keeps to. The world and its processes take strict
// turns, so a second would never be busy; and waking a process on another, idle processor costs
// several times as much as the turn itself.
type core struct {
	only, before unix.CPUSet
}

// takeCore keeps the calling goroutine on the processor that it is on, until leave.
// Nothing depends on it but speed, so errors are ignored.
func takeCore() *core {
	runtime.LockOSThread()
	var c core
	var cpu uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&cpu)), 0, 0)
	_ = unix.SchedGetaffinity(0, &c.before)
	c.only.Set(int(cpu))
	c.admit(0)
	return &c
}

// admit moves a process to the core.
func (c *core) admit(pid int) { _ = unix.SchedSetaffinity(pid, &c.only) }

func (c *core) leave() {
	_ = unix.SchedSetaffinity(0, &c.before)
	runtime.UnlockOSThread()
}
