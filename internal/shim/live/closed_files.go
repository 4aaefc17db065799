package live

import (
	"unsafe"

	"reprise.dev/reprise/internal/shim/kernel"
)

// A service may map a file and close it, and the driver must still see the file's time. A descriptor follows the file through
// a rename or an unlink, but counts against the service's limit. So the driver holds those only in the lower half of the table,
// and gives them up as the service comes to the upper half. It then goes by the file's name, and doubts one that has lost it.

// closedFiles is the part of writers for those.
type closedFiles struct {
	held  int   // how many descriptors the driver has for them
	below int64 // half the service's limit
	names [maxWatched]kernel.Text
}

// byName is the fd of a watchedFile that has none.
const byName = -1

func (w *writers) nameOf(f *watchedFile) *kernel.Text {
	return &w.closed.names[(kernel.Addr(f)-kernel.Addr(&w.files))/unsafe.Sizeof(*f)]
}

// link is a path that leads to f's file, or is empty if its name no longer does.
func (w *writers) link(f *watchedFile) (t kernel.Text) {
	var stat kernel.Stat
	if f.fd != byName {
		t.Add("/proc/thread-self/fd/")
		t.AddDecimal(uint64(f.fd))
	} else if w.stat(f, &stat) {
		t = *w.nameOf(f)
	}
	return t
}

// name is what f's file is called, or was when the driver gave up its descriptor.
func (w *writers) name(f *watchedFile) (t kernel.Text) {
	const sysReadlinkat = 267
	if f.fd == byName {
		return *w.nameOf(f)
	}
	var name [256]byte
	link := w.link(f)
	t.AddBytes(name[:max(0, kernel.Call(sysReadlinkat, 0, link.C(), kernel.Addr(&name), uintptr(len(name)), 0, 0))])
	return t
}

// stat describes f's file, and reports false if that cannot be found.
func (w *writers) stat(f *watchedFile, stat *kernel.Stat) bool {
	if f.fd == byName {
		return identifyAt(workingFolder, w.nameOf(f).C(), stat) == f.id
	}
	return identify(f.fd, stat) == f.id
}

// keepWatching is called before the service closes a descriptor. Closing one that is only a path releases no lock.
func (d *fileLayer) keepWatching(fd int32) {
	w := &d.writers
	for i := range w.count {
		f := &w.files[i]
		if f.fd != int64(fd) {
			continue
		}
		w.closed.readLimit()
		link := w.link(f)
		if path := d.keep(link.Open(0, kernel.OPath)); 0 < path && path < w.closed.below {
			f.fd = path
			w.closed.held++
		} else {
			d.drop(path)
			*w.nameOf(f), f.fd = w.name(f), byName
		}
	}
}

func (c *closedFiles) readLimit() {
	c.below = int64(min(kernel.Limit(kernel.LimitFiles), maxFiles) / 2)
}

// dropPath undoes keepWatching.
func (d *fileLayer) dropPath(f *watchedFile) {
	if d.owns(uintptr(f.fd)) {
		d.drop(f.fd)
		d.writers.closed.held--
	}
}

// releasePaths gives up at most some of those descriptors.
func (d *fileLayer) releasePaths(most int) {
	w := &d.writers
	for i := w.count - 1; i >= 0 && most > 0 && w.closed.held > 0; i-- {
		if f := &w.files[i]; d.owns(uintptr(f.fd)) {
			*w.nameOf(f) = w.name(f)
			d.dropPath(f)
			f.fd = byName
			most--
		}
	}
}

// makeRoomFor is told of each descriptor that the service uses. The kernel gives out the lowest free number.
func (d *fileLayer) makeRoomFor(fd int64) {
	const atATime = 4
	if c := &d.writers.closed; c.held > 0 && fd >= c.below && !d.forked {
		d.releasePaths(atATime)
	}
}

// noteLimit is called after the service has used setrlimit or prlimit.
func (d *fileLayer) noteLimit() {
	c := &d.writers.closed
	before := c.below
	if c.readLimit(); c.below < before {
		d.releasePaths(c.held)
	}
}
