package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// The runtime keeps a copy in place of a read-only mapping of a file that the process has locked. A
// lock is only advice, so the driver has fanotify report writes to such files, and tells the runtime of
// one that another process makes. The kernel queues the report before that write returns, so the
// runtime hears of it no later than of any message which the writer sends afterwards.
type writers struct {
	group int64 // fanotify's descriptor; 0 until it is needed, and negative if it cannot be had
}

const (
	sysFanotifyInit, sysFanotifyMark = 300, 301

	markAdd, markFlush = 0x1, 0x80
)

// watchWriters begins to watch the file of a descriptor, or if that is negative, stops watching all files.
func (d *driver) watchWriters(fd int64) {
	const modify = 0x2
	w := &d.writers
	if w.group == 0 && fd >= 0 {
		d.openWriters()
	}
	switch {
	case w.group <= 0:
	case fd < 0:
		kernel.Call(sysFanotifyMark, uintptr(w.group), markFlush, 0, 0, 0, 0)
	default:
		kernel.Call(sysFanotifyMark, uintptr(w.group), markAdd, modify, uintptr(fd), 0, 0)
	}
}

func (d *driver) openWriters() {
	w, p := &d.writers, &d.poller
	// Reports by file handle need no privilege. The usual seccomp filters forbid fanotify, and may kill for it.
	const closeOnExec, nonblock, byHandle = 0x1, 0x2, 0x200
	w.group = -1
	if !kernel.Survives(sysFanotifyInit, sysFanotifyMark) {
		return
	}
	if fd := d.keep(kernel.Call3(sysFanotifyInit, closeOnExec|nonblock|byHandle, 0, 0)); fd > 0 {
		w.group = fd
		p.add(fd, kernel.EpollEvent{Events: kernel.PollIn, Source: fromWriters})
	}
}

// read takes the kernel's reports. That of a full queue has no process, and so counts as another's.
func (w *writers) read(p *poller) {
	type report struct {
		size   uint32
		_      [3]uint32
		_, pid int32
	}
	var buffer [512]uint64
	self := kernel.Call3(kernel.SysGetpid, 0, 0, 0)
	n := kernel.Read(w.group, kernel.BytesOf(&buffer))
	for at := int64(0); at < n; {
		r := kernel.At[report](kernel.Addr(&buffer) + uintptr(at))
		if int64(r.pid) != self {
			p.wakeups[p.count] = abi.Overwritten
			p.count++
			return
		}
		at += int64(r.size)
	}
}
