package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// For each mapping that the runtime replaces with a copy, the driver makes the real one too, outside
// Go's memory. Nothing reads it there. It keeps the file open as the service's own would, and can take
// the copy's place after the service has closed its descriptor.

func aside(start uintptr) uintptr { return asideAt + start - abi.MappingsBase }

// mirror answers OpMirror. A replay takes it to succeed, so a failure begins a hole.
func (d *driver) mirror(a *[6]uintptr) int64 {
	start, size, flags, fd := a[0], a[1], a[3]|kernel.MapFixedNoReplace, a[4]
	if err := kernel.Call(kernel.SysMmap, aside(start), size, kernel.ProtRead, flags, fd, a[5]); err < 0 {
		d.loseMapping()
		return err
	}
	kernel.Call3(kernel.SysMadvise, aside(start), size, kernel.MadvDontFork) // a checkpoint's child would keep the file's lock
	if !d.watchWriters(start, size, fd, flags&kernel.MapShared != 0) {
		d.dropMirror(start, size)
		d.loseMapping()
		return -kernel.EAGAIN
	}
	return 0
}

func (d *driver) dropMirror(start, size uintptr) {
	kernel.Call3(kernel.SysMunmap, aside(start), size, 0)
	d.writers.unwatch(start, start+size)
}

func (d *driver) replaceMirror(start, size uintptr) int64 {
	const moveThere = 3 // MREMAP_MAYMOVE and MREMAP_FIXED
	d.loseMapping()
	d.abandonCopier()
	d.writers.unwatch(start, start+size)
	return kernel.Call(kernel.SysMremap, aside(start), size, size, moveThere, start, 0)
}

func (d *driver) loseMapping() {
	var cause kernel.Text
	cause.Add(unfollowedMapping)
	d.clock.read()
	d.lose(&cause)
}

const unfollowedMapping = "the process made a mapping that cannot be followed (mmap)"
