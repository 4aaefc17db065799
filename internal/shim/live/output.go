package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// isOutput reports whether x writes to stdout or stderr, by whatever descriptor.
func (d *driver) isOutput(x *exchange) bool {
	r := &x.record
	if r.Op != kernel.SysWrite && r.Op != kernel.SysWritev || uint32(r.FD) >= maxFiles {
		return false
	}
	if r.FD == 1 || r.FD == 2 {
		return true
	}
	f := &d.files[r.FD]
	if !f.compared && f.socket == 0 {
		f.compared, f.standard = true, standardFile(r.FD)
	}
	return f.standard != 0
}

// standardFile returns 1 or 2 if fd is open on the same file as that descriptor, as /dev/stdout is, and otherwise 0.
func standardFile(fd int32) uint8 {
	const character, null = 0o020000, 1<<8 | 3
	var own, standard kernel.Stat
	if kernel.Call3(kernel.SysFstat, uintptr(fd), kernel.Addr(&own), 0) < 0 || own.Mode&kernel.ModeFormat == character && own.Rdev == null {
		return 0
	}
	for n := uint8(1); n <= 2; n++ {
		if kernel.Call3(kernel.SysFstat, uintptr(n), kernel.Addr(&standard), 0) == 0 && standard.Dev == own.Dev && standard.Inode == own.Inode {
			return n
		}
	}
	return 0
}

// output writes to stdout or stderr. It records first where the write is sure to be whole, so that
// a process killed as the write returns has still recorded what it printed.
func (d *driver) output(x *exchange) {
	const atomic = 4096 // what a pipe that is ready takes without waiting
	r := &x.record
	f, size, manner := &d.files[r.FD], x.shape.Room, d.mannerOf(r.FD)
	toFile := manner == cached || manner == synchronous
	if toFile && x.leaveToAsker() {
		return
	}
	// This may be the file that an earlier write is waiting for, and then even locate would wait.
	if toFile && d.slowPrints > 0 && d.offload(x) {
		d.beginSlowPrint(r.Result)
		return
	}
	sure := size > 0 && (manner == cached ||
		size <= atomic && kernel.Poll(int64(r.FD), kernel.PollOut, 0) == kernel.PollOut)
	if sure {
		r.Kind, r.Result = abi.Output, int64(size)
		if f.standard == 0 {
			f.locate(uintptr(r.FD), &ring().Files[r.FD-1])
		}
		if toFile && d.printGuarded(x) {
			return
		}
		d.recordFirst(x)
		d.stage.LoadPayload(&x.shape)
		d.settle(x, d.stage.Run())
	} else if !d.mayWait(x) || !d.offload(x) {
		d.run(x)
	}
}

// printGuarded records a write to a file and makes it, while the standby watches. If the write blocks, its
// record is amended to Pending. It reports false, and does nothing, if the asker cannot wait for a job.
func (d *driver) printGuarded(x *exchange) bool {
	s, w, r := &d.standby, &d.workers, &x.record
	if !x.call.MayPark || !d.begun || x.seat != 0 || x.call.Aside || d.outgrown {
		return false
	}
	n, ok := w.load(x, d.poller.bell)
	if !ok || !s.start() {
		return false
	}
	job, writer := &workerAt(n).job, kernel.Call3(sysGettid, 0, 0, 0)
	d.recordFirst(x)
	if s.run(n) {
		d.settle(x, job.Result)
		return true
	}
	if !blocks(writer, job) {
		if s.awayJob == n {
			s.awayJob = -1
		}
		_, result := w.collect(n)
		d.settle(x, result)
		return true
	}

	d.beginSlowPrint(n)
	w.pend(x, n)
	r.Flags, r.Offset = r.Flags|abi.Late, 0
	d.replaceRecord(x, "a write of output was held up for long, and then had to wait for its file")
	made()
	return true
}

// blocks waits for a thread to end its job, and reports true if it is found asleep in it first. A thread that only lacks
// a core is awaited, since a death during a slow print can make a hole, and a busy machine must not cause those.
func blocks(thread int64, job *kernel.Job) bool {
	const between, enough = 200, 2 // µs from one look to the next, and looks in a row
	for asleep := 0; ; kernel.Sleep(between) {
		if asleep++; !sleeps(thread) {
			asleep = 0
		}
		if kernel.Load(&job.State) == kernel.JobDone {
			return false
		}
		if asleep == enough {
			return true
		}
	}
}

// sleeps reports whether one of the process's threads is known to be waiting in the kernel.
func sleeps(thread int64) bool {
	var path kernel.Text
	var stat [64]byte // its id, its name in brackets, its state, and then numbers
	path.Add("/proc/self/task/")
	path.AddDecimal(uint64(thread))
	path.Add("/stat")
	fd := path.Open(0, 0)
	n := kernel.Read(fd, stat[:])
	kernel.Close(fd)
	for i := n - 3; i >= 0; i-- {
		if stat[i] == ')' {
			return stat[i+2] == 'D' || stat[i+2] == 'S'
		}
	}
	return false
}

// beginSlowPrint notes that job n is writing output to a file, and has no Output record yet. See abi.Ring.Printing.
func (d *driver) beginSlowPrint(n int64) {
	d.workers.state[n].prints = true
	d.slowPrints++
	ring().Printing = d.slowPrints
}

// endSlowPrint records the result of such a job.
func (d *driver) endSlowPrint(x *exchange, n int64) {
	d.record(x)
	d.workers.state[n].prints = false
	d.slowPrints--
	ring().Printing = d.slowPrints
}

// A whence is the argument of lseek that tells where a file's next write will begin.
type whence uint8

const (
	unlocated whence = iota
	atOffset
	atEnd
)

// locate tells the agent where the next write to f will begin. If the process dies just then, only
// the file can say whether that write was made.
func (f *file) locate(fd uintptr, to *abi.OutputFile) {
	if f.manner != cached && f.manner != synchronous {
		to.Inode = 0
		return
	}
	fresh := f.whence == unlocated
	if fresh {
		var stat kernel.Stat
		var link kernel.Text
		link.Add("/proc/self/fd/")
		link.AddDecimal(uint64(fd))
		clear(to.Path[:])
		kernel.Call3(kernel.SysReadlink, link.C(), kernel.Addr(&to.Path), uintptr(len(to.Path)-1))
		kernel.Call3(kernel.SysFstat, fd, kernel.Addr(&stat), 0)
		to.Device, to.Inode, f.whence = stat.Dev, stat.Inode, atOffset
		if kernel.Call3(kernel.SysFcntl, fd, kernel.FGetFlags, 0)&kernel.OAppend != 0 {
			f.whence = atEnd
		}
	}
	if to.Latest = kernel.Call3(kernel.SysLseek, fd, 0, uintptr(f.whence)); fresh {
		to.First = to.Latest
	}
}
