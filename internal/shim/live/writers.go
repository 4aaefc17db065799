package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// The runtime keeps a copy of a read-only mapping of a file that the process has locked. A lock is only advice,
// so the driver tells the runtime, with its next input, of a change that another process makes; and the process
// falls back. Fanotify reports writes, and says whose they are. The file's time of modification also shows stores
// through a mapping, and is there where fanotify is forbidden. A change that neither shows, as a store on tmpfs
// may not, still reaches the service, and its replay then diverges.
type writers struct {
	group       int64   // fanotify's descriptor; 0 until it is needed, and negative if it cannot be had
	overwritten bool    // the runtime has yet to be told
	unlisted    bool    // some copy did not fit in files
	touching    int     // how many calls that set a file's times have yet to be collected
	copied      uintptr // how many bytes of copies there are
	era         uint32  // rises when a file is added
	count, next int
	files       [1024]watchedFile
}

// A watchedFile is that of one copy.
type watchedFile struct {
	start, end    uintptr
	offset        uintptr // in the file, of start
	fd            uintptr // the service's, which it may close
	device, inode uint64
	modified      kernel.Timespec
	timed         bool // its time changes only during a write; a server sets it again later
	inMemory      bool // it is on tmpfs
}

// A mapped says whether a descriptor is of a watchedFile.
type mapped struct {
	era uint32 // of the answer
	is  bool
}

const (
	sysFanotifyInit, sysFanotifyMark = 300, 301

	markAdd, markRemove, markFlush = 0x1, 0x2, 0x80

	onModify, onCloseWrite = 0x2, 0x8
)

// watchWriters begins to watch the file behind a copy.
func (d *driver) watchWriters(start, size, fd, offset uintptr) {
	const tmpfs = 0x01021994
	w := &d.writers
	if w.group == 0 {
		d.openWriters()
	}
	var fs [15]int64
	kernel.Call3(kernel.SysFstatfs, fd, kernel.Addr(&fs), 0)
	f, events := watchedFile{start: start, end: start + size, offset: offset, fd: fd}, uintptr(onModify)
	switch fs[0] {
	case 0xef53, 0x58465342, 0x9123683e, 0xf2f52010, tmpfs, 0x794c7630: // ext4, XFS, Btrfs, F2FS, and overlay
		f.timed = true
	}
	if f.inMemory = fs[0] == tmpfs; f.inMemory {
		events |= onCloseWrite // a store there may set no time
	}
	w.copied += size
	if w.group > 0 {
		kernel.Call(sysFanotifyMark, uintptr(w.group), markAdd, events, fd, 0, 0)
	}
	var stat kernel.Stat
	if w.count == len(w.files) || kernel.Call3(kernel.SysFstat, fd, kernel.Addr(&stat), 0) != 0 {
		w.unlisted = true
		return
	}
	f.device, f.inode, f.modified = stat.Dev, stat.Inode, stat.Modified
	w.files[w.count] = f
	w.count, w.era = w.count+1, w.era+1
}

// unwatch is told that part of a copy is gone.
func (w *writers) unwatch(start, end uintptr) {
	for i := w.count - 1; i >= 0; i-- {
		switch f := &w.files[i]; {
		case start <= f.start && f.end <= end:
			gone := *f
			w.count--
			*f = w.files[w.count]
			w.unmark(&gone)
		case start <= f.start && f.start < end:
			f.start, f.offset = end, f.offset+end-f.start
		case start < f.end && f.end <= end:
			f.end = start
		}
	}
	if w.copied -= end - start; w.copied > 0 {
		return
	}
	if w.group > 0 {
		kernel.Call(sysFanotifyMark, uintptr(w.group), markFlush, 0, 0, 0, 0)
		w.read()
	}
	w.overwritten, w.unlisted, port.TheControl().Overwritten = false, false, false // a later copy is read afresh
}

// unmark ends the reports on a file, unless it has another copy.
func (w *writers) unmark(gone *watchedFile) {
	var stat kernel.Stat
	if w.group <= 0 || w.unlisted || !gone.is(gone.fd, &stat) {
		return
	}
	for i := range w.count {
		if w.files[i].matches(&stat) {
			return
		}
	}
	kernel.Call(sysFanotifyMark, uintptr(w.group), markRemove, onModify|onCloseWrite, gone.fd, 0, 0)
}

// checkSome checks every file; or with many copies, a few in turn. It reports whether one of those is in memory.
func (d *driver) checkSome() (inMemory bool) {
	const most = 16
	w := &d.writers
	for range min(w.count, most) {
		w.next = (w.next + 1) % w.count
		d.check(&w.files[w.next])
		inMemory = inMemory || w.files[w.next].inMemory
	}
	return inMemory
}

// afterInput comes after each system call. One that brings in bytes may tell of a change that no poll has seen.
func (d *driver) afterInput(x *exchange) {
	w := &d.writers
	if w.count == 0 || x.record.Kind == abi.Pending || x.record.Result < 0 || x.shape.Traits&port.Takes == 0 && x.pieces.size == 0 {
		return
	}
	if d.checkSome() {
		w.read()
	}
	if w.overwritten {
		port.TheControl().Overwritten = true
	}
}

// lookForWriters is part of each poll.
func (d *driver) lookForWriters() {
	w, p := &d.writers, &d.poller
	d.checkSome()
	if w.overwritten && !p.full() {
		w.overwritten, p.wakeups[p.count] = false, abi.Overwritten
		p.count++
	}
}

// check notes a change to a file, unless a call of this process may be making it.
func (d *driver) check(f *watchedFile) {
	if !f.changed() || d.writers.touching > 0 {
		return
	}
	var stat kernel.Stat
	for fd := range uintptr(d.highest) + 1 {
		if d.files[fd].changing > 0 && f.is(fd, &stat) {
			return
		}
	}
	d.writers.overwritten = true
}

// changed reports whether the file has been modified since it was last asked.
func (f *watchedFile) changed() bool {
	var stat kernel.Stat
	if !f.timed || !f.is(f.fd, &stat) || stat.Modified == f.modified {
		return false
	}
	f.modified = stat.Modified
	return true
}

func (f *watchedFile) is(fd uintptr, stat *kernel.Stat) bool {
	return kernel.Call3(kernel.SysFstat, fd, kernel.Addr(stat), 0) == 0 && f.matches(stat)
}

func (f *watchedFile) matches(stat *kernel.Stat) bool {
	return stat.Dev == f.device && stat.Inode == f.inode
}

// changedBy returns the entry of the descriptor that a call writes to, if the runtime follows such calls.
func (d *driver) changedBy(c *port.Call) *file {
	switch c.Op {
	case kernel.SysWrite, kernel.SysWritev, kernel.SysPwrite, kernel.SysPwritev, kernel.SysFtruncate, kernel.SysFallocate:
		if fd := c.Args[0]; fd < maxFiles && d.files[fd].socket == 0 {
			return &d.files[fd]
		}
	}
	return nil
}

// beforeChange comes before each system call, so that a write of this process hides no earlier one.
func (d *driver) beforeChange(c *port.Call) {
	var stat kernel.Stat
	if f := d.changedBy(c); f == nil || !d.isMapped(c.Args[0], &stat) {
		return
	}
	for i := range d.writers.count {
		if f := &d.writers.files[i]; f.matches(&stat) && f.modified != stat.Modified {
			d.check(f)
		}
	}
}

// afterChange comes after each system call, and accepts the time that it has given a file.
func (d *driver) afterChange(x *exchange) {
	c, pending := x.call, x.record.Kind == abi.Pending
	w, f := &d.writers, d.changedBy(c)
	if f == nil {
		if op := c.Op; op == 132 || op == 235 || op == 261 || op == 280 { // utime and its kin
			if pending {
				w.touching++
			} else if c.Flags&abi.Collect != 0 {
				w.touching = max(w.touching-1, 0)
			}
			for i := range w.count {
				w.files[i].changed()
			}
		}
		return
	}
	if c.Flags&abi.Collect != 0 && f.changing > 0 {
		f.changing--
		d.frozen.thaw(c.Asker)
	}
	if pending {
		f.changing++
		d.highest = max(d.highest, int32(c.Args[0]))
	}
	var stat kernel.Stat
	if !d.isMapped(c.Args[0], &stat) {
		return
	}
	for i := range w.count {
		switch file := &w.files[i]; {
		case !file.matches(&stat):
		case !pending:
			file.modified = stat.Modified
		case c.Op == kernel.SysPwrite || c.Op == kernel.SysPwritev:
			d.freeze(x, file)
		}
	}
}

// isMapped reports whether a descriptor's file is watched, and if so fills in stat. For others it asks the kernel once.
func (d *driver) isMapped(fd uintptr, stat *kernel.Stat) bool {
	w, m := &d.writers, &d.files[fd].mapped
	if w.count == 0 || m.era == w.era && !m.is || kernel.Call3(kernel.SysFstat, fd, kernel.Addr(stat), 0) != 0 {
		return false
	}
	*m = mapped{era: w.era}
	for i := range w.count {
		m.is = m.is || w.files[i].matches(stat)
	}
	return m.is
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
func (w *writers) read() {
	type report struct {
		size, _ uint32
		_       uint64
		_, pid  int32
	}
	var buffer [512]uint64
	n := kernel.Read(w.group, kernel.BytesOf(&buffer))
	if n <= 0 {
		return
	}
	self := kernel.Call3(kernel.SysGetpid, 0, 0, 0)
	for at := int64(0); at < n; {
		r := kernel.At[report](kernel.Addr(&buffer) + uintptr(at))
		w.overwritten = w.overwritten || int64(r.pid) != self
		at += int64(r.size)
	}
}
