package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A tag that is not marked Unsure says that the kernel will take the whole write. If it takes less, and the
// correction is lost with the next tag, the reader takes the next write's bytes for this one's. It cannot
// tell, since they are usually the same bytes, and a firewall can drop tags even on one machine. So
// the writer must prevent it: it says Unsure wherever the kernel is known to have a reason, and if the
// kernel takes less all the same, as it may when short of memory, the write becomes part of a hole.
// So does each later write whose bytes take the place of the rest.

// A lowWater is a limit on a stream's unsent bytes, as TCP_NOTSENT_LOWAT and its sysctl set.
type lowWater struct {
	bytes      int64 // 0 for none
	knownUntil int64 // monotonic
}

// fitsSurely reports whether nothing but the size of its buffer could make a stream take less than a
// write. room and queued are what socket.room gave.
func (d *netLayer) fitsSurely(s *socket, size, room, queued uintptr) bool {
	if d.clock.mono < d.channel.unsureUntil {
		return false
	}
	if !s.remote.internet() {
		const reserved = 64 // a write of over half the buffer, less this, is made in two parts
		return size+reserved <= room
	}
	if !s.segmentsFit(size, room) {
		return false
	}
	if w := &s.lowWater; w.knownUntil == 0 { // until the service sets an option
		*w = lowWater{int64(uint32(kernel.Option(int64(s.fd), kernel.SolTCP, kernel.TCPNotSentLowWater))), forever}
	}
	limit := s.lowWater.bytes
	if limit == 0 {
		limit = d.defaultLowWater()
	}
	return limit == 0 || int64(queued+size) <= limit
}

// segmentsFit reports whether a write fits with the kernel's overhead for each segment. socket.room allows
// as much overhead as bytes, which is too little if a small window or MTU makes the segments small.
func (s *socket) segmentsFit(size, room uintptr) bool {
	fits := func(segment uintptr) bool { return size/segment*(segment+segmentOverhead) < 2*room }
	return fits(leastSegment) || fits(s.segmentSize())
}

const segmentOverhead, leastSegment = 1280, 48 // bytes

func (s *socket) segmentSize() uintptr {
	return uintptr(max(kernel.Option(int64(s.fd), kernel.SolTCP, kernel.TCPMaxSegment), leastSegment))
}

// defaultLowWater is the limit of a socket that has none of its own.
func (d *netLayer) defaultLowWater() int64 {
	const recheck = 10_000_000 // µs
	w := &d.channel.lowWater
	if d.clock.mono < w.knownUntil {
		return w.bytes
	}
	*w = lowWater{knownUntil: d.clock.mono + recheck}
	if fd := kernel.Open(0, "/proc/sys/net/ipv4/tcp_notsent_lowat", 0); fd >= 0 {
		var text [16]byte
		w.bytes = kernel.Decimal(text[:max(kernel.Read(fd, text[:]), 0)])
		kernel.Close(fd)
	}
	return w.bytes
}

// leftOpenBy reports whether a write has fallen short, and other bytes may take the place of the rest.
// None can after a reset, which is what cuts short a write to a peer that has closed.
func (s *socket) leftOpenBy(result int64, size uintptr) bool {
	switch -result {
	case kernel.EAGAIN, kernel.ENOMEM, kernel.ENOBUFS, kernel.EFAULT:
		return true
	}
	return result >= 0 && result < int64(size) && kernel.Poll(int64(s.fd), 0, 0)&kernel.PollHup == 0
}

// disown is settle for a write that a reader may name wrongly. A hole begins with that write, so no
// sealed window holds it, or depends on it.
func (d *netLayer) disown(x *exchange, result int64) {
	cause := d.distrustKernel()
	if d.begun && !d.log.lost {
		d.log.retract(&x.record, cause.Bytes())
		d.abandonCopier()
	}
	d.settle(x, result)
}

// disownDirect is disown for a direct write, which other events may have followed. It stays Unsettled, so the agent
// marks it Unmade; and the hole begins now, before any bytes take the place of the rest.
func (d *netLayer) disownDirect() {
	cause := d.distrustKernel()
	d.lose(&cause)
}

// distrustKernel has tags marked Unsure for a while, and returns the cause of the hole.
func (d *netLayer) distrustKernel() (cause kernel.Text) {
	const caution = 600_000_000 // µs
	d.channel.unsureUntil = d.clock.mono + caution
	cause.Add("the kernel cut short a write that had room, and its reader may not have heard of that")
	return cause
}

// retract begins a hole at r, the last record, which is being made. If the agent has taken that record,
// the hole begins after it; the record then agrees with its tag.
func (l *log) retract(r *abi.Record, cause []byte) {
	l.blame(cause)
	ring().LostFrom = r.Seq
	ring().LostSince = r.Time
	for {
		before := kernel.Load(&ring().Commit)
		if kernel.Load(&ring().Taken) == r.Seq {
			ring().LostSince = 0
			l.lose(cause, r.Time)
			return
		}
		if kernel.Swap(&ring().Commit, before, l.last<<abi.TurnBits|before&turnMask) {
			l.head, l.lost, l.lostFrom, l.lostAt = l.last, true, r.Seq, r.Time
			return
		}
	}
}
