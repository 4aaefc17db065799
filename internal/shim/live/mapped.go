package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/filemap"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// This file answers the questions about mapped files; see package filemap.

// A fileChange is a call of this process that may change part of a mapped file.
type fileChange struct {
	asker        uintptr // 0 if there is none
	file         abi.FileID
	offset, size uintptr
}

// fileChanges are those that have not ended.
type fileChanges struct {
	next fileChange // it has been announced, and its asker's next call makes it
	jobs [abi.MaxJobs]fileChange
}

// views is nil until the first question about mappings.
func (d *fileLayer) views() *filemap.Table { return kernel.At[filemap.Table](d.mappedFiles) }

// prepareViews opens the pages of views that c names, since neither the driver nor the kernel may fault on them.
func (d *fileLayer) prepareViews(c *port.Call) {
	t := d.views()
	if t == nil {
		return
	}
	memory := port.Mapped(d.setup.Memory)
	for range filemap.MaxSteps {
		var question port.Call
		switch t.Prepare(c, &memory, &question) {
		case filemap.Forbidden:
			d.fallBackIfExposed()
			return
		case filemap.Wanted:
			d.answerMapping(&question)
		}
	}
	d.fallBackFor("a system call used more pages of a mapping than can be followed")
}

// fallBackIfExposed falls back if the views have been exposed by anything but a fallback.
func (d *fileLayer) fallBackIfExposed() {
	if t := d.views(); t != nil && t.Exposed && (!d.log.messages && !d.log.lost || d.checkpoints.copying) {
		d.fallBackFor("the accesses to a mapping could not be followed")
	}
}

func (d *fileLayer) fallBackFor(why string) {
	var cause kernel.Text
	cause.Add(why)
	d.clock.read()
	d.fallBack(&cause)
}

// exposeViews is called before anything that may use a view without the Table's knowledge.
func (d *fileLayer) exposeViews() {
	if t := d.views(); t != nil {
		t.Expose()
	}
}

// concealViews is called before a checkpoint is begun at the question c.
func (d *fileLayer) concealViews(c *port.Call) {
	if t := d.views(); t != nil && t.Exposed {
		t.Conceal()
		d.prepareViews(c)
	}
}

// syncViews comes just before a checkpoint, and reports whether that would describe the views.
func (d *fileLayer) syncViews() bool {
	t := d.views()
	if t == nil {
		return true
	}
	d.lookForWriters()
	t.Sync()
	return !t.Exposed && d.writers.doubted == 0
}

// answerMapping answers a question about mappings. No checkpoint is taken at one.
func (d *fileLayer) answerMapping(c *port.Call) {
	d.mappedFiles = port.TheControl().MappedFiles
	t, x := d.views(), exchange{call: c}
	if d.outgrown || d.checkpoints.never || d.checkpoints.unshared > 0 {
		t.Expose() // it may be new
	}
	x.shape.Describe(c, nil)
	x.record = c.Question(&x.shape)
	x.record.Kind = abi.Syscall
	switch r, file := &x.record, abi.FileID(c.Args[0]); c.Op {
	case abi.OpMapFile:
		r.Result = d.mapFile(t, &c.Args)
	case abi.OpPages:
		r.Result = d.readPages(&x)
	case abi.OpBeginChange:
		d.fileChanges.next = fileChange{c.Asker, file, c.Args[5], c.Args[1]}
		d.beginChange(file)
	case abi.OpEndChange:
		d.endChange(file)
	case abi.OpChangeView:
		r.Result = d.changeView(t, &c.Args)
	case abi.OpReadable:
		if !port.Populate(c.Args[0], c.Args[1], false) {
			r.Result = -kernel.EFAULT
		}
	}
	d.clock.read()
	if d.log.messages {
		d.skip(&x)
	} else {
		d.commit(&x.record, d.dataOf(&x, x.payload.bytes()))
	}
	c.Accept(&x.shape, &x.record, nil, nil)
	t.Apply(c, x.payload.bytes())
	if c.Op != abi.OpPages {
		d.clock.told = x.record.Mono
	}
	if c.Op == abi.OpChangeView {
		d.reviewWatches(t)
	}
	d.checkWriters()
	d.fallBackIfExposed()
}

// mapFile makes the real mapping.
func (d *fileLayer) mapFile(t *filemap.Table, a *[6]uintptr) int64 {
	size, fd := filemap.Pages(a[1]), a[4]
	at := t.Place(size)
	if at == 0 || d.writers.count == len(d.writers.files) {
		return -kernel.ENOMEM
	}
	if err := kernel.Call(kernel.SysMmap, at, size, a[2], a[3]|kernel.MapFixedNoReplace, fd, a[5]); err < 0 {
		return err
	}
	kernel.Call3(kernel.SysMadvise, at, size, kernel.MadvDontFork) // a checkpoint's child would keep the file's lock
	view := filemap.View{Prot: uint8(a[2]), Shared: a[3]&kernel.MapShared != 0}
	if !view.Shared && view.Prot&kernel.ProtWrite != 0 {
		keepMergeable(at)
	}
	if d.watchWriters(abi.FileID(a[0]), int64(fd), view.Stores()) {
		return 0
	}
	return abi.WriteBackFirst
}

// keepMergeable is given the first page of a private mapping that has just become writable, and has no stores yet. Linux ties an area to
// its private pages at its first store, and never merges two that were tied apart. So that happens before the Table splits this one.
func keepMergeable(page uintptr) {
	port.Populate(page, abi.PageSize, true)
	kernel.Call3(kernel.SysMadvise, page, abi.PageSize, kernel.MadvDontNeed)
}

// readPages answers OpPages from the view itself, which it leaves readable.
func (d *fileLayer) readPages(x *exchange) int64 {
	a := &x.call.Args
	start, size := a[2], a[1]
	switch {
	case !d.hasRoomForPages():
		d.fallBackFor("the process read a mapping faster than its pages could be stored")
	case !d.awaitChanges(abi.FileID(a[0]), a[5], size):
		d.fallBackFor("the process read a mapping during a slow write to that part of its file")
	case kernel.Call3(kernel.SysMprotect, start, size, kernel.ProtRead) != 0:
		d.fallBackFor("the process has too many mappings for one to be followed (vm.max_map_count)")
	case port.Populate(start, size, false):
		return x.bringPages(start, size)
	case port.Populate(start, abi.PageSize, false): // the file ends among the others
		kernel.Call3(kernel.SysMprotect, start+abi.PageSize, size-abi.PageSize, 0)
		return x.bringPages(start, abi.PageSize)
	default:
		d.fallBackFor("the process used a mapping past the end of its file, or a page that cannot be read")
	}
	return -kernel.EFAULT
}

// bringPages makes some pages, less any final zeros, the payload of x.
func (x *exchange) bringPages(start, size uintptr) int64 {
	x.payload = span{start, size}
	for x.payload.size > 0 && *kernel.At[uint64](start + x.payload.size - 8) == 0 {
		x.payload.size -= 8
	}
	return int64(size)
}

// hasRoomForPages keeps part of the ring for other events, so that a fast scan ends in a fallback and not in a hole.
func (d *fileLayer) hasRoomForPages() bool {
	l := &d.log
	reserve := min(l.usual()/4, 4<<20)
	return l.messages || l.lost || l.free() >= reserve || l.room(reserve)
}

// awaitChanges waits for the jobs that are changing part of a file, and reports whether they have ended.
// A page that is read before then could change without the Table's knowledge.
func (d *fileLayer) awaitChanges(file abi.FileID, offset, size uintptr) bool {
	const timeout, poll = 1_000_000, 20 // in µs
	d.clock.read()
	end := d.clock.mono + timeout
	for n := range int64(d.workers.count) {
		c := &d.fileChanges.jobs[n]
		if c.asker == 0 || c.file != file || offset >= c.offset+c.size || c.offset >= offset+size {
			continue
		}
		for ; kernel.Load(&workerAt(n).job.State) != kernel.JobDone; d.clock.read() {
			if d.clock.mono > end {
				return false
			}
			kernel.Sleep(poll)
		}
	}
	return true
}

// note is called after each system call.
func (all *fileChanges) note(x *exchange) {
	c, r := x.call, &x.record
	if c.Flags&abi.Collect != 0 && !c.Direct && uint64(c.Result) < abi.MaxJobs {
		all.jobs[c.Result].asker = 0
	}
	if all.next.asker != c.Asker {
		return
	}
	if r.Kind == abi.Pending && r.Result >= 0 {
		all.jobs[r.Result] = all.next
	}
	all.next.asker = 0
}

// changeView makes the call of an OpChangeView.
func (d *fileLayer) changeView(t *filemap.Table, a *[6]uintptr) int64 {
	const moveThere = filemap.MayMove | 2 // and MREMAP_FIXED
	for _, v := range t.Within(a[0], a[0]+a[1]) {
		d.writers.find(v.File).reviewed = false
	}
	if !t.Follows(a) {
		d.fallBackFor("the process changed a mapping of a file in a way that cannot be followed")
		return 0
	}
	if a[5] != kernel.SysMunmap {
		t.Reveal(a)
	}
	if a[5] == kernel.SysMremap && t.Target(a) != a[0] {
		if t.Target(a) == 0 {
			return -kernel.ENOMEM
		}
		return min(kernel.Call(a[5], a[0], a[1], a[2], moveThere, t.Target(a), 0), 0)
	}
	result := min(kernel.Call(a[5], a[0], a[1], a[2], a[3], 0, 0), 0)
	if result == 0 && a[5] == kernel.SysMprotect && a[2]&kernel.ProtWrite != 0 && a[1] > 0 && !t.Exposed { // no other thread may be storing
		for _, v := range t.Within(a[0], a[0]+a[1]) {
			if !v.Shared && !v.Copied {
				keepMergeable(max(v.Start, a[0]))
			}
		}
	}
	return result
}

const unfollowedMapping = "the process made a mapping that cannot be followed (mmap)"
