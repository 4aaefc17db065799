package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// isOutput reports whether x writes to stdout or stderr, by whatever descriptor.
func (d *fileLayer) isOutput(x *exchange) bool {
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

// output writes to stdout or stderr. It records first, so that
// a process killed as the write returns has still recorded what it printed.
func (d *fileLayer) output(x *exchange) {
	r := &x.record
	f, size, manner := &d.files[r.FD], x.shape.Room, d.mannerOf(r.FD)
	toFile := manner == cached || manner == synchronous
	if d.outgrown && d.isBeingPrintedTo(d.streamOf(r.FD)) {
		d.skip(x)
		r.Kind, r.Result = abi.Pending, port.AskAgain
		return
	}
	if toFile && d.queuePrint(x) {
		return
	}
	if size == 0 {
		d.run(x)
		return
	}
	ready := !toFile && isWritable(r.FD)
	terminal := ready && isTerminal(r.FD)
	whole := toFile || ready && !terminal && size <= pipeAtomic
	r.Kind, r.Result = abi.Output, int64(size)
	if (whole || terminal) && d.recordDirectWrite(x) != nil {
		d.directWrites.printing[d.streamOf(r.FD)] = uint64(x.call.Asker)
		x.leaveToAsker()
		return
	}
	if f.standard == 0 {
		f.locate(uintptr(r.FD), &ring().Files[r.FD-1])
	}
	if !toFile && d.mayWait(x) && d.printToPipe(x) { // even if it is ready, another writer may fill it first
		return
	}
	if !toFile || !d.printGuarded(x) {
		d.recordAndRun(x)
	}
}

func isWritable(fd int32) bool { return kernel.Poll(int64(fd), kernel.PollOut, 0) == kernel.PollOut }

// isBeingPrintedTo reports whether a thread is making a write to the file of stdout, which is 0, or of stderr.
func (d *fileLayer) isBeingPrintedTo(stream uint8) bool {
	printing := &d.directWrites.printing
	return printing[stream] != 0 || printing[1-stream] != 0 && standardFile(2) == 1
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
