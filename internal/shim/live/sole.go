package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A file's time does not show another process's store if this one stores to it too, nor on tmpfs or a network file
// system. Such a file is trusted only while no other process can have it mapped. A lease, which is given back at
// once, proves that nobody else has it open; inotify then reports each later open; and the driver knows which
// descriptors have been given away.
type soleUse struct {
	sole    bool  // the file is one of those
	shared  bool  // another process may have it open
	given   bool  // by a descriptor of this one's, which no lease would show
	visited bool  // another process has opened it
	retry   bool  // it has been closed since the last lease was refused
	watch   int64 // inotify's number for it, or an error
}

const (
	sysInotifyInit, sysInotifyAdd, sysInotifyRemove = 294, 254, 255

	onCloseWrite, onCloseRead, onOpen = 0x8, 0x10, 0x20
)

func (d *fileLayer) requireSoleUse(f *watchedFile) {
	w := &d.writers
	if w.opens <= 0 && kernel.Survives(sysInotifyInit, sysInotifyAdd, sysInotifyRemove) {
		w.opens = d.keep(kernel.Call3(sysInotifyInit, kernel.OCloexec|kernel.ONonblock, 0, 0))
	}
	link := w.link(f)
	f.sole, f.watch = true, -1
	w.sole++
	if w.opens > 0 {
		f.watch = kernel.Call3(sysInotifyAdd, uintptr(w.opens), link.C(), onOpen|onCloseRead|onCloseWrite)
	}
	switch {
	case f.watch < 0:
		w.noteShared(f, "inotify cannot watch the file of a mapping for other processes")
	case !f.leases():
		w.noteShared(f, "the file of a mapping may be open in another process")
	}
}

func (d *fileLayer) endSoleUse(f *watchedFile) {
	if !f.sole {
		return
	}
	d.writers.sole--
	if f.watch >= 0 {
		kernel.Call3(sysInotifyRemove, uintptr(d.writers.opens), uintptr(f.watch), 0)
	}
}

func (w *writers) noteShared(f *watchedFile, why string) {
	if !f.shared {
		f.shared = true
		w.doubt(f, why)
	}
}

func (f *watchedFile) readOnly() bool {
	const accessMode = 3
	return f.fd == byName || kernel.Call3(kernel.SysFcntl, uintptr(f.fd), kernel.FGetFlags, 0)&accessMode == 0
}

// leases reports whether the kernel proves that no other process has the file open for writing. If this process's
// descriptor can write, any other open file refuses the proof, even a reader's or its own.
func (f *watchedFile) leases() bool {
	const setSignal, setLease, getLease, readLease, writeLease, none, sigURG = 10, 1024, 1025, 0, 1, 2, 23
	fd, kind := uintptr(f.fd), uintptr(writeLease)
	if f.readOnly() {
		kind = readLease
	} else if f.given || *given().entry(f.id) {
		return false
	}
	if kernel.Call3(kernel.SysFcntl, fd, getLease, 0) != none {
		return false
	}
	// A lease changes who is signalled about the descriptor, and how.
	const getSignal, setOwner, getOwner = 11, 15, 16
	var owner [2]int32
	kernel.Call3(kernel.SysFcntl, fd, getOwner, kernel.Addr(&owner))
	signal := kernel.Call3(kernel.SysFcntl, fd, getSignal, 0)
	kernel.Call3(kernel.SysFcntl, fd, setSignal, sigURG) // for an open in the next microsecond; every Go program gets these
	granted := kernel.Call3(kernel.SysFcntl, fd, setLease, kind) == 0
	if granted {
		kernel.Call3(kernel.SysFcntl, fd, setLease, none)
	}
	kernel.Call3(kernel.SysFcntl, fd, setSignal, uintptr(signal))
	kernel.Call3(kernel.SysFcntl, fd, setOwner, kernel.Addr(&owner))
	return granted
}

// retryLeases is called before a checkpoint is begun. It ends the doubt of a file that the others have closed.
func (d *fileLayer) retryLeases() {
	w := &d.writers
	if w.doubted == 0 {
		return
	}
	d.readOpens(0)
	for i := range w.count {
		if f := &w.files[i]; f.shared && f.retry {
			f.retry = false
			f.shared = !f.leases()
		}
	}
	w.recount()
}

// noteOwnOpen is called after an open of this process, which inotify reports like any other.
func (d *fileLayer) noteOwnOpen(x *exchange) {
	fd := x.record.Result
	if x.record.Kind == abi.Pending || fd < 0 || fd >= maxFiles {
		return
	}
	d.files[fd].openedHere = true
	if d.writers.sole > 0 {
		var stat kernel.Stat
		d.readOpens(identify(fd, &stat))
	}
}

// readOpens takes inotify's reports. One open of a file is taken for this process's own.
func (d *fileLayer) readOpens(own abi.FileID) {
	type report struct {
		watch      int32
		mask, _, _ uint32
	}
	w := &d.writers
	for w.sole > 0 && w.opens > 0 {
		var reports [32]report
		n := kernel.Read(w.opens, kernel.BytesOf(&reports))
		if n <= 0 {
			return
		}
		for _, r := range reports[:n/16] {
			for i := range w.count {
				switch f := &w.files[i]; {
				case !f.sole || r.watch >= 0 && f.watch != int64(r.watch):
				case r.watch < 0: // the queue was full
					f.visited = true
					d.noteAccess(f, onCloseWrite)
				case r.mask&onOpen != 0 && (f.id == own || d.isOpening(f.id)):
					own = 0
				default:
					d.noteAccess(f, r.mask)
				}
			}
		}
	}
}

// isOpening reports whether a job of this process that has yet to be collected opens a file.
func (d *fileLayer) isOpening(id abi.FileID) bool {
	for n := range int64(d.workers.count) {
		if d.workers.state[n].busy && openedBy(&workerAt(n).job) == id {
			return true
		}
	}
	return false
}

// openedBy returns the file that a job opens, or 0. Inotify reports an open before the call returns,
// so a job that has no result yet is judged by its path.
func openedBy(job *kernel.Job) abi.FileID {
	folder, path := job.Args[0], job.Args[1]
	if job.Nr == kernel.SysOpen {
		folder, path = workingFolder, job.Args[0]
	} else if job.Nr != kernel.SysOpenat {
		return 0
	}
	var stat kernel.Stat
	if kernel.Load(&job.State) == kernel.JobDone {
		return identify(job.Result, &stat)
	}
	return identifyAt(folder, path, &stat)
}

func (d *fileLayer) noteAccess(f *watchedFile, mask uint32) {
	const why = "another process opened the file of a mapping"
	switch {
	case mask&onOpen != 0:
		if f.visited = true; !f.shared && (!f.readOnly() || !f.leases()) {
			d.writers.noteShared(f, why)
		}
	case mask&onCloseWrite != 0 && f.visited && f.readOnly(): // it was gone before the lease
		d.writers.noteShared(f, why)
	}
	f.retry = f.retry || mask&(onCloseRead|onCloseWrite) != 0
}

// A givenFiles is a Bloom filter, with one hash, of the files whose writable descriptors have gone to another process.
// It is in memory that a fork shares.
type givenFiles struct {
	count uint64
	has   [2039]bool
}

func given() *givenFiles { return kernel.At[givenFiles](sharedAt + abi.PageSize/2) }

func (g *givenFiles) entry(id abi.FileID) *bool { return &g.has[uint64(id)%uint64(len(g.has))] }

// noteGiven is called for a descriptor that another process is about to have.
func noteGiven(fd int64) {
	var stat kernel.Stat
	if id := identify(fd, &stat); id != 0 && kernel.Call3(kernel.SysFcntl, uintptr(fd), kernel.FGetFlags, 0)&kernel.OReadWrite != 0 {
		*given().entry(id) = true
		given().count++
	}
}

// noteInherited runs in a child that is about to exec. It has put its own descriptors at the lowest numbers.
func (d *fileLayer) noteInherited() {
	const getDescriptorFlags, low = 1, 64
	for fd := range int64(max(d.highest+1, low)) {
		if (fd < low || d.files[fd].openedHere) && kernel.Call3(kernel.SysFcntl, uintptr(fd), getDescriptorFlags, 0) == 0 {
			noteGiven(fd)
		}
	}
}

// reviewGiven doubts the files whose descriptors have been given away since it last looked.
func (d *fileLayer) reviewGiven() {
	w := &d.writers
	if w.sole == 0 || kernel.Load(&given().count) == w.given {
		return
	}
	w.given = kernel.Load(&given().count)
	for i := range w.count {
		if f := &w.files[i]; f.sole && *given().entry(f.id) {
			w.noteShared(f, "another process was given the file of a mapping")
		}
	}
}
