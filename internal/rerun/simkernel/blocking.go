package simkernel

import (
	"bytes"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/kernel"
)

// duration is how long a call blocks, or 0 if it returns at once. Where the arguments decide
// that, they do so as in package port. Any other call does as most of its kind did in the recording.
func (p *process) duration(q *Question) int64 {
	var blocks bool
	switch q.Op {
	case kernel.SysOpen, kernel.SysOpenat:
		blocks = atForm(q).Args[2]&(unix.O_CREAT|unix.O_TRUNC) != 0
	case kernel.SysFcntl:
		blocks = q.Args[1] == unix.F_SETLKW || q.Args[1] == unix.F_OFD_SETLKW
	case kernel.SysPoll:
		blocks = int32(q.Args[2]) != 0
	case kernel.SysPpoll:
		blocks = q.Args[2] == 0 || !bytes.Equal(q.Input(1), words(0, 0))
	case kernel.SysEpollWait, kernel.SysEpollPwait:
		blocks = int32(q.Args[3]) != 0
	default:
		blocks = p.MostlyBlocked(q.Op)
	}
	if !blocks {
		return 0
	}
	return max(p.Duration(q.Op), p.slowness(q, p.last.Time))
}
