package live

import (
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/tag"
)

// With UDP_SEGMENT the kernel cuts one write into many datagrams, and with UDP_GRO it joins many datagrams into one read.
// The two ends choose these independently, and a network card may join datagrams of several writes. So tags describe
// what is on the wire: each segment has its own, with its offset in the write. A read names a write only if its
// segments have consecutive tags of that one write. See journal/udp-segments.md.

// udpOptions caches a socket's options, until the service sets any.
type udpOptions struct {
	known   bool
	joins   bool // UDP_GRO is on, or the kernel does not say
	segment uint16
}

func (s *socket) udpOptions() udpOptions {
	if o := &s.udp; !o.known && s.family != kernel.FamilyUnix {
		o.known, o.joins = true, kernel.Option(int64(s.fd), kernel.SolUDP, kernel.UDPGRO) != 0
		o.segment = uint16(max(kernel.Option(int64(s.fd), kernel.SolUDP, kernel.UDPSegment), 0))
	}
	return s.udp
}

// udpControl returns the 16-bit value of the last control message of a type, at the level of UDP.
func udpControl(m *kernel.Msghdr, kind int32) (value uint16, found bool) {
	const headerSize = unsafe.Sizeof(kernel.Cmsghdr{})
	for at := uintptr(0); m.Control != 0 && at+headerSize <= m.ControlLen; {
		h := kernel.At[kernel.Cmsghdr](m.Control + at)
		if h.Len < headerSize || h.Len > m.ControlLen-at {
			break
		}
		if h.Level == kernel.SolUDP && h.Type == kind && h.Len >= headerSize+2 {
			value, found = *kernel.At[uint16](m.Control + at + headerSize), true
		}
		at += (h.Len + 7) &^ 7
	}
	return value, found
}

// envelopeOf says how the kernel will cut the staged write. It leaves out the destination.
func (d *netLayer) envelopeOf(x *exchange, s *socket) (e abi.Envelope) {
	segment, given := uint16(0), false
	if x.call.Op == kernel.SysSendmsg && s.family != kernel.FamilyUnix {
		segment, given = udpControl(&d.stage.Msg, kernel.UDPSegment)
	}
	if !given {
		segment = s.udpOptions().segment
	}
	if segment == 0 || uintptr(segment) >= x.shape.Room {
		return e
	}
	if !given {
		x.record.Flags |= abi.SegmentedByOption
	}
	e.Segment, e.FirstDigest = segment, abi.Checksum(x.shape.Gather(d.stage.Payload[:segment]))
	return e
}

// joinedSize returns the size of the segments that the kernel has joined in the next datagram, or 0 if that is a single one.
func (s *socket) joinedSize() int64 {
	if !s.udpOptions().joins {
		return 0
	}
	var control [64]uint64 // timestamps come before it
	m := kernel.Msghdr{Control: kernel.Addr(&control), ControlLen: unsafe.Sizeof(control)}
	if kernel.Call3(kernel.SysRecvmsg, uintptr(s.fd), kernel.Addr(&m), kernel.MsgPeek|kernel.MsgDontWait) < 0 {
		return 0
	}
	size, _ := udpControl(&m, kernel.UDPGRO)
	return int64(size)
}

// matchSegments finds the tags of the peeked datagram, whose segments have some size, and reports whether it has found all.
// It leaves in p the last that it found.
func (s *socket) matchSegments(p *peeked, segment int64) (all bool) {
	t, secret, port := theFlows(), host().Secret, sourcePort(&p.source)
	p.tag, p.mixed, all = 0, false, true
	for at := int64(0); at == 0 || at < p.size; at += max(segment, 1) {
		sum := tag.DatagramSum(secret, port, t.peeked[at:min(at+segment, p.size)])
		n := s.nextSegment(p.tag, sum, &p.source, uint64(segment))
		if n == 0 {
			n, p.mixed = s.match(sum, &p.source), p.mixed || at > 0
		}
		if n == 0 {
			all = false
			continue
		}
		if at == 0 {
			p.offset = t.arrivals[n].Offset
		}
		if p.tag == 0 || t.arrivals[n].Time >= t.arrivals[p.tag].Time {
			p.tag, p.foreign = n, t.arrivals[n].Sum == sum && t.arrivals[n].origin != originOf(&p.source)
		}
	}
	return all
}

// nextSegment returns the tag of the segment that follows another in its write, if that has some sum; or else 0.
func (s *socket) nextSegment(before int32, sum uint64, source *address, segment uint64) int32 {
	t := theFlows()
	if before == 0 {
		return 0
	}
	b := &t.arrivals[before]
	for n := b.next; n != 0; n = t.arrivals[n].next {
		if a := &t.arrivals[n]; a.from.Process == b.from.Process {
			if a.Seq == b.Seq && a.Offset == b.Offset+segment && (a.Sum == sum || s.reusesPort && a.Sum == sum^source.sum()) {
				return n
			}
			return 0
		}
	}
	return 0
}
