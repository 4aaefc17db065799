package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

func isOutput(x *exchange) bool {
	r := &x.record
	return (r.Op == kernel.SysWrite || r.Op == kernel.SysWritev) && (r.FD == 1 || r.FD == 2)
}

// output writes to stdout or stderr. It records first where the write is sure to be quick and
// whole, so that a process killed as the write returns has still recorded what it printed.
func (d *driver) output(x *exchange) {
	const atomic = 4096 // what a pipe that is ready takes without waiting
	r := &x.record
	f, size := &d.files[r.FD], x.shape.Room
	sure := size > 0 && (d.mannerOf(r.FD) == cached ||
		size <= atomic && kernel.Poll(int64(r.FD), kernel.PollOut, 0) == kernel.PollOut)
	if sure {
		r.Kind, r.Result = abi.Output, int64(size)
		f.locate(uintptr(r.FD), &ring().Files[r.FD-1])
		d.recordFirst(x)
		d.stage.LoadPayload(&x.shape)
		d.settle(x, d.stage.Run())
	} else if !d.mayWait(x) || !d.offload(x) {
		d.run(x)
	}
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
