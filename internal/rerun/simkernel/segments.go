package simkernel

import (
	"encoding/binary"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A write with UDP_SEGMENT is one frame, which reads take a segment at a time. Linux may join them for a socket
// that has UDP_GRO, but never must, so only a recorded read takes several.

// segmentSize returns the size of the datagrams into which Linux would cut a write, or 0 if it would be sent whole.
func (s *socket) segmentSize(q *Question) int {
	size := 0
	if s.segment != nil {
		size = *s.segment
	} else if s.recorded != nil {
		size = s.recorded.SegmentOption
	}
	if q.Op == kernel.SysSendmsg {
		messages, _ := unix.ParseSocketControlMessage(q.Input(2)) // malformed ones give no size
		for _, m := range messages {
			if m.Header.Level == unix.SOL_UDP && m.Header.Type == unix.UDP_SEGMENT && len(m.Data) >= 2 {
				size = int(binary.LittleEndian.Uint16(m.Data))
			}
		}
	}
	if s.family == unix.AF_UNIX || size >= len(q.Input(0)) {
		return 0
	}
	return size
}

// noteSegments gives the record of a write its segments, as the live driver does.
func noteSegments(r *abi.Record, payload []byte, size int) {
	if size > 0 {
		r.SetEnvelope(&abi.Envelope{Segment: uint16(size), FirstDigest: abi.Checksum(payload[:size])})
	}
}

// nextSize is the size of the datagram that the next read of a frame finds, or of all that a stream's frame holds.
func (f *frame) nextSize() int {
	if f.segment == 0 {
		return len(f.bytes)
	}
	return min(f.segment, len(f.bytes)-f.read)
}

// skipToSegment drops the rest of a segment that a read has begun, and reports whether another follows.
func (f *frame) skipToSegment() bool {
	if f.segment == 0 {
		return false
	}
	f.read = (max(f.read, 1) + f.segment - 1) / f.segment * f.segment
	return f.read < len(f.bytes) && (f.lostFrom == 0 || f.read < f.lostFrom)
}
