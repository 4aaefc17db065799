// Package filemap makes a service's mappings of files replayable. Both drivers run it, beneath the Go runtime.
//
// Live, a view is the kernel's own mapping of the file; on a tape it is anonymous memory. In both, a page is inaccessible
// until the process touches it. The fault becomes the question abi.OpPages, whose answer has the page's bytes. The
// Table keeps a copy of each such page. It lies in Go's memory, so a checkpoint holds the touched pages and no others.
//
//	absent --touch--> readable --store--> writable
//	   ^                 |  ^---Sync----------|
//	   +-----------------+--------------------+   a call changes the file or the view, or the Table is full
//
// Every step follows from the process's own accesses and from recorded answers, so a replay takes the same steps.
// While the process is not being recorded exactly, the views are exposed: they have the protection that the service
// asked for, and the Table has no pages. See journal/file-mappings.md.
package filemap

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// The bounds of a Table.
const (
	// MaxPages bounds the copies at 64 MB. Each page can also split a mapping in three, and Linux allows 65,530 in all.
	MaxPages = 1 << 14
	// maxWritable bounds what a checkpoint must compare while the process stands still. One read must fit in it.
	maxWritable = 2 * port.MaxPayload / abi.PageSize
	// maxRun is the most pages that one fault opens.
	maxRun = 16
	// evicted is how many slots a full Table frees at a time.
	evicted  = 2 * maxRun
	maxViews = 1 << 16
)

const pageSize = abi.PageSize

// A Table is a process's views, and the pages of them that it has touched. It is page-aligned.
// Package tracee reads its fields as far as Counts from stored binaries, so those must keep their layout.
type Table struct {
	Copies [MaxPages + 1][pageSize]byte // by slot; slot 0 stands for none
	Slots  [MaxPages + 1]Slot
	Views  [maxViews]View // in rising order
	Counts

	Remaps  uintptr // as in port.Setup
	Exposed bool

	buckets  [MaxPages]uint32 // the first slot of each chain
	free     uint32
	writable [maxWritable]uintptr // every writable page, and perhaps some that have ceased to be
	listed   int
}

// Counts says how much of a Table is in use.
type Counts struct {
	ViewCount int
	PageCount int
	LastSlot  uint32 // no higher one is in use
	Hand      uint32 // the last that was evicted
}

// A View is one mapping of a file, or a part of one whose pages all have the same protection.
type View struct {
	Start, End uintptr
	File       abi.FileID
	Offset     uintptr // in the file, of Start
	Prot       uint8
	Shared     bool
	Copied     bool    // it is private and has been writable, so it may differ from the file
	Aliased    bool    // another view has shown some of the same pages
	Foreign    bool    // a call has changed it in a way that is not followed, so the views stay exposed
	Padding    [3]byte // an unnamed gap would be filled from a driver's stack
}

// TheTable is the process's Table, or nil if it has never mapped a file.
func TheTable() *Table { return kernel.At[Table](port.TheControl().MappedFiles) }

// InArea reports whether an address lies where only views go.
func InArea(address uintptr) bool { return abi.ViewsBase <= address && address < abi.ViewsEnd }

// All returns the views.
func (t *Table) All() []View { return t.Views[:t.ViewCount] }

// Uses reports whether a file has a view, and whether one of them Stores.
func (t *Table) Uses(file abi.FileID) (shown, stores bool) {
	for i := range t.All() {
		if v := &t.Views[i]; v.File == file {
			shown, stores = true, stores || v.Stores()
		}
	}
	return shown, stores
}

// Within returns the views that have a page in a range.
func (t *Table) Within(start, end uintptr) []View {
	first := t.after(start)
	last := first
	for last < t.ViewCount && t.Views[last].Start < end {
		last++
	}
	return t.Views[first:last]
}

// HasForeign reports whether some view is Foreign.
func (t *Table) HasForeign() bool {
	for i := range t.All() {
		if t.Views[i].Foreign {
			return true
		}
	}
	return false
}

// after is the index of the first view that ends after an address.
func (t *Table) after(address uintptr) int {
	low, high := 0, t.ViewCount
	for low < high {
		if middle := (low + high) / 2; t.Views[middle].End <= address {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// ViewAt returns the view that holds an address, or nil.
func (t *Table) ViewAt(address uintptr) *View {
	if i := t.after(address); i < t.ViewCount && t.Views[i].Start <= address {
		return &t.Views[i]
	}
	return nil
}

// covers reports whether every page of a range is in a view that is followed.
func (t *Table) covers(start, end uintptr) bool {
	for start < end {
		v := t.ViewAt(start)
		if v == nil || v.Foreign {
			return false
		}
		start = v.End
	}
	return true
}

// Place is where a new view of a size would go, or 0 if there is no room.
func (t *Table) Place(size uintptr) uintptr {
	const alignment, spare = 2 << 20, 8 // that of a huge page; and entries for the splits of one call
	at := uintptr(abi.ViewsBase)
	for i := range t.All() {
		if v := &t.Views[i]; v.Start < at+size {
			at = (v.End + alignment) &^ (alignment - 1)
		}
	}
	if at >= abi.ViewsEnd || size > abi.ViewsEnd-at || t.ViewCount+spare > maxViews {
		return 0
	}
	return at
}

// splitAt makes an address a boundary, and returns the index of the first view from there on.
func (t *Table) splitAt(address uintptr) int {
	i := t.after(address)
	if i == t.ViewCount || t.Views[i].Start >= address {
		return i
	}
	rest := t.Views[i]
	rest.Start, rest.Offset = address, rest.Offset+address-rest.Start
	t.Views[i].End = address
	t.insert(rest)
	return i + 1
}

// parts returns the views of a range, after splitting any that crosses one of its ends.
func (t *Table) parts(start, end uintptr) []View {
	first := t.splitAt(start)
	last := t.splitAt(end)
	return t.Views[first:last]
}

// join merges the neighbours that the kernel would merge.
func (t *Table) join() {
	last := 0
	for i := 1; i < t.ViewCount; i++ {
		a, b := &t.Views[last], &t.Views[i]
		if a.End == b.Start && a.File == b.File && a.Offset+a.End-a.Start == b.Offset && a.Prot == b.Prot && a.Shared == b.Shared && a.Foreign == b.Foreign {
			a.End, a.Copied, a.Aliased = b.End, a.Copied || b.Copied, a.Aliased || b.Aliased
			continue
		}
		last++
		t.Views[last] = *b
	}
	t.ViewCount = last + 1
}

func (t *Table) insert(v View) {
	i := t.after(v.Start)
	t.ViewCount++
	copy(t.Views[i+1:t.ViewCount], t.Views[i:])
	t.Views[i] = v
}

// add lists a view that the kernel has just made, or that a tape must make.
func (t *Table) add(v View) {
	for i := range t.All() {
		other := &t.Views[i]
		if start, end := other.Showing(v.File, v.Offset, v.End-v.Start); start < end {
			v.Aliased, other.Aliased = true, true
		}
	}
	t.insert(v)
	if onTape() {
		reserve(v.Start, v.End)
	} else if !t.Exposed {
		t.protect(v.Start, v.End, 0)
	}
}

// remove unlists a range that the kernel has just unmapped, or that a tape must unmap.
func (t *Table) remove(start, end uintptr) {
	t.release(start, end)
	first := t.splitAt(start)
	last := t.splitAt(end)
	t.ViewCount = first + copy(t.Views[first:], t.Views[last:t.ViewCount])
	if onTape() {
		kernel.Call3(kernel.SysMunmap, start, end-start, 0)
	}
}

// Showing returns the addresses at which v shows part of a file. If it shows none of it, start is not below end.
func (v *View) Showing(file abi.FileID, offset, size uintptr) (start, end uintptr) {
	first, last := max(offset, v.Offset), min(offset+size, v.Offset+v.End-v.Start)
	if v.File != file || first >= last {
		return 0, 0
	}
	return v.Start + first - v.Offset, v.Start + last - v.Offset
}

// Stores reports whether a store to v changes its file.
func (v *View) Stores() bool { return v.Shared && v.Prot&kernel.ProtWrite != 0 }

// Expose gives each view the protection that the service asked for. From then on the process cannot be replayed.
func (t *Table) Expose() {
	if t.Exposed {
		return
	}
	t.Exposed = true
	t.protectAll(kernel.ProtRead | kernel.ProtWrite)
	t.releaseAll()
}

// Conceal undoes Expose, so that a checkpoint may be taken. No other thread may be using the views.
func (t *Table) Conceal() {
	t.Exposed = false
	t.protectAll(0)
}

// protectAll splits no mapping, and so cannot fail.
func (t *Table) protectAll(allowed uint8) {
	for i := range t.All() {
		v := &t.Views[i]
		kernel.Call3(kernel.SysMprotect, v.Start, v.End-v.Start, uintptr(v.Prot&allowed))
	}
}

// protect changes the protection of some pages. If the kernel has no room to split the mapping, it exposes the views.
func (t *Table) protect(start, end, prot uintptr) {
	if t.Exposed || kernel.Call3(kernel.SysMprotect, start, end-start, prot) == 0 {
		return
	}
	if onTape() {
		kernel.Exit(abi.NoMemory)
	}
	t.Expose()
}

func onTape() bool { return port.TheControl().Driver == port.Tape }

// reserve makes a tape's stand-in for part of a view, with no pages.
func reserve(start, end uintptr) {
	const flags = kernel.MapPrivate | kernel.MapAnonymous | kernel.MapFixed | kernel.MapNoReserve
	if kernel.Call(kernel.SysMmap, start, end-start, 0, flags, ^uintptr(0), 0) < 0 {
		kernel.Exit(abi.NoMemory)
	}
}

// Restore makes the views of a Table that has come from an image.
func (t *Table) Restore() {
	for i := range t.All() {
		reserve(t.Views[i].Start, t.Views[i].End)
	}
	for n := uint32(1); n <= t.LastSlot; n++ {
		s := &t.Slots[n]
		if s.Address == 0 {
			continue
		}
		t.open(s.Address, s.Address+pageSize)
		if s.Writable {
			t.protect(s.Address, s.Address+pageSize, readWrite)
		}
	}
}

const readWrite = kernel.ProtRead | kernel.ProtWrite

func pageOf(address uintptr) uintptr { return address &^ (pageSize - 1) }

// Pages rounds a size up to whole pages.
func Pages(size uintptr) uintptr { return pageOf(size + pageSize - 1) }
