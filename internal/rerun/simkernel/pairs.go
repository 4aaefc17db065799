package simkernel

import (
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A pipe or a socket pair that a process makes after it has left its log has both ends in that process, since a rerun
// starts no child and passes no descriptor. Its ends are devices, as in a recording: a read's record holds its bytes.

// A pairEnd holds the extra state of a socket that is one end of such a pair.
type pairEnd struct {
	otherEnd   *socket
	socketType uint64  // or 0 for a pipe
	flags      uint64  // what F_GETFL gives
	readers    []int64 // the jobs of the reads that are blocked on it
}

// makePair answers pipe2 and socketpair.
func (p *process) makePair(q *Question, r *abi.Record) {
	a, b := &socket{owner: p, kind: abi.Device}, &socket{owner: p, kind: abi.Device}
	a.otherEnd, b.otherEnd = b, a
	a.flags, b.flags = unix.O_RDONLY, unix.O_WRONLY
	for _, s := range []*socket{a, b} {
		if q.Op == kernel.SysSocketpair {
			s.family, s.socketType, s.flags = unix.AF_UNIX, q.Args[1]&0xf, unix.O_RDWR
			s.packets = s.socketType != unix.SOCK_STREAM
		}
		s.flags |= q.Args[1] & unix.O_NONBLOCK // which is SOCK_NONBLOCK too
	}
	r.Data = pieces(slices.Concat(int32Bytes(int(p.add(a))), int32Bytes(int(p.add(b)))))
}

// makesPair reports whether the model can answer a call of pipe2 or socketpair.
func makesPair(q *Question) bool {
	if q.Op == kernel.SysSocketpair {
		return q.Args[0] == unix.AF_UNIX && slices.Contains([]uint64{unix.SOCK_STREAM, unix.SOCK_DGRAM, unix.SOCK_SEQPACKET}, q.Args[1]&0xf)
	}
	return q.Op == kernel.SysPipe2 && q.Args[1]&^(unix.O_CLOEXEC|unix.O_NONBLOCK) == 0
}

// answerAsPair is answer for one end of a pair. It reports false for a question that any socket answers alike, or none.
func (s *socket) answerAsPair(q *Question, r *abi.Record) bool {
	switch {
	case baseline.IsRead(q.Op) && s.flags&unix.O_ACCMODE == unix.O_WRONLY, baseline.IsWrite(q.Op) && s.flags&unix.O_ACCMODE == unix.O_RDONLY:
		r.Result = failure(unix.EBADF)
	case baseline.IsRead(q.Op):
		return s.blockOnPair(q, r)
	case baseline.IsWrite(q.Op):
		s.writeToOtherEnd(q, r)
	case q.Op == kernel.SysFcntl && q.Args[1] == unix.F_GETFL:
		r.Result = int64(s.flags)
	case q.Op == kernel.SysFcntl && q.Args[1] == unix.F_SETFL:
		s.flags = s.flags&^unix.O_NONBLOCK | q.Args[2]&unix.O_NONBLOCK
	case q.Op == kernel.SysFcntl && (q.Args[1] == unix.F_GETPIPE_SZ || q.Args[1] == unix.F_SETPIPE_SZ):
		r.Result = max(int64(q.Args[2]), 64<<10)
	case q.Op == kernel.SysShutdown && s.socketType != 0:
		if q.Args[1] != unix.SHUT_RD {
			s.shutdown(false)
		}
		if q.Args[1] != unix.SHUT_WR {
			s.otherEnd.shutdown(false)
		}
	case q.Op == kernel.SysFstat:
		stat, mode := make([]byte, statSize), uint32(unix.S_IFSOCK|0o777)
		if s.socketType == 0 {
			mode = unix.S_IFIFO | 0o600
		}
		binary.LittleEndian.PutUint32(stat[modeAt:], mode)
		r.Data = pieces(stat)
	default:
		return false
	}
	return true
}

// blockOnPair makes a job of a blocking read that finds nothing, and reports whether it did. The job ends when the mate writes or closes.
func (s *socket) blockOnPair(q *Question, r *abi.Record) bool {
	p := s.owner
	if len(s.inbox) > 0 || s.flags&unix.O_NONBLOCK != 0 || readFlags(q)&unix.MSG_DONTWAIT != 0 {
		return false
	}
	if !p.block(q, r, never) {
		p.cannotAnswer("a pipe or socket pair", "a blocking read found nothing and failed, since a rerun cannot make that call wait")
		return false
	}
	s.readers = append(s.readers, r.Result)
	return true
}

func (s *socket) writeToOtherEnd(q *Question, r *abi.Record) {
	b, to := q.Input(0), s.otherEnd
	r.Result = int64(len(b))
	switch n := len(to.inbox); {
	case to.closed && s.socketType == unix.SOCK_DGRAM:
		r.Result = failure(unix.ECONNREFUSED)
	case to.closed || s.shut:
		r.Result = failure(unix.EPIPE)
	case !s.packets && n > 0:
		to.inbox[n-1].bytes = append(to.inbox[n-1].bytes, b...)
	case s.packets || len(b) > 0:
		to.inbox = append(to.inbox, &frame{at: r.Time, bytes: slices.Clone(b), epoch: -1})
		to.endReads(1)
	}
	if to.unread() > s.room() {
		s.owner.assume("a pipe or socket pair", tookEveryWrite)
	}
}

// shutOtherEnd tells the other end of a pair that s will write no more.
func (s *socket) shutOtherEnd(closed bool) {
	if to := s.otherEnd; !to.closed && s.socketType != unix.SOCK_DGRAM {
		f := &frame{at: s.owner.last.Time, end: true}
		if closed && len(s.inbox) > 0 && !s.inbox[0].end && s.socketType != 0 {
			f.result = failure(unix.ECONNRESET)
		}
		to.inbox = append(to.inbox, f)
		to.endReads(len(to.readers))
	}
}

// endReads ends the jobs of up to n blocked reads.
func (s *socket) endReads(n int) {
	p := s.owner
	n = min(n, len(s.readers))
	for i, j := range p.jobs {
		if slices.Contains(s.readers[:n], j.number) {
			p.jobs[i].done = p.last.Time
		}
	}
	s.readers = s.readers[n:]
}
