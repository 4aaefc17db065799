package filemap

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// MayMove is mremap's MREMAP_MAYMOVE.
const MayMove = 1

// Apply does to the Table what the answer to a question about mappings says. It follows Call.Accept.
// If the question has made or moved a view, it sets the call's Result to the view's address. More stands for abi.WriteBackFirst.
func (t *Table) Apply(c *port.Call, pages []byte) {
	a := &c.Args
	file, size, offset := abi.FileID(a[0]), a[1], a[5]
	switch {
	case c.Op == abi.OpChangeView:
		t.changeView(c)
	case c.Result < 0, c.Op == abi.OpReadable:
	case c.Op == abi.OpMapFile:
		v := View{Start: t.Place(Pages(size)), File: file, Offset: offset, Shared: a[3]&kernel.MapShared != 0}
		v.End = v.Start + Pages(size)
		v.setProt(a[2])
		t.add(v)
		c.Result, c.More = int64(v.Start), c.Result == abi.WriteBackFirst
	case c.Op == abi.OpPages:
		t.load(a[2], uintptr(c.Result), pages)
	default:
		t.dropPart(file, offset, size, nil)
		if a[2] != 0 {
			t.fill(file, offset, kernel.Bytes(a[2], size))
		}
	}
}

// Fits reports whether Apply can take a record as the answer to c.
func Fits(c *port.Call, r *abi.Record) bool {
	return c.Op != abi.OpPages || r.Offset == uint64(c.Args[5]) && r.Result > 0 && r.Result <= int64(c.Args[1]) && r.Result%pageSize == 0
}

func (v *View) setProt(prot uintptr) {
	v.Prot, v.Copied = uint8(prot), v.Copied || !v.Shared && prot&kernel.ProtWrite != 0
}

// Follows reports whether a replay can reproduce the call that an OpChangeView has the arguments of.
func (t *Table) Follows(a *[6]uintptr) bool {
	start, end := pageOf(a[0]), Pages(a[0]+a[1])
	if a[1] > abi.ViewsEnd || t.Place(0) == 0 {
		return false
	}
	switch a[5] {
	case kernel.SysMunmap:
		return end <= abi.ViewsEnd
	case kernel.SysMprotect:
		return t.covers(start, end) && a[2]&^readWrite == 0
	case kernel.SysMremap:
		return t.covers(start, end) && start < end && end <= t.ViewAt(start).End && a[3]&^MayMove == 0
	case kernel.SysMadvise:
		return t.covers(start, end) && (kernel.Discards(a[2]) || a[2] == kernel.MadvRemove || Populates(a) || a[2] == kernel.MadvDontFork)
	}
	return t.covers(start, end) && Populates(a)
}

// Populates reports whether the call of an OpChangeView has the kernel read pages in, for which they must be accessible.
func Populates(a *[6]uintptr) bool {
	return a[5] == kernel.SysMlock || a[5] == kernel.SysMadvise && (a[2] == kernel.MadvPopulateRead || a[2] == kernel.MadvPopulateWrite)
}

// Target is where the mremap of an OpChangeView that is followed leaves its view, or 0 if there is no room.
func (t *Table) Target(a *[6]uintptr) uintptr {
	if a[3]&MayMove == 0 || Pages(a[2]) <= Pages(a[1]) {
		return a[0]
	}
	return t.Place(Pages(a[2]))
}

// Reveal gives the range of an OpChangeView that is followed its real protection, so that the call finds it as in stock Go.
// Apply makes it inaccessible again.
func (t *Table) Reveal(a *[6]uintptr) {
	for at, end := pageOf(a[0]), Pages(a[0]+a[1]); at < end && !t.Exposed; {
		v := t.ViewAt(at)
		if v == nil {
			return
		}
		kernel.Call3(kernel.SysMprotect, at, min(end, v.End)-at, uintptr(v.Prot))
		at = v.End
	}
}

// changeView applies the answer to an OpChangeView. If the call is not followed, the views are exposed already.
func (t *Table) changeView(c *port.Call) {
	a := &c.Args
	start, end := pageOf(a[0]), Pages(a[0]+a[1])
	switch {
	case !t.Follows(a):
		foreign := t.Within(start, max(end, start+1))
		for i := range foreign {
			foreign[i].Foreign = true
		}
	case a[5] == kernel.SysMunmap:
		if c.Result == 0 {
			t.remove(start, end)
		}
	case c.Result == 0 && a[5] == kernel.SysMremap:
		target := t.Target(a)
		v := t.parts(start, end)[0]
		t.remove(start, end)
		v.Start, v.End = target, target+Pages(a[2])
		t.add(v)
		c.Result = int64(target)
	case start < end:
		if c.Result == 0 {
			t.changeParts(a, start, end)
		}
		t.release(start, end)
		t.close(start, end)
	}
}

func (t *Table) changeParts(a *[6]uintptr, start, end uintptr) {
	removes := a[5] == kernel.SysMadvise && a[2] == kernel.MadvRemove
	if a[5] != kernel.SysMprotect && !removes {
		return
	}
	parts := t.parts(start, end)
	for i := range parts {
		if v := &parts[i]; removes {
			t.dropPart(v.File, v.Offset, v.End-v.Start, nil)
		} else {
			v.setProt(a[2])
		}
	}
	t.join()
}
