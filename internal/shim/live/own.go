package live

import (
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// The driver's descriptors are in the service's table, where stock Go has none. A service that closes
// whatever it may have inherited, or that picks a number for dup2, must not take them away.

// keep moves one of the driver's descriptors above the low numbers that a service may pick, and returns it.
// Whatever stores the number must be listed in move.
func (d *fileLayer) keep(fd int64) int64 {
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
func (d *fileLayer) drop(fd int64) {
	if fd <= 0 {
		return
	}
	if fd < maxFiles {
		d.files[fd] = file{}
	}
	kernel.Close(fd)
}

func (d *fileLayer) owns(fd uintptr) bool { return uint32(fd) < maxFiles && d.files[uint32(fd)].own }

// protects answers a call that would close one of the driver's descriptors, and reports whether it has.
// For dup2 it moves that descriptor instead, unless no other number is free.
func (d *driver) protects(x *exchange) bool {
	const ebusy = 16 // as when dup2 meets a descriptor that is being opened
	switch c := x.call; {
	case c.Op == kernel.SysClose && d.owns(c.Args[0]):
		x.record.Result = -kernel.EBADF
	case (c.Op == kernel.SysDup2 || c.Op == kernel.SysDup3) && d.owns(c.Args[1]) && !d.move(int64(uint32(c.Args[1]))):
		x.record.Result = -ebusy
	default:
		return false
	}
	return true
}

// move gives one of the driver's descriptors another number, and reports whether it could.
// Locks and the epoll set go by the open file, and so are unchanged.
func (d *driver) move(from int64) bool {
	to := kernel.Call3(kernel.SysFcntl, uintptr(from), kernel.FDupFDCloexec, uintptr(from))
	if to < 0 {
		to = kernel.Call3(kernel.SysFcntl, uintptr(from), kernel.FDupFDCloexec, 3)
	}
	if to < 0 {
		return false
	}
	p, tracker := &d.poller, &d.checkpoints.tracker
	faults, pagemap := tracker.Descriptors()
	// The copier has a table of its own, in which these keep their old numbers.
	for (from == d.folder || from == p.bell || from == faults || from == pagemap) && d.checkpoints.copying && theCopier().thread.Running() {
		d.abandonCopier()
		kernel.Sleep(movePoll)
	}
	renumber := func(fd int64) int64 {
		if fd == from {
			return to
		}
		return fd
	}
	d.folder, d.alive.fd, d.log.fd, d.channel.fd = renumber(d.folder), renumber(d.alive.fd), renumber(d.log.fd), renumber(d.channel.fd)
	p.epoll, p.signals, d.writers.group = renumber(p.epoll), renumber(p.signals), renumber(d.writers.group)
	d.writers.opens = renumber(d.writers.opens)
	for i := range d.writers.count {
		d.writers.files[i].fd = renumber(d.writers.files[i].fd)
	}
	port.TheControl().Epoll = p.epoll
	tracker.Renumber(renumber(faults), renumber(pagemap))
	for n := range int32(d.sockets.count) {
		s := socketAt(n + 1)
		s.entry = renumber(s.entry)
	}
	if from == p.bell {
		p.bell = to
		moveBell(&port.TheControl().Bell, &port.TheControl().Ringing, to)
		for n := range int64(d.workers.count) {
			moveBell(&workerAt(n).job.Bell, &workerAt(n).job.Ringing, to)
		}
	}
	if to < maxFiles {
		d.files[to], d.highestOwn = file{own: true}, max(d.highestOwn, int32(to))
	}
	d.drop(from)
	return true
}

const movePoll = 20 // µs

// moveBell returns once no thread can write to the bell's old number.
func moveBell(bell *int64, ringing *uint64, to int64) {
	kernel.Swap(kernel.At[uint64](kernel.Addr(bell)), uint64(*bell), uint64(to))
	for kernel.Load(ringing) != 0 {
		kernel.Sleep(movePoll)
	}
}

// closeRange is close_range with no flags, less the driver's descriptors.
func (d *netLayer) closeRange(first, last uint32) int64 {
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
