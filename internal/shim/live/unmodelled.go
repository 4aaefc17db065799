package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// unmodelled lets a call through as it stands. A replay could not know what it wrote to memory.
func (d *netLayer) unmodelled(x *exchange) {
	c, k := x.call, &d.checkpoints
	var cause kernel.Text
	switch {
	case x.shape.Wild:
		cause.Add("system call ")
		cause.Add(abi.CallName(c.Op))
		cause.Add(" was given a bad pointer")
	case c.Op == kernel.SysExecve:
		cause.Add("the process replaced its program (execve)")
	case c.Op == kernel.SysMmap:
		cause.Add(unfollowedMapping)
	default:
		cause.Add("system call ")
		if name := abi.CallName(c.Op); name != "" {
			cause.Add(name)
		} else {
			cause.AddDecimal(uint64(c.Op))
		}
		cause.Add(" is not modelled")
	}
	if d.mayHideMessage(x) {
		d.lose(&cause)
		d.exposeViews()
		d.abandonCopier()
	} else {
		d.fallBack(&cause)
	}
	if c.Done > 0 || c.Flags&abi.Collect != 0 {
		x.record.Result = -kernel.EFAULT // the call has been made, and its memory was unmapped meanwhile
		return
	}
	if c.Op == kernel.SysCloseRange && c.Args[2] == 0 {
		x.record.Result = d.closeRange(uint32(c.Args[0]), uint32(c.Args[1]))
		return
	}
	if x.shape.Traits&port.Modelled == 0 && mayBlock(c.Op) && !lasts(c) && !c.InstallsFilter() && d.guard(x) {
		if r := &x.record; r.Kind == abi.Pending && r.Result != port.OwnThread {
			k.unshared++ // until it returns, the call may write to Go's memory at any time
		}
		return
	}
	call := *c
	if c.Op == kernel.SysExecve {
		call.Args[2] = d.inherit(c.Args[2])
	}
	var result int64
	switch c.Op {
	case kernel.SysClone3:
		result = d.clone3(&call)
	case sysVfork: // its child would overwrite the driver's stack
		result = kernel.Call3(sysFork, 0, 0, 0)
	default:
		result = passOn(&call)
	}
	x.record.Result = result
	switch {
	case result == 0 && (c.Op == kernel.SysClone3 || c.Op == sysFork || c.Op == sysVfork):
		d.becomeChild()
	case c.Op == sysShmat && result > 0:
		k.unshared++
	case c.Op == sysShmdt && result == 0 && k.unshared > 0:
		k.unshared--
	case result >= 0 && (c.Op == sysIOSetup || c.Op == sysIOUringSetup):
		d.loseForGood(&cause)
	case result >= 0 && lasts(c):
		d.fallBackForGood(&cause)
	}
}

// mayHideMessage reports whether an unmodelled call may move bytes that the messages level must have, or ends the log.
func (d *netLayer) mayHideMessage(x *exchange) bool {
	const sysTee, sysVmsplice = 276, 278
	switch x.call.Op {
	case kernel.SysExecve, kernel.SysExecveat, sysTee, sysVmsplice, sysIOSetup, sysIOUringSetup:
		return true
	}
	traits := x.shape.Traits
	return traits&port.OnFD != 0 && traits&(port.Takes|port.Gives) != 0 && (d.isOutput(x) || d.mannerOf(x.record.FD) > synchronous)
}

// lasts reports whether an unmodelled call lets the kernel, or another thread, go on changing the
// process's memory or the course of its code after the call has returned.
func lasts(c *port.Call) bool {
	switch c.Op {
	case sysIOSetup, sysIOUringSetup,
		kernel.SysUserfaultfd, 216, 334, 462, // remap_file_pages, rseq, mseal
		154, 330: // modify_ldt, pkey_alloc
		return true
	case kernel.SysSigaction, kernel.SysSigaltstack:
		return c.Op == kernel.SysSigaction || c.Args[0] != 0
	}
	return false
}

const sysShmat, sysFork, sysVfork, sysShmdt, sysMlockall, sysIOSetup, sysIOUringSetup = 30, 57, 58, 67, 151, 206, 425

// mayBlock reports false for the unmodelled calls that must return to the driver on the thread that made them.
func mayBlock(op abi.Op) bool {
	switch op {
	case kernel.SysMmap, kernel.SysMunmap, kernel.SysMremap, sysShmat, sysShmdt,
		sysFork, sysVfork, kernel.SysClone3, kernel.SysExecve, kernel.SysExecveat, kernel.SysExit:
		return false
	}
	return true
}
