package live

import "reprise.dev/reprise/internal/shim/kernel"

// The driver's descriptors are in the service's table, where stock Go has none. A service that closes
// whatever it may have inherited, or that picks a number for dup2, must not take them away.

// keep moves one of the driver's descriptors above the low numbers that a service may pick, and returns it.
func (d *driver) keep(fd int64) int64 {
	const most, room = 256, 24
	if fd <= 0 {
		return fd
	}
	if least := int64(min(kernel.Limit(kernel.LimitFiles), most)) - room; fd < least {
		if moved := kernel.Call3(kernel.SysFcntl, uintptr(fd), kernel.FDupFDCloexec, uintptr(least)); moved >= 0 {
			kernel.Close(fd)
			fd = moved
		}
	}
	if fd < maxFiles {
		d.files[fd], d.highestOwn = file{own: true}, max(d.highestOwn, int32(fd))
	}
	return fd
}

// keepTracker is keep for the descriptors that track written pages, if there are any.
func (d *driver) keepTracker() {
	if k := &d.checkpoints; k.tracked {
		faults, pagemap := k.tracker.Descriptors()
		k.tracker.Renumber(d.keep(faults), d.keep(pagemap))
	}
}

// drop closes a descriptor that keep returned. It ignores an error, and 0, which stands for none.
func (d *driver) drop(fd int64) {
	if fd <= 0 {
		return
	}
	if fd < maxFiles {
		d.files[fd] = file{}
	}
	kernel.Close(fd)
}

func (d *driver) owns(fd uintptr) bool { return uint32(fd) < maxFiles && d.files[uint32(fd)].own }

// protects answers a call that would close one of the driver's descriptors, and reports whether x is one.
func (d *driver) protects(x *exchange) bool {
	const ebusy = 16 // as when dup2 meets a descriptor that is being opened
	switch c := x.call; {
	case c.Op == kernel.SysClose && d.owns(c.Args[0]):
		x.record.Result = -kernel.EBADF
	case (c.Op == kernel.SysDup2 || c.Op == kernel.SysDup3) && d.owns(c.Args[1]):
		x.record.Result = -ebusy
	default:
		return false
	}
	return true
}

// closeRange is close_range with no flags, less the driver's descriptors.
func (d *driver) closeRange(first, last uint32) int64 {
	if first > last {
		return -kernel.EINVAL
	}
	if err := kernel.Call3(kernel.SysCloseRange, 1<<32-1, 1<<32-1, 0); err != 0 { // the kernel may lack the call
		return err
	}
	for fd := first; fd <= min(last, uint32(max(d.highest, d.highestOwn))); fd++ {
		if !d.files[fd].own {
			d.forget(int32(fd))
			continue
		}
		if first < fd {
			kernel.Call3(kernel.SysCloseRange, uintptr(first), uintptr(fd-1), 0)
		}
		first = fd + 1
	}
	if first > last {
		return 0
	}
	return kernel.Call3(kernel.SysCloseRange, uintptr(first), uintptr(last), 0)
}
