package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// The service always has the real mapping of a file. The runtime keeps a copy for checkpoints and replays, at
// abi.ViewOffset below that view; see reprise_mirrors.go there.

// mirror answers OpMirror. A replay takes it to succeed, so a failure falls back.
func (d *driver) mirror(a *[6]uintptr) int64 {
	start, size, flags, fd := a[0], a[1], a[3]|kernel.MapFixedNoReplace, a[4]
	if err := kernel.Call(kernel.SysMmap, start+abi.ViewOffset, size, kernel.ProtRead, flags, fd, a[5]); err < 0 {
		d.fallBackForMapping()
		return err
	}
	kernel.Call3(kernel.SysMadvise, start+abi.ViewOffset, size, kernel.MadvDontFork) // a checkpoint's child would keep the file's lock
	d.watchWriters(start, size, fd, a[5])
	return 0
}

func (d *driver) dropMirror(start, size uintptr) {
	d.frozen.thawAll()
	kernel.Call3(kernel.SysMunmap, start+abi.ViewOffset, size, 0)
	d.writers.unwatch(start, start+size)
}

func (d *driver) leaveMirror(start, size uintptr) {
	d.frozen.thawAll()
	d.fallBackForMapping()
	d.writers.unwatch(start, start+size)
}

func (d *driver) fallBackForMapping() {
	var cause kernel.Text
	cause.Add(unfollowedMapping)
	d.clock.read()
	d.fallBack(&cause)
}

const unfollowedMapping = "the process made a mapping that cannot be followed (mmap)"

// A replay shows a write in the view when its call returns. Live, a call that has become a job shows sooner, and
// bbolt reads the page that says which transaction is the latest while that is being written. So until such a call
// is collected, its pages of the view are those of the copy. No write is promised to show before it returns.
type frozenPages [16]struct {
	asker uintptr // 0 if this entry is free
	start uintptr // in the copy
	size  uintptr
}

// freeze is told of a pwrite that has become a job. Go has not run since the call began.
func (d *driver) freeze(x *exchange, f *watchedFile) {
	const most = 64 << 10 // a reader cannot make sense of a larger write that is under way
	offset, size := x.call.Args[3], x.shape.Room
	first, last := max(offset, f.offset), min(offset+size, f.offset+f.end-f.start)
	if first >= last || size > most || d.outgrown {
		return
	}
	start := (f.start + first - f.offset) &^ (abi.PageSize - 1)
	end := (f.start + last - f.offset + abi.PageSize - 1) &^ (abi.PageSize - 1)
	free := -1
	for i, p := range &d.frozen {
		if p.asker == 0 {
			free = i
		} else if p.start < end && start < p.start+p.size {
			return
		}
	}
	if free < 0 || !movePages(start+abi.ViewOffset, start+stashOffset, end-start) {
		return
	}
	p := &d.frozen[free]
	p.asker, p.start, p.size = x.call.Asker, start, end-start
	if !port.MapView(p.start, p.size) || !port.UpdateView(p.start, p.size) {
		d.frozen.thaw(p.asker)
	}
}

// stashOffset is how far above their copy the real pages wait meanwhile.
const stashOffset = stashAt - abi.MappingsBase

// thaw puts back the real pages that a goroutine's write has frozen.
func (all *frozenPages) thaw(asker uintptr) {
	for i := range all {
		if p := &all[i]; p.asker == asker && asker != 0 {
			movePages(p.start+stashOffset, p.start+abi.ViewOffset, p.size)
			p.asker = 0
		}
	}
}

func (all *frozenPages) thawAll() {
	for i := range all {
		all.thaw(all[i].asker)
	}
}

// update answers OpUpdateView, so that frozen pages show another write that has returned.
func (all *frozenPages) update(start, size uintptr) {
	for _, p := range all {
		if first, last := max(start, p.start), min(start+size, p.start+p.size); p.asker != 0 && first < last {
			port.UpdateView(first, last-first)
		}
	}
}

func movePages(from, to, size uintptr) bool {
	const moveThere = 3 // MREMAP_MAYMOVE and MREMAP_FIXED
	return kernel.Call(kernel.SysMremap, from, size, size, moveThere, to, 0) >= 0
}
