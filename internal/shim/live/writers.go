package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/filemap"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// writers watches for other processes that change a mapped file, at each poll and after each input, and if there
// are few such files, before each event. While a file
// is doubted, the process is at the messages level.
//
// Fanotify reports writes, and says whose they are. The file's time of modification also shows stores through a
// mapping, and is there where fanotify is forbidden. Where that time says nothing, see sole.go.
type writers struct {
	group    int64  // fanotify's descriptor; 0 until it is needed, and negative if it cannot be had
	opens    int64  // inotify's, likewise
	touching int    // how many calls that set a file's times have yet to be collected
	doubted  int    // how many files are
	sole     int    // how many must be open in this process alone
	given    uint64 // the count of givenFiles, when it was last looked at
	foreign  bool   // some view is not followed
	news     bool   // the process has yet to fall back, for cause
	cause    kernel.Text

	count, next int
	files       [maxWatched]watchedFile
	closed      closedFiles
}

const maxWatched = 1 << 14

// A watchedFile is one that has a view.
type watchedFile struct {
	id       abi.FileID
	fd       int64 // the service's; for when that is closed, see closed_files.go
	modified kernel.Timespec
	changing int  // how many calls of this process may be changing it
	written  bool // another process has changed it, so it is doubted until it is unmapped
	reviewed bool // no call has changed its views since reviewWatches
	soleUse
}

const (
	sysFanotifyInit, sysFanotifyMark = 300, 301

	markAdd, markRemove, onModify = 0x1, 0x2, 0x2
)

func (w *writers) find(id abi.FileID) *watchedFile {
	for i := range w.count {
		if w.files[i].id == id {
			return &w.files[i]
		}
	}
	return nil
}

// watchWriters is called for a new view. It reports false if another process may have stored to a page that has not been
// written back since. Linux sets no time for a further store to such a page.
func (d *fileLayer) watchWriters(id abi.FileID, fd int64, stores bool) (clean bool) {
	w := &d.writers
	f := w.find(id)
	if f != nil {
		if stores && !f.sole {
			d.dropPath(f)
			f.fd = fd
			d.requireSoleUse(f)
		}
		return true
	}
	if w.group == 0 {
		d.openWriters()
	}
	f = &w.files[w.count]
	w.count++
	*f = watchedFile{id: id, fd: fd, reviewed: true}
	f.given = fd >= maxFiles || !d.files[fd].openedHere
	w.mark(f, markAdd)
	w.changed(f)
	if stores || !timesShowStores(fd) {
		d.requireSoleUse(f)
		return true
	}
	return f.leases()
}

// timesShowStores reports whether a file's system sets its time when any process changes it, and only then.
func timesShowStores(fd int64) bool {
	var fs [15]int64
	kernel.Call3(kernel.SysFstatfs, uintptr(fd), kernel.Addr(&fs), 0)
	switch fs[0] {
	case 0xef53, 0x58465342, 0x9123683e, 0xf2f52010, 0x794c7630, 0x73717368, 0xe0f5e1e2: // ext4, XFS, Btrfs, F2FS, overlay, SquashFS and EROFS
		return true
	}
	return false
}

func (w *writers) mark(f *watchedFile, action uintptr) {
	if link := w.link(f); w.group > 0 {
		kernel.Call(sysFanotifyMark, uintptr(w.group), action, onModify, 0, link.C(), 0)
	}
}

// reviewWatches is called after a call has changed or removed views.
func (d *fileLayer) reviewWatches(t *filemap.Table) {
	w := &d.writers
	w.foreign = t.HasForeign()
	for i := w.count - 1; i >= 0; i-- {
		f := &w.files[i]
		if f.reviewed {
			continue
		}
		f.reviewed = true
		shown, stores := t.Uses(f.id)
		if stores && !f.sole {
			d.requireSoleUse(f)
		}
		if shown {
			continue
		}
		d.readWrites()
		w.mark(f, markRemove)
		d.endSoleUse(f)
		d.dropPath(f)
		w.count--
		if *f = w.files[w.count]; f.fd == byName {
			*w.nameOf(f) = w.closed.names[w.count]
		}
		w.recount()
	}
}

func (w *writers) recount() {
	w.doubted = 0
	for i := range w.count {
		if f := &w.files[i]; f.written || f.shared {
			w.doubted++
		}
	}
}

// doubt is told that f has just become written or shared.
func (w *writers) doubt(f *watchedFile, why string) {
	w.news, w.cause = true, kernel.Text{}
	w.cause.Add(why)
	if name := w.name(f); len(name.Bytes()) > 0 {
		w.cause.Add(": ")
		w.cause.AddBytes(name.Bytes())
	}
	w.recount()
}

func (w *writers) noteWritten(f *watchedFile) {
	if !f.written {
		f.written = true
		w.doubt(f, "another process may have changed the file of a mapping")
	}
}

// checkWriters is called between an answer and the process's next instruction.
func (d *fileLayer) checkWriters() {
	if w := &d.writers; w.news {
		w.news = false
		d.fallBackAgain(&w.cause)
	}
}

// lookForWriters is part of each poll. With many files, it looks at the times of a few in turn.
func (d *fileLayer) lookForWriters() {
	const most = 16
	w := &d.writers
	for range min(w.count, most) {
		w.next = (w.next + 1) % w.count
		w.check(&w.files[w.next])
	}
	d.reviewGiven()
	d.readOpens(0)
}

// lookBeforeEvent comes before each question is recorded, since the process may have read a change since the last. Linux sets a
// file's time, and reports its opening, before any of its pages changes. With more files, that would take too long.
func (d *fileLayer) lookBeforeEvent() {
	const few = 4
	if count := d.writers.count; count > 0 && count <= few && !d.log.messages && !d.log.lost {
		d.lookForWriters()
		d.checkWriters()
	}
}

// check notes a change of a file's time, unless this process may be making it.
func (w *writers) check(f *watchedFile) {
	if !f.sole && !f.written && w.changed(f) && f.changing == 0 && w.touching == 0 {
		w.noteWritten(f)
	}
}

// changed reports whether the file may have been modified since it was last asked.
func (w *writers) changed(f *watchedFile) bool {
	var stat kernel.Stat
	before := f.modified
	found := w.stat(f, &stat)
	f.modified = stat.Modified
	return !found || f.modified != before
}

// identify describes a descriptor's file, and returns its id, or 0 if it is not a regular file.
func identify(fd int64, stat *kernel.Stat) abi.FileID {
	if kernel.Call3(kernel.SysFstat, uintptr(fd), kernel.Addr(stat), 0) != 0 || stat.Mode&kernel.ModeFormat != kernel.ModeRegular {
		return 0
	}
	return abi.FileIDOf(stat.Dev, stat.Inode)
}

const workingFolder = ^uintptr(99) // AT_FDCWD

// identifyAt is identify for a path, and for a file of any kind.
func identifyAt(folder, path uintptr, stat *kernel.Stat) abi.FileID {
	if kernel.Call(kernel.SysFstatat, folder, path, kernel.Addr(stat), 0, 0, 0) != 0 {
		return 0
	}
	return abi.FileIDOf(stat.Dev, stat.Inode)
}

// beginChange looks at the file's time, so that a write of this process hides no earlier one.
func (d *fileLayer) beginChange(id abi.FileID) {
	if f := d.writers.find(id); f != nil {
		d.writers.check(f)
		f.changing++
	}
}

// endChange accepts the time that this process has given a file.
func (d *fileLayer) endChange(id abi.FileID) {
	if f := d.writers.find(id); f != nil {
		d.writers.changed(f)
		f.changing = max(f.changing-1, 0)
	}
}

// beforeCall and afterCall surround each system call.
func (d *fileLayer) beforeCall(c *port.Call) {
	if port.Opens(c) && c.Flags&abi.Collect == 0 {
		d.readOpens(0)
	}
}

func (d *fileLayer) afterCall(x *exchange) {
	w, c, r := &d.writers, x.call, &x.record
	pending := r.Kind == abi.Pending
	d.fileChanges.note(x)
	setsTimes := c.Op == 132 || c.Op == 235 || c.Op == 261 || c.Op == 280 // utime and its kin
	switch {
	case !setsTimes && !port.TruncatesByName(c):
	case pending:
		w.touching++
	case c.Flags&abi.Collect != 0:
		w.touching = max(w.touching-1, 0)
	}
	switch {
	case port.Opens(c):
		d.noteOwnOpen(x)
	case w.count == 0 || pending || r.Result < 0 || d.forked:
	case w.closed.held > 0 && (c.Op == kernel.SysSetrlimit || c.Op == kernel.SysPrlimit64):
		d.noteLimit()
	case setsTimes:
		for i := range w.count {
			w.changed(&w.files[i])
		}
	case x.shape.Traits&port.Takes != 0 || x.pieces.size > 0: // it may tell of a change that no poll has seen
		d.lookForWriters()
	}
}

func (d *fileLayer) openWriters() {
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

// readWrites takes fanotify's reports. That of a full queue has no process, and so counts as another's.
func (d *fileLayer) readWrites() {
	type report struct {
		size, _ uint32
		_       uint64
		_, pid  int32
	}
	var buffer [512]uint64
	w := &d.writers
	n := kernel.Read(w.group, kernel.BytesOf(&buffer))
	self, foreign := kernel.Call3(kernel.SysGetpid, 0, 0, 0), false
	for at := int64(0); at < n; {
		r := kernel.At[report](kernel.Addr(&buffer) + uintptr(at))
		foreign = foreign || int64(r.pid) != self
		at += int64(r.size)
	}
	if !foreign {
		return
	}
	// Only a file's time says which was written. If none does, it may have been any.
	for i := range w.count {
		w.check(&w.files[i])
	}
	if w.doubted > 0 {
		return
	}
	for i := range w.count {
		w.noteWritten(&w.files[i])
	}
}
