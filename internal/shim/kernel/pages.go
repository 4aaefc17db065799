package kernel

// A Tracker tells which pages of this process have been written since they were last marked clean.
// The kernel does the tracking, by a minor fault on a clean page's first write, and nobody is woken
// for it. It needs Linux 6.7, and no privilege.
type Tracker struct{ faults, pagemap int64 }

// Open reports whether the kernel offers tracking. It must come before any privilege is dropped.
func (t *Tracker) Open() bool {
	const handshake, version, asynchronous = 0xc018aa3f, 0xaa, 1 << 15
	if !Survives(SysUserfaultfd) {
		return false
	}
	api := [3]uint64{version, asynchronous}
	t.faults, t.pagemap = userfaultfd(), Open(0, "/proc/self/pagemap", 0)
	if t.pagemap < 0 || Call3(SysIoctl, uintptr(t.faults), handshake, Addr(&api)) != 0 {
		Close(t.faults)
		Close(t.pagemap)
		return false
	}
	return true
}

func userfaultfd() int64 {
	const userModeOnly = 1
	return Call3(SysUserfaultfd, OCloexec|userModeOnly, 0, 0)
}

// Descriptors are the two that t uses.
func (t *Tracker) Descriptors() (int64, int64) { return t.faults, t.pagemap }

// Renumber is told that the two have been moved.
func (t *Tracker) Renumber(faults, pagemap int64) { t.faults, t.pagemap = faults, pagemap }

// Track covers what is now mapped between two addresses. Memory that is mapped there afterwards
// can never be marked clean, until this is called again.
func (t *Tracker) Track(start, end uint64) {
	const register, writeProtect = 0xc020aa00, 2
	span := [4]uint64{start, end - start, writeProtect}
	Call3(SysIoctl, uintptr(t.faults), register, Addr(&span))
}

// A Sought says which pages a Scan finds.
type Sought uint8

// With neither Written nor Dense, a Scan finds every page that exists.
const (
	Written Sought = 1 << iota // only those that are not clean
	Dense                      // with Written: every page there is known to exist, which halves the cost
	Clean                      // mark those that are found clean
)

// A Found is a run of pages.
type Found struct{ Start, End, _ uint64 }

// A Scan finds pages in rising order, a step at a time. A step holds the lock on the address space
// for a few hundred µs at most, so that another thread's mmap need not wait long.
type Scan struct {
	Failed bool

	pagemap int64
	sought  Sought
	at, end uint64
	found   [256]Found // from 512 on, some kernels misreport where they stopped
}

// Begin starts s on the pages between two addresses.
func (s *Scan) Begin(t *Tracker, start, end uint64, sought Sought) {
	s.Failed, s.pagemap, s.sought, s.at, s.end = false, t.pagemap, sought, start, end
}

// More reports whether there is another step to take.
func (s *Scan) More() bool { return s.at < s.end && !s.Failed }

// Step returns the next runs, which may be none. They last until the step after.
func (s *Scan) Step() []Found {
	const scan, stride = 0xc0606610, 32 << 20
	const written, exists = 1 << 1, 1<<3 | 1<<4 // present, or swapped out
	var arg struct{ size, flags, start, end, stopped, found, room, _, _, all, any, told uint64 }
	arg.size, arg.start, arg.end = uint64(len(BytesOf(&arg))), s.at, min(s.at+stride, s.end)
	arg.found, arg.room = uint64(Addr(&s.found)), uint64(len(s.found))
	if s.sought&Written != 0 {
		arg.all, arg.told = written, written
	}
	if s.sought&Dense == 0 {
		arg.any = exists // or a page that was never touched would count as written
	}
	if s.sought&Clean != 0 {
		arg.flags = 1
	}
	n := Call3(SysIoctl, uintptr(s.pagemap), scan, Addr(&arg))
	s.Failed, s.at = n < 0 || arg.stopped <= s.at, arg.stopped
	return s.found[:max(n, 0)]
}
