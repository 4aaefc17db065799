package simkernel

import (
	"fmt"
	"io"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A source is where an answer comes from.
type source int

const (
	// modelled is any answer that nothing vouches for. It is a guess.
	modelled source = iota
	// fromRecording is the recorded answer to the same question, which no change can alter.
	fromRecording
	// fromRerun follows from what the rerun's processes have done, and from its clock. The recorded bytes of a file or of an outside peer
	// that it may hold are checked where they are looked up: see versions.go, replies.go and requests.go.
	fromRerun
)

// answer fills in r for a process that has left its log, and returns a Read's payload. Every answer but a fault's passes through it.
// It is listed as a guess unless its source is known, and the recording does not show the machine refusing such calls at that time.
func (p *process) answer(q *Question, r *abi.Record) []byte {
	d, guessed := p.descriptors[q.FD], p.guessed
	p.source = sourceOf(q, d)
	payload := p.compose(q, r)
	if p.source == modelled && p.guessed == guessed && r.Kind != abi.Pending {
		p.assume("the kernel", callName(q.Op)+" was taken to succeed, though its effect is not modelled")
	}
	if r.Result >= 0 {
		p.doubtTroubles(q, d, r.Time)
		p.doubtSlowDisk(q, r.Time)
	}
	return payload
}

// sourceOf lists the questions whose effects the model has in full. The descriptor is the question's, or nil.
func sourceOf(q *Question, d descriptor) source {
	h, isFile := d.(*handle)
	known := false
	switch q.Op {
	case kernel.SysMadvise, kernel.SysGetrandom, kernel.SysSocket, kernel.SysClose, kernel.SysGettimeofday, kernel.SysClockGettime, kernel.SysNanosleep,
		kernel.SysConnect, kernel.SysBind, kernel.SysListen, kernel.SysAccept4, kernel.SysShutdown, kernel.SysGetsockname, kernel.SysGetpeername,
		kernel.SysGetsockopt, kernel.SysSetsockopt, kernel.SysDup, kernel.SysFstat, kernel.SysGetdents64, kernel.SysFchmod, kernel.SysFchmodat, kernel.SysFchownat,
		kernel.SysFsync, kernel.SysFdatasync, kernel.SysSyncFileRange, kernel.SysFtruncate, kernel.SysFadvise64, kernel.SysReadahead, kernel.SysFlock:
		known = true
	case kernel.SysFcntl:
		known = isFile && isLock(q) || duplicates(q) || slices.Contains([]uint64{unix.F_GETFD, unix.F_SETFD, unix.F_GETFL, unix.F_SETFL}, q.Args[1])
	case kernel.SysLseek:
		known = q.Args[2] <= io.SeekEnd
	case kernel.SysFallocate:
		known = q.Args[1]&^unix.FALLOC_FL_KEEP_SIZE == 0
	case kernel.SysRenameat2:
		known = q.Args[4] == 0
	default:
		setsKernel := isFile && ofTheKernel(h.name) && !h.isDevice() && standardFile(d) == 0
		known = q.Op >= abi.OpClock || baseline.IsRead(q.Op) || baseline.IsWrite(q.Op) && !setsKernel || makesPair(q) || isPathCall(atForm(q))
	}
	if known {
		return fromRerun
	}
	return modelled
}

// doubtTroubles lists a call that succeeds at a time when the recording has the like fail, in any process of the host.
// Between one that went well and one that did not, the machine's condition is known only at the time of the first.
func (p *process) doubtTroubles(q *Question, d descriptor, now int64) {
	_, isFile := d.(*handle)
	for _, t := range p.world.troubles[p.Process.Host] {
		if t.Resource == baseline.ResourceOf(q.Op, q.FD, isFile) && min(t.WellAt+modelError, t.From-modelError) <= now && now < t.To {
			p.assume("its host", fmt.Sprintf("%s went well, though at about that time the recording has such calls fail with %q", callName(q.Op), t.Errno))
		}
	}
}
