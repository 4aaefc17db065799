package simkernel

import (
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// This file answers the reads and the writes of a socket whose process has left its log.

func (s *socket) read(q *Question, r *abi.Record) []byte {
	p := s.owner
	// A recorded job ends at the poll that found it done. Its bytes have the time at which they were collected, which is later.
	if q.Flags&abi.Collect != 0 && s.kind == abi.Device && len(s.inbox) > 0 {
		s.inbox[0].at = min(s.inbox[0].at, r.Time)
	}
	if s.shown = nil; s.firstInput() > r.Time {
		if s.recorded == nil || !s.recorded.Blocks || !p.block(q, r, s.firstInput()-r.Time) {
			s.told, r.Result = false, failure(unix.EAGAIN)
		}
		return nil
	}
	f := s.inbox[0]
	switch {
	case f.doubt != "":
		p.cannotAnswer(baseline.Address(s.remote), f.doubt)
		f.at, s.told, r.Result = never, false, failure(unix.EAGAIN)
		return nil
	case s.kind == abi.Device && s.otherEnd == nil:
		p.assume("a pipe or device", "it gave what it gave in the recording, at the same times")
	case s.talk != nil:
		s.talk.heard(f.recordedAt)
		s.talk.doubtFlowControl(f)
		s.talk.noteHangUp(f)
		s.talk.reached = f.event
	}
	p.doubtOrder(s, f, r.Time)
	if f.end {
		s.broken = s.broken || f.result < 0
		// An error on a datagram socket is only news of one lost datagram. A recorded end that more follows was an empty packet.
		if r.Result, f.result = f.result, 0; s.kind == abi.Datagrams || s.packets && f.event != 0 && len(s.inbox) > 1 && !peeks(q) {
			s.take(f, 0, false)
		}
		if r.Result == 0 && q.Op == kernel.SysRecvmsg {
			r.Data = append(pieces(nil), s.senderPieces(q, &frame{end: true}, false)...)
		}
		return nil
	}

	offset, size := f.offset+f.read, f.nextSize()
	payload := s.take(f, min(int(q.Result), size), peeks(q))
	first := len(payload)
	if s.kind == abi.Stream && !s.packets && peeks(q) {
		payload = s.peekFurther(payload, int(q.Result), r.Time)
	}
	if s.talk != nil && len(s.inbox) == 0 && len(f.bytes) == 1 {
		s.talk.finishRequest(r.Time)
	}
	s.paused = len(s.inbox) > 0 && s.inbox[0] != f && s.inbox[0].turn
	if s.otherEnd != nil && len(s.inbox) > 0 {
		s.endReads(1)
	}
	r.Result, r.Data = int64(len(payload)), pieces(payload)
	truncated := (s.kind == abi.Datagrams || s.packets) && (len(payload) < size || f.truncated)
	if truncated && readFlags(q)&unix.MSG_TRUNC != 0 {
		r.Result = max(int64(size), f.size)
	}
	if s.kind == abi.Datagrams || s.kind == abi.Stream && r.Result > 0 {
		r.Kind, r.Conn, r.Peer = abi.Read, s.conn, f.copyOf
		if f.process != 0 && len(payload) > first {
			r.Flags, r.Peer = r.Flags|abi.Unlinked, f.process
		} else if f.process != 0 {
			r.Flags, r.Peer, r.Sent, r.Offset = r.Flags|abi.Tagged, f.process, f.seq, uint64(offset)
		} else if f.copyOf != 0 {
			r.Flags, r.Peer = r.Flags|abi.Unlinked, f.copyOf
		}
		if s.kind == abi.Stream && peeks(q) {
			r.Flags |= abi.Peeked
		}
		if f.epoch == p.actor.Epoch() && r.Result == int64(first) {
			r.Data = pieces(nil)
		} else {
			r.Flags |= abi.Kept
		}
	}
	r.Data = append(r.Data, s.senderPieces(q, f, truncated)...)
	if len(r.Data) == abi.PieceOverhead {
		r.Data = nil
	}
	if q.Op == kernel.SysRead && s.kind == abi.Stream && s.firstInput() > r.Time {
		r.Flags, s.told = r.Flags|abi.Dry, false
	}
	if s.kind == abi.Stream && !peeks(q) && r.Result < q.Result { // the caller may take it to be empty, and wait
		s.told = false
	}
	return payload
}

// senderPieces is the outputs of recvfrom and recvmsg besides the payload.
func (s *socket) senderPieces(q *Question, f *frame, truncated bool) []byte {
	switch q.Op {
	case kernel.SysRecvfrom:
		if q.Args[4] != 0 && q.Args[5] != 0 {
			return pieces(f.sender, int32Bytes(len(f.sender)))
		}
	case kernel.SysRecvmsg:
		var header [48]byte                                      // a msghdr, as far as the room for control messages
		_, _ = s.owner.actor.ReadAt(header[:], int64(q.Args[1])) // if it cannot be read there is no room
		sender := f.sender[:min(len(f.sender), int(binary.LittleEndian.Uint32(header[8:])))]
		if s.family == unix.AF_UNIX && !f.end && binary.LittleEndian.Uint64(header[40:]) > 0 {
			s.owner.assume("a Unix socket", "no descriptors or credentials came with what it read")
		}
		controlAndFlags := make([]byte, 12)
		if truncated {
			controlAndFlags[8] = unix.MSG_TRUNC
		}
		return pieces(sender, nil, int32Bytes(len(sender)), controlAndFlags)
	}
	return nil
}

// usualFrame is the most that a write takes, if the live driver might have made it shorter.
const usualFrame = 64 << 10

// maxWritten is how many bytes one call puts on a stream. Package net goes on with the rest of
// a write or a writev, but not of a sendmsg. On a Unix socket, callers count on whole writes.
func (s *socket) maxWritten(op abi.Op) int {
	if s.family != unix.AF_UNIX && (op == kernel.SysWrite || op == kernel.SysWritev) {
		return usualFrame
	}
	return s.defaultRoom()
}

func (s *socket) write(q *Question, r *abi.Record) {
	b := q.Input(0)
	if s.kind == abi.Datagrams {
		if r.Result = failure(s.sendError(q, r.Time)); r.Result < 0 {
			return
		}
	}
	switch {
	case s.kind == abi.Stream && (s.shut || s.broken || s.isReset(r.Time)):
		r.Result = failure(unix.EPIPE)
		return
	case s.kind == abi.Device || s.kind == abi.Stream && len(b) == 0 && !s.packets:
		r.Result = int64(len(b))
		return
	case s.kind == abi.Stream && !s.packets:
		s.stuck = s.stuck || len(b) > usualFrame // it may be cut, here or by the shim, and its caller may then wait for room
		b = b[:min(len(b), s.maxWritten(q.Op))]
	}
	r.Kind, r.Result = abi.Write, int64(len(b))
	s.noteWriteToClosedPeer(r.Time)
	s.name(r)
	switch {
	case s.kind == abi.Datagrams && s.talk == nil:
		noteSegments(r, b, s.segmentSize(q))
		s.sendDatagram(q, r)
	case s.peer != nil:
		s.wrote = r.Seq
		f := s.frame(r, b, s.arrivalOf(s.peer, r, b))
		f.recordedAt = s.recordedArrival(r.Time)
		s.owner.post(s.peer, f)
	case s.talk != nil:
		s.paused = false
		s.talk.say(b, r)
		s.talk.doubtReader(r)
	}
}

// closing is the frame that says that the peer has closed, if it has.
func (s *socket) closing() *frame {
	if n := len(s.inbox); n > 0 && s.inbox[n-1].reset {
		return s.inbox[n-1]
	}
	return nil
}

// noteWriteToClosedPeer notes a write that succeeds. If the peer has closed, TCP loses it, and fails only those after the reset that comes back.
func (s *socket) noteWriteToClosedPeer(now int64) {
	if s.resetAt == 0 && s.peer != nil && s.closing() != nil {
		s.resetAt = now + 2*s.controlLatency(now)
	} else if s.resetAt == 0 && s.peerClosed {
		s.resetAt = now + 2*nearby
	}
}

// isReset reports whether a write fails because the peer has closed. A reset is not ahead of the close, however
// long that is held up: gRPC retries without a pause for as long as its writer has failed and its reader has not.
func (s *socket) isReset(now int64) bool {
	if s.peerClosed {
		return s.recorded.EndedAt <= now && (s.family == unix.AF_UNIX || s.resetAt != 0 && s.resetAt <= now)
	}
	f := s.closing()
	return f != nil && max(f.at, s.inbox[0].held) <= now && (s.family == unix.AF_UNIX || f.result < 0 || s.resetAt != 0 && s.resetAt <= now)
}

func (s *socket) frame(write *abi.Record, b []byte, at int64) *frame {
	f := &frame{at: at, bytes: slices.Clone(b), process: uint64(s.owner.Process.ID), seq: write.Seq, epoch: s.owner.actor.Epoch()}
	if s.kind == abi.Datagrams {
		f.sender, f.segment = s.local, int(write.Envelope().Segment)
	}
	if f.segment != 0 {
		f.epoch = -1 // its readers keep their payloads, as they do live
	}
	return f
}

// sendRecorded carries a write that was made in step, with the latency that it had. Its bytes follow.
func (s *socket) sendRecorded(r *abi.Record) {
	if s.wrote = r.Seq; s.peer != nil && s.peer.recorded.Drained(r.Seq) {
		return
	}
	var to *socket
	var at int64
	if w := s.owner.Writes[r.Seq]; w != nil {
		to, at = s.owner.world.network.sockets[w.To], w.ReadAt
	}
	if to == nil {
		if to = s.peer; to == nil {
			return // a datagram that was lost
		}
		at = min(r.Time+s.latencyTo(to, r.Time), to.recorded.NextUnlinked(r.Time))
	}
	f := s.frame(r, nil, at)
	if f.recorded = true; s.owner.Writes[r.Seq] != nil {
		f.recordedAt = s.owner.Writes[r.Seq].ReadAt
	}
	if s.kind == abi.Datagrams {
		f.sender = s.addressAt(to)
		if w := s.owner.Writes[r.Seq]; w != nil && f.segment != 0 {
			f.read, f.lostFrom = w.ReadFrom, w.ReadTo
		}
	} else if heard := to.recorded.Heard; r.Seq <= heard {
		// The reader's checkpoint is later than ours, and it had read this, or some, by then.
		if f.read = int(to.recorded.Offset); r.Seq < heard || f.read >= int(r.Result) {
			return
		}
	}
	s.owner.post(to, f)
}
