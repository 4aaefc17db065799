package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// Where fanotify is forbidden, as in most containers, inotify reports the opens of a mapped file on tmpfs. It
// does not say whose they are, and merges reports that are alike. So the reports are read just before and just
// after each open of this process, and any other is another process's.
type openWatch struct {
	fd       int64 // 0 until it is needed, and negative if it is forbidden
	opening  int   // how many opens of this process are under way
	deferred int64 // since when a report has waited for those, or 0
}

const sysInotifyInit, sysInotifyAdd, sysInotifyRemove = 294, 254, 255

// watchOpens reports whether it could begin to watch a file.
func (d *driver) watchOpens(f *watchedFile) bool {
	o := &d.writers.opens
	if o.fd == 0 && !kernel.Survives(sysInotifyInit, sysInotifyAdd, sysInotifyRemove) {
		o.fd = -1
	}
	if o.fd == 0 {
		if o.fd = max(d.keep(kernel.Call3(sysInotifyInit, kernel.OCloexec|kernel.ONonblock, 0, 0)), 0); o.fd > 0 {
			d.poller.add(o.fd, kernel.EpollEvent{Events: kernel.PollIn, Source: fromWriters})
		}
	}
	if o.fd <= 0 {
		return false
	}
	var link kernel.Text
	link.Add("/proc/self/fd/")
	link.AddDecimal(uint64(f.fd))
	f.watch = int32(max(kernel.Call3(sysInotifyAdd, uintptr(o.fd), link.C(), onOpen), 0))
	return f.watch != 0
}

// unwatchOpens ends the reports on a file, unless it has another copy.
func (w *writers) unwatchOpens(gone *watchedFile) {
	for i := range w.count {
		if w.files[i].watch == gone.watch {
			return
		}
	}
	if gone.watch != 0 {
		kernel.Call3(sysInotifyRemove, uintptr(w.opens.fd), uintptr(gone.watch), 0)
	}
}

// readOpens takes the reports, and judges them unless an open of this process may have caused them.
func (d *driver) readOpens() {
	const overflow = -1
	const patience = 1e6 // µs; an open of a pipe may wait for ever
	w := &d.writers
	if w.opens.fd <= 0 {
		return
	}
	var reports [64]struct{ watch, events, _, _ int32 } // those about the watched file itself have no name
	for n := int64(1); n > 0; {
		n = kernel.Read(w.opens.fd, kernel.BytesOf(&reports))
		for _, r := range reports[:max(n, 0)/16] {
			for i := range w.count {
				f := &w.files[i]
				f.opened = f.opened || f.watch != 0 && (r.watch == overflow || r.watch == f.watch && r.events&onOpen != 0)
			}
		}
	}
	opened := false
	for i := range w.count {
		opened = opened || w.files[i].opened
	}
	if !opened {
		w.opens.deferred = 0
		return
	}
	if w.opens.deferred == 0 {
		w.opens.deferred = d.clock.mono
	}
	if w.opens.opening > 0 && d.clock.mono-w.opens.deferred < patience {
		return
	}
	for i := range w.count {
		w.files[i].opened = false
	}
	w.opens.deferred = 0
	d.afterOthersOpen()
}

func opensFile(op abi.Op) bool {
	return op == kernel.SysOpen || op == kernel.SysOpenat || op == kernel.SysCreat || op == kernel.SysOpenat2
}

// beforeOpen comes before each system call.
func (d *driver) beforeOpen(c *port.Call) {
	if opensFile(c.Op) && c.Flags&abi.Collect == 0 {
		d.readOpens()
		d.writers.opens.opening++
	}
}

// afterOpen comes after each system call.
func (d *driver) afterOpen(x *exchange) {
	w := &d.writers
	if !opensFile(x.call.Op) || x.record.Kind == abi.Pending {
		return
	}
	d.readOpens()
	for i := range w.count {
		var stat kernel.Stat
		if f := &w.files[i]; f.opened && x.record.Result >= 0 && f.is(uintptr(x.record.Result), &stat) {
			f.opened = false
		}
	}
	w.opens.opening--
	d.readOpens()
}
