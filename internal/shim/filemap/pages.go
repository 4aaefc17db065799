package filemap

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// A Slot describes one page that is not absent.
type Slot struct {
	Address  uintptr // 0 if the slot is free
	next     uint32  // in its chain, or among the free slots
	Writable bool    // its copy may be out of date
	Stored   bool    // it has been writable
}

// link returns the word that names a page's slot. The word is 0 if the page is absent.
func (t *Table) link(page uintptr) *uint32 {
	const golden = 0x9e3779b97f4a7c15
	link := &t.buckets[(uint64(page/pageSize)*golden>>32)%MaxPages]
	for *link != 0 && t.Slots[*link].Address != page {
		link = &t.Slots[*link].next
	}
	return link
}

// slot returns a page's Slot, which is zero if the page is absent.
func (t *Table) slot(page uintptr) *Slot { return &t.Slots[*t.link(page)] }

// keep gives an absent page a slot, with the bytes given and zeros after them.
func (t *Table) keep(page uintptr, bytes []byte) {
	n := t.free
	if n != 0 {
		t.free = t.Slots[n].next
	} else {
		t.LastSlot++
		n = t.LastSlot
	}
	*t.link(page) = n
	s := &t.Slots[n]
	s.Address, s.next = page, 0
	t.PageCount++
	copy(t.Copies[n][:], bytes)
}

func (t *Table) releasePage(page uintptr) {
	link := t.link(page)
	n := *link
	if n == 0 {
		return
	}
	s := &t.Slots[n]
	*link = s.next
	s.Address, s.next, s.Writable, s.Stored = 0, t.free, false, false
	t.free = n
	t.PageCount--
	clear(t.Copies[n][:])
}

// release frees the slots of a range, and reports whether there were any.
func (t *Table) release(start, end uintptr) bool {
	before := t.PageCount
	if (end-start)/pageSize <= uintptr(t.LastSlot) {
		for page := start; page < end; page += pageSize {
			t.releasePage(page)
		}
	} else {
		for i := range t.Slots[:t.LastSlot+1] {
			if page := t.Slots[i].Address; start <= page && page < end {
				t.releasePage(page)
			}
		}
	}
	if t.PageCount == 0 && t.LastSlot > maxWritable {
		t.releaseAll()
	}
	return t.PageCount < before
}

// releaseAll frees every slot, and gives the copies' memory back.
func (t *Table) releaseAll() {
	if t.LastSlot == 0 {
		return
	}
	copies := t.Copies[:t.LastSlot+1]
	*kernel.At[uint64](t.Remaps)++
	if kernel.Call3(kernel.SysMadvise, kernel.Addr(&t.Copies), uintptr(len(copies))*pageSize, kernel.MadvDontNeed) != 0 {
		clear(copies) // the memory is locked
	}
	clear(t.Slots[:t.LastSlot+1])
	clear(t.buckets[:])
	t.PageCount, t.LastSlot, t.free, t.listed = 0, 0, 0, 0
}

// open makes readable some pages that have just been given slots.
func (t *Table) open(start, end uintptr) {
	if onTape() {
		t.protect(start, end, readWrite)
		for page := start; page < end; page += pageSize {
			copy(kernel.Bytes(page, pageSize), t.Copies[*t.link(page)][:])
		}
	}
	t.protect(start, end, kernel.ProtRead)
}

// close makes inaccessible some pages that have no slots.
func (t *Table) close(start, end uintptr) {
	if onTape() {
		reserve(start, end)
	} else {
		t.protect(start, end, 0)
	}
}

// drop makes the pages of a range absent.
func (t *Table) drop(start, end uintptr) {
	if t.release(start, end) {
		t.close(start, end)
	}
}

// dropPart makes part of a file absent from each view but one, which may be nil.
func (t *Table) dropPart(file abi.FileID, offset, size uintptr, spared *View) {
	for i := range t.All() {
		v := &t.Views[i]
		if start, end := v.Showing(file, offset, size); start < end && v != spared {
			t.drop(pageOf(start), Pages(end))
		}
	}
}

// A Step is what Touch has found.
type Step uint8

// The steps.
const (
	Forbidden Step = iota // the access would fault in stock Go too
	Granted               // it may be tried again
	Wanted                // the same, once the question has been answered
)

// Touch is called for an access that a page's protection has refused. If the page is absent, it fills in the question for it.
//
// A fault opens as many pages as lie open just before it, up to maxRun. So a scan takes few faults, and scattered
// accesses open no page that they do not touch.
func (t *Table) Touch(address uintptr, question *port.Call) Step {
	page, v := pageOf(address), t.ViewAt(address)
	if t.Exposed || v == nil || v.Prot == 0 {
		return Forbidden
	}
	s := t.slot(page)
	if s.Address == 0 {
		size := t.run(v, page, false) - page
		*question = port.Call{Op: abi.OpPages, Args: [6]uintptr{uintptr(v.File), size, page, 5: v.Offset + page - v.Start}}
		if v.Stores() {
			question.Flags = abi.StoredPages
		} else if v.Copied {
			question.Flags = abi.PrivatePages
		}
		return Wanted
	}
	if s.Writable || v.Prot&kernel.ProtWrite == 0 {
		return Forbidden
	}
	t.allowStores(v, page, t.run(v, page, true))
	return Granted
}

// run returns the end of the pages that a fault opens, for reading or for storing.
func (t *Table) run(v *View, page uintptr, stores bool) (end uintptr) {
	end = page + pageSize
	for n := uintptr(1); n <= maxRun && page+n*pageSize <= v.End; n++ {
		behind, ahead := t.slot(page-n*pageSize), t.slot(page+(n-1)*pageSize)
		if stores && (!behind.Writable || ahead.Address == 0 || ahead.Writable) || !stores && (behind.Address == 0 || ahead.Address != 0) {
			break
		}
		end = page + n*pageSize
	}
	return end
}

func (t *Table) allowStores(v *View, start, end uintptr) {
	if t.listed+maxRun > maxWritable {
		t.forbidStores()
	}
	if v.Aliased && v.Shared {
		t.dropPart(v.File, v.Offset+start-v.Start, end-start, v)
	}
	for page := start; page < end && !t.Exposed; page += pageSize {
		s := t.slot(page)
		s.Writable, s.Stored = true, true
		t.writable[t.listed] = page
		t.listed++
	}
	t.protect(start, end, readWrite)
}

// nextWritable returns a run of writable pages from a place in the list, and the place after it. The run may be empty.
func (t *Table) nextWritable(i int) (start, end uintptr, next int) {
	start, end = t.writable[i], t.writable[i]
	for next = i; next < t.listed && t.writable[next] == end && t.slot(end).Writable; next++ {
		end += pageSize
	}
	return start, end, max(next, i+1)
}

// Sync brings the copies of the writable pages up to date. It must come before an image is taken.
// If another process has cut the file short, it exposes the views instead.
func (t *Table) Sync() {
	for i := 0; i < t.listed; {
		start, end, next := t.nextWritable(i)
		if !onTape() && !port.Populate(start, end-start, false) {
			t.Expose()
			return
		}
		for page := start; page < end; page += pageSize {
			// A copy that is left alone stays clean for a checkpoint that is being copied ahead.
			if kept, now := t.Copies[*t.link(page)][:], kernel.Bytes(page, pageSize); string(kept) != string(now) {
				copy(kept, now)
			}
		}
		i = next
	}
}

// forbidStores makes every writable page readable.
func (t *Table) forbidStores() {
	t.Sync()
	for i := 0; i < t.listed; {
		start, end, next := t.nextWritable(i)
		for page := start; page < end; page += pageSize {
			t.slot(page).Writable = false
		}
		t.protect(start, end, kernel.ProtRead)
		i = next
	}
	t.listed = 0
}

// load applies the answer to an OpPages. Live, the bytes are in the view itself, so its pages must stay open meanwhile.
func (t *Table) load(start, size uintptr, bytes []byte) {
	if t.isFull() {
		t.evict()
	}
	if t.ViewAt(start).Aliased {
		t.forbidStores() // so the next store through another view drops these pages
	}
	if t.Exposed {
		return
	}
	for at := uintptr(0); at < size; at += pageSize {
		t.keep(start+at, bytes[min(at, uintptr(len(bytes))):])
	}
	t.open(start, start+size)
}

func (c *Counts) isFull() bool { return c.PageCount+maxRun > MaxPages }

// Evicts reports whether the answer to an OpPages would make the page in a slot absent.
func (c *Counts) Evicts(slot uint32) bool {
	return c.isFull() && c.Hand < slot && slot <= c.Hand+evicted
}

// evict drops the pages in the next few slots, which are roughly the oldest. It frees the lowest last, so that a run gets rising slots.
func (t *Table) evict() {
	for n := t.Hand + evicted; n > t.Hand; n-- {
		start := t.Slots[n].Address
		if start == 0 {
			continue
		}
		end := start + pageSize
		for ; n > t.Hand+1 && t.Slots[n-1].Address == start-pageSize; n-- {
			start -= pageSize
		}
		for page := end - pageSize; page >= start; page -= pageSize {
			t.releasePage(page)
		}
		t.close(start, end)
	}
	t.Hand = (t.Hand + evicted) % MaxPages
}

// fill takes the pages that the process has just written to a file, so that the log need not hold them when it reads them back.
func (t *Table) fill(file abi.FileID, offset uintptr, bytes []byte) {
	for i := range t.All() {
		v := &t.Views[i]
		start, end := v.Showing(file, offset, uintptr(len(bytes)))
		start, end = Pages(start), pageOf(end)
		if start >= end || v.Prot != kernel.ProtRead || v.Copied || t.Exposed || t.PageCount+int((end-start)/pageSize) > MaxPages/2 {
			continue
		}
		for page := start; page < end; page += pageSize {
			t.keep(page, bytes[v.Offset+page-v.Start-offset:])
		}
		t.open(start, end)
	}
}

// Prepare takes one step towards making the memory of a question accessible to a driver and the kernel.
// It returns Forbidden when no more can or need be done. It may fill in another question, as Touch does.
func (t *Table) Prepare(c *port.Call, memory *abi.Memory, question *port.Call) Step {
	switch {
	case t.ViewCount == 0 || t.Exposed:
		return Forbidden
	case c.Op == abi.OpSend || c.Op == abi.OpDeliver || c.Op == abi.OpBody:
		return t.admit(port.Buffer{Addr: kernel.Base(c.Body()), Size: uintptr(len(c.Body()))}, question)
	case c.Op == abi.OpReadable:
		return t.admit(port.Buffer{Addr: c.Args[0], Size: c.Args[1]}, question)
	case c.Op >= abi.OpClock:
		return Forbidden
	}
	var s port.Shape
	s.Describe(c, memory)
	return t.admit(s.Unusable, question)
}

// MaxSteps bounds the steps of Prepare for one question. One whose pages cannot all be open at once would never end.
const MaxSteps = 4 * maxWritable

func (t *Table) admit(b port.Buffer, question *port.Call) Step {
	for page := pageOf(b.Addr); InArea(page) && b.Size > 0 && page < b.Addr+b.Size; page += pageSize {
		if s := t.slot(page); s.Address == 0 || b.Out && !s.Writable {
			return t.Touch(page, question)
		}
	}
	return Forbidden
}
