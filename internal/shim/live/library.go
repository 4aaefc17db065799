package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// In a library-only build the process is on all cores, at the messages level, from its first event. The driver
// starts no thread, since a C library would not know of it, and leaves signals to the runtime. See port/library.go.

// openLibraryOnly stands in for the opening of checkpoints and of the watchdog.
func (d *driver) openLibraryOnly() {
	d.outgrown, d.checkpoints.taken, d.checkpoints.never, d.watchdog.off = true, true, true, true
	d.fallback.cause.Add(abi.LibraryOnlyCause)
	if d.setup.HasC {
		d.fallback.cause.Add(", which sees no input or output by its C code")
		d.beginDescriptorScan()
	}
}

// libraryOnlySyscall answers a system call. Each belongs on the asker's own thread, where the driver is running.
func (d *driver) libraryOnlySyscall(x *exchange) {
	c, r := x.call, &x.record
	collects := c.Flags&abi.Collect != 0
	if !collects && x.shape.Traits&port.WaitsOnFD != 0 && d.socketOf(r.FD) != nil && d.isReplaced(r.FD) {
		d.forget(r.FD)
	}
	switch {
	case collects && !c.Direct && d.workers.state[c.Result].notBefore > d.clock.mono:
		d.skip(x)
		r.Kind, r.Result = abi.Pending, port.AskAgain
	case !collects && c.Done == 0 && d.faults.Idle() && d.isOnDisk(x):
		d.skip(x)
		d.opened(int64(r.FD))
		r.Kind, r.Result = abi.Pending, port.Unfollowed
	default:
		d.syscall(x)
	}
}

const notASocket = 88 // ENOTSOCK

// isReplaced reports whether C code has put a file at a socket's descriptor. A write is recorded before it is made,
// so its own result would show that too late.
func (d *driver) isReplaced(fd int32) bool {
	if !port.LibraryOnly || !d.setup.HasC {
		return false
	}
	value, size := int32(0), uint32(4)
	return kernel.Call(kernel.SysGetsockopt, uintptr(fd), kernel.SolSocket, kernel.SoType, kernel.Addr(&value), kernel.Addr(&size), 0) == -notASocket
}

// isOnDisk reports whether x only reads, writes or syncs a file, which is not that of stdout or stderr.
func (d *driver) isOnDisk(x *exchange) bool {
	const moves = port.Takes | port.Gives
	if op := x.call.Op; syncs(op) || op == kernel.SysFallocate || op == kernel.SysFtruncate {
		return true
	}
	return x.shape.Traits&moves != 0 && d.socketOf(x.record.FD) == nil && !d.isOutput(x) && d.mannerOf(x.record.FD) <= synchronous
}

// prepareChild answers port.OpParent.
func (d *driver) prepareChild(c *port.Call) {
	d.shareCopies()
	*kernel.At[kernel.Text](c.Args[1]) = d.parentVariable(c.Args[0], c.Args[2])
}

// checkDescriptors answers port.OpIntact. Whoever closes a range of descriptors takes the epoll set or its bell too.
func (d *driver) checkDescriptors(c *port.Call) {
	var cause kernel.Text
	d.clock.read()
	d.noteUnseen(abi.Unseen(c.Args[2]))
	if c.Args[0] > port.Unjudged {
		c.Args[0] = d.hearOfFilter(c.Args[0], c.Args[1])
	}
	d.heedFilters()
	switch {
	case d.passive:
		return
	case c.Args[0] == port.Unjudged:
		cause.Add("the process installed a seccomp filter that may forbid calls which recording needs")
	case d.poller.add(d.poller.bell, kernel.EpollEvent{}) != -kernel.EEXIST:
		cause.Add("its C code closed the descriptors that recording needs")
	case c.Args[0] != 0:
		cause.Add("the kernel would not let one epoll set watch another")
	default:
		c.Result = 1
		return
	}
	d.loseForGood(&cause)
	d.log.blame(cause.Bytes()) // the loss may have begun a hole already
}
