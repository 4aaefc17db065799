package simkernel

import (
	"cmp"
	"fmt"
	"maps"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A page of a mapped file is what the rerun has written, over what the page held when the process left its log. That is
// known if the process had the page then, or if the live run touched it later and before changing it. A rerun that needs
// any other page ends, since a load from memory has no way to fail.

// A mappedFile is what the model knows of a file through its mappings.
type mappedFile struct {
	viewed bool               // it has been mapped
	origin *process           // the first life that had it mapped after leaving its log
	pages  map[int64]basePage // by offset; they lie under the file's written bytes
}

// A basePage is a page's contents as last seen in a process's memory, before the rerun's later writes.
type basePage struct {
	bytes []byte // nil if the process may have stored to it unseen, so that only the recording can tell
	valid int64  // how many of its bytes survive later truncations of the file
}

func (f *file) setPage(offset int64, bytes []byte) {
	if f.pages == nil {
		f.pages = map[int64]basePage{}
	}
	f.pages[offset] = basePage{bytes, abi.PageSize}
	f.written.Forget(offset, abi.PageSize)
}

func (f *file) truncatePages(size int64) {
	maps.DeleteFunc(f.pages, func(offset int64, _ basePage) bool { return offset >= size })
	if page, ok := f.pages[size&^(abi.PageSize-1)]; ok {
		page.valid = min(page.valid, size%abi.PageSize)
		f.pages[size&^(abi.PageSize-1)] = page
	}
}

// viewedFile returns the file that the process's mappings know by an id.
func (p *process) viewedFile(id abi.FileID) *file {
	f := cmp.Or(p.disk.viewed[id], p.disk.withID(id))
	if f == nil {
		f = &file{name: unnamed, size: -1, under: never, id: id}
		p.disk.held[id] = f
	}
	f.viewed, p.disk.viewed[id] = true, f
	return f
}

// followMapping applies an event about mapped files, whether it came from the log or from the model.
func (p *process) followMapping(r *abi.Record, q *Question) {
	switch {
	case r.Op == abi.OpMapFile:
		if h, ok := p.descriptors[int32(q.Args[4])].(*handle); ok {
			h.viewed, p.disk.viewed[abi.FileID(r.Sent)] = true, h.file
		}
	case r.Op == abi.OpPages && r.Flags&abi.StoredPages != 0 && !p.leftLog:
		f := p.viewedFile(abi.FileID(r.Sent))
		for at := int64(0); at < r.Result; at += abi.PageSize {
			f.setPage(int64(r.Offset)+at, nil)
		}
	}
}

// loadMappedPages takes the pages that the process has at its first question after leaving its log.
func (p *process) loadMappedPages() error {
	if p.disk.mappedPagesLoaded {
		return nil
	}
	p.disk.mappedPagesLoaded = true
	m, err := p.actor.Mapped()
	if err != nil {
		return err
	}
	for _, v := range m.Views {
		f := p.viewedFile(v.File)
		p.adopt(f)
		if v.Stores() { // the live run may have, whether or not the rerun does
			f.overwritten = true
			p.change(f)
		}
	}
	return p.takePages(m, func(tracee.MappedPage) bool { return true })
}

// adopt makes f stand for every name and descriptor of a mapped file, so that the mapping shows each write.
func (p *process) adopt(f *file) {
	same := func(other *file) bool {
		return other != f && f.id != 0 && other.id == f.id && !other.gone && !other.altered
	}
	stale := false
	for _, d := range p.descriptors {
		if h, ok := d.(*handle); ok && same(h.file) {
			stale = stale || h.touched
			h.file = f
		}
	}
	for name, other := range p.disk.files {
		if same(other) {
			stale = stale || other.touched
			p.disk.files[name] = f
		}
	}
	if stale && !f.altered {
		f.forget()
	}
	if f.origin == nil && !f.lost {
		f.origin = p
	}
}

func (p *process) takePages(m tracee.Mapped, wanted func(tracee.MappedPage) bool) error {
	for _, page := range m.Pages {
		if page.View.Copied || !wanted(page) {
			continue
		}
		bytes := make([]byte, abi.PageSize)
		if _, err := p.actor.ReadAt(bytes, int64(page.Address)); err != nil {
			return err
		}
		f := p.viewedFile(page.View.File)
		f.setPage(page.Offset(), bytes)
		if page.Stored {
			f.overwritten = true
			p.change(f)
		}
	}
	return nil
}

// takeStores copies from the process the dirty mapped pages that q would read, unmap or evict. If q is nil, it copies all dirty pages.
func (p *process) takeStores(q *Question) error {
	if !p.leftLog || len(p.disk.viewed) == 0 {
		return nil
	}
	f, start, size := p.partNamedBy(q)
	if f == nil && q != nil && q.Op != abi.OpChangeView {
		return nil
	}
	m, err := p.actor.Mapped()
	if err != nil {
		return err
	}
	return p.takePages(m, func(page tracee.MappedPage) bool {
		switch {
		case !page.Stored:
			return false
		case q == nil || q.Op == abi.OpPages && m.Evicts(page.Number):
			return true
		case q.Op == abi.OpChangeView:
			return uint64(page.Address)+abi.PageSize > q.Args[0] && uint64(page.Address) < q.Args[0]+q.Args[1]
		}
		return page.Offset()+abi.PageSize > start && page.Offset()-start < size && p.viewedFile(page.View.File) == f
	})
}

// partNamedBy returns the part of a mapped file that q reads or is about to change. The file is nil if there is none.
func (p *process) partNamedBy(q *Question) (f *file, start, size int64) {
	if q == nil {
		return nil, 0, 0
	}
	if q.Op == abi.OpPages || q.Op == abi.OpBeginChange {
		return p.viewedFile(abi.FileID(q.Args[0])), int64(q.Args[5]), int64(q.Args[1])
	}
	if h, ok := p.descriptors[q.FD].(*handle); ok && h.viewed && baseline.IsRead(q.Op) {
		return h.file, h.position(q), q.Result
	}
	return nil, 0, 0
}

// page returns a page of a mapped file as it is in the rerun, or nil if that is not known.
func (p *process) page(f *file, offset int64) []byte {
	base, had := f.pages[offset]
	if !had {
		base.valid = min(max(f.under-offset, 0), abi.PageSize)
	}
	known := base.valid == 0 || base.bytes != nil
	if !known {
		base.bytes, known = p.recordedPage(f, offset)
	}
	page := make([]byte, abi.PageSize)
	copy(page[:base.valid], base.bytes)
	for at := int64(0); at < abi.PageSize; {
		written, gap := f.written.Read(offset+at, abi.PageSize-at)
		if written == nil && !known && at < base.valid {
			return nil
		}
		at += max(int64(copy(page[at:], written)), gap)
	}
	return page
}

// recordedPage returns a page as it was where the rerun's file and the live one parted.
func (p *process) recordedPage(f *file, offset int64) (bytes []byte, found bool) {
	if f.lost && f.origin == nil {
		return nil, false
	}
	origin := cmp.Or(f.origin, p)
	from := origin.leftAt
	for _, life := range p.world.processes[origin.index:] {
		if life.Process.Name != p.Process.Name || life.Process.Host != p.Process.Host || life.Replaces != nil {
			continue
		}
		bytes, found, changed := life.PageAt(f.id, offset, from)
		if found || changed || !life.Ends {
			return bytes, found
		}
		from = 0
	}
	return nil, false
}

// readMapped returns as much as is known of part of a mapped file, from its start.
func (p *process) readMapped(f *file, start, size int64) (bytes []byte) {
	for at := start &^ (abi.PageSize - 1); at < start+size; at += abi.PageSize {
		page := p.page(f, at)
		if page == nil {
			break
		}
		bytes = append(bytes, page[max(start-at, 0):min(start+size-at, abi.PageSize)]...)
	}
	return bytes
}

// readable is how much of a part of a file lies before its end, as far as that is known.
func (f *file) readable(start, size int64) int64 {
	if f.size >= 0 {
		return min(size, f.size-start)
	} else if f.seen != nil {
		return min(size, max(*f.seen, f.least)-start)
	}
	return size
}

// unknownMapping returns the file about which q cannot be answered, and why; or nil.
func (p *process) unknownMapping(q *Question) (*file, string) {
	const unknown, unfollowed = "it reads a page that the recording does not hold", "it uses a mapping in a way that a rerun does not follow"
	h, _ := p.descriptors[q.FD].(*handle)
	switch f, start, size := p.partNamedBy(q); {
	case q.Op == abi.OpPages && (q.Flags&abi.PrivatePages != 0 || f.size >= 0 && start >= f.size):
		return f, unfollowed
	case q.Op == abi.OpPages && p.page(f, start) == nil:
		return f, unknown
	case f != nil && baseline.IsRead(q.Op):
		_, stored := f.pages[start&^(abi.PageSize-1)]
		if (stored || f.lost) && f.readable(start, size) > 0 && p.readMapped(f, start, 1) == nil {
			return f, unknown
		}
	case q.Op == abi.OpChangeView && (q.Args[4] != abi.Followed || q.Args[5] == kernel.SysMadvise && q.Args[2] == unix.MADV_REMOVE),
		q.Op == kernel.SysTruncate && len(p.disk.viewed) > 0:
		return &file{name: "a mapped file"}, unfollowed
	case h != nil && h.viewed && (q.Op == kernel.SysPwritev2 || q.Op == kernel.SysFallocate && q.Args[1]&^unix.FALLOC_FL_KEEP_SIZE != 0):
		return h.file, unfollowed
	case h != nil && baseline.IsWrite(q.Op) && h.id != 0 && !h.known() && p.disk.viewed[h.id] != nil && p.disk.viewed[h.id] != h.file:
		return h.file, unfollowed
	}
	return nil, ""
}

// endsAtMapping ends the rerun if q needs more of a mapped file than is known, and reports whether it does.
func (p *process) endsAtMapping(q *Question, now int64) bool {
	if len(p.disk.viewed) == 0 {
		return false
	}
	f, why := p.unknownMapping(q)
	if f != nil {
		p.cannotAnswer(f.name, "the rerun ends where "+why)
		p.endRun(now, fmt.Sprintf("%s has mapped %s, and %s", p.Process.Name, f.name, why))
	}
	return f != nil
}

// answerMapping fills in the answer to a question about mapped files.
func (p *process) answerMapping(q *Question, r *abi.Record) {
	r.Sent, r.Flags = q.Sent, q.Flags&(abi.StoredPages|abi.PrivatePages)
	switch q.Op {
	case abi.OpMapFile:
		if q.Args[1] == 0 || q.Args[5]%abi.PageSize != 0 {
			r.Result = failure(unix.EINVAL)
			return
		}
		p.followMapping(r, q)
		p.adopt(p.viewedFile(abi.FileID(q.Sent)))
	case abi.OpPages:
		f, start, size := p.partNamedBy(q)
		size = (max(f.readable(start, size), 1) + abi.PageSize - 1) &^ (abi.PageSize - 1)
		bytes := p.readMapped(f, start, size)
		r.Result = int64(len(bytes))
		for len(bytes) > 0 && bytes[len(bytes)-1] == 0 {
			bytes = bytes[:len(bytes)-1]
		}
		r.Data = pieces(bytes)
	}
}
