package live

import "reprise.dev/reprise/internal/shim/kernel"

// On tmpfs, a store through another process's mapping may leave no sign but its bytes. So a shared copy
// there ends once another process is known to have the file open in a way that may let it write.

// hasEarlierWriter is asked when a copy is made. Where a lease cannot tell, the file's lock is trusted.
func (d *driver) hasEarlierWriter(f *watchedFile) bool {
	const isDuplicate = 1027
	if f.writable && f.fd < maxFiles && !d.files[f.fd].private {
		return true
	}
	if f.tryLease() != -kernel.EAGAIN {
		return false
	}
	var stat kernel.Stat
	for fd := range uintptr(d.highest) + 1 {
		if fd != f.fd && d.files[fd].open && d.files[fd].socket == 0 && f.is(fd, &stat) && (f.writable || canWrite(fd)) &&
			kernel.Call3(kernel.SysFcntl, f.fd, isDuplicate, fd) != 1 {
			return false // this process's own second open file prevents the lease
		}
	}
	return true
}

// afterOthersOpen follows another process's use of a file. A lease on a descriptor that can write could not
// tell a reader from a writer, and could fail a reader's next open, so that descriptor never has one again.
func (d *driver) afterOthersOpen() {
	w := &d.writers
	for i := range w.count {
		switch f := &w.files[i]; {
		case f.writable:
			d.give(f.fd)
			w.overwritten = true
		case f.inMemory && !w.overwritten:
			w.overwritten = f.tryLease() != 0
		}
	}
}

// tryLease takes a lease and gives it back. Linux answers EAGAIN if another open file can write; and to a
// descriptor that can, if there is any other. Such an open between the two calls waits, or fails if it has O_NONBLOCK.
func (f *watchedFile) tryLease() int64 {
	const setSignal, getSignal, setLease, getLease, sigUrgent = 10, 11, 1024, 1025, 23
	const toRead, toWrite, none = 0, 1, 2
	if held := kernel.Call3(kernel.SysFcntl, f.fd, getLease, 0); held != none {
		return min(held, 0)
	}
	lease := uintptr(toRead)
	if f.writable {
		lease = toWrite
	}
	signal := kernel.Call3(kernel.SysFcntl, f.fd, getSignal, 0)
	kernel.Call3(kernel.SysFcntl, f.fd, setSignal, sigUrgent) // that open sends it, and every Go program gets it anyway
	result := kernel.Call3(kernel.SysFcntl, f.fd, setLease, lease)
	kernel.Call3(kernel.SysFcntl, f.fd, setLease, none)
	kernel.Call3(kernel.SysFcntl, f.fd, setSignal, uintptr(signal))
	return result
}

func canWrite(fd uintptr) bool {
	const accessMode = 3
	return kernel.Call3(kernel.SysFcntl, fd, kernel.FGetFlags, 0)&accessMode != 0
}

// give is told of a descriptor that another process is to have. That is no open, and no lease counts it.
func (d *driver) give(fd uintptr) {
	if fd >= maxFiles {
		return
	}
	var stat kernel.Stat
	if f := &d.files[fd]; f.private && f.duplicated && kernel.Call3(kernel.SysFstat, fd, kernel.Addr(&stat), 0) == 0 {
		given := watchedFile{device: stat.Dev, inode: stat.Inode}
		for other := range uintptr(d.highest) + 1 {
			if o := &d.files[other]; o.private && o.duplicated && given.is(other, &stat) {
				o.private = false
			}
		}
	}
	d.files[fd].private = false
	if w := &d.writers; d.isMapped(fd, &stat) && canWrite(fd) {
		for i := range w.count {
			w.overwritten = w.overwritten || w.files[i].inMemory && w.files[i].matches(&stat)
		}
	}
}

// giveToChild comes before a fork. The descriptors that os/exec passes on have been told of by OpGive.
func (d *driver) giveToChild() {
	const getDescriptorFlags, closeOnExec = 1, 1
	for i := range d.writers.count {
		if f := &d.writers.files[i]; f.writable && kernel.Call3(kernel.SysFcntl, f.fd, getDescriptorFlags, 0)&closeOnExec == 0 {
			d.give(f.fd)
		}
	}
}
