package simkernel

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// This file holds what is on its way to a socket. Each write is a frame with a time of arrival; on a stream, none arrives
// before those ahead of it.
//
// A frame is marked as recorded if it was sent as in the recording. A process that follows its log may read only such frames,
// so a recorded read whose frame is missing shows that the change has reached it.

// A frame is one write on its way, or the end of the stream.
type frame struct {
	at       int64 // when it arrives
	recorded bool  // the reader's log may expect it: it was sent in step
	bytes    []byte
	read     int
	sender   []byte // a datagram's
	segment  int    // the size of its datagrams, if it holds several
	lostFrom int    // if not 0, the recording has no read of the segments from there on

	process, seq uint64 // of the write, if a recorded process made it
	offset       int    // where bytes begins in that write
	epoch        int64  // the writer's, or -1 if a replay could not regenerate it
	event        uint64 // the reader's recorded event, if nobody sent it
	recordedAt   int64  // when the recording has it read, or a write that was made at about the same time; or 0

	size      int64 // of a packet, as far as that event and the peeks before it show
	truncated bool  // that event left out the end of the packet

	// turn is set if an outside client said this only after the process had written to it. The
	// process gets the chance to do so first, or a burst could break the protocol's manners.
	turn bool

	copyOf uint64 // the recorded process whose datagram a fault has duplicated, or 0
	judged bool   // a fault has fired on it
	held   int64  // and it cannot be read before this time

	end    bool
	result int64 // of the read that finds the end
	reset  bool  // the peer has closed, and not just stopped writing
	doubt  string
	// unannounced says that it wakes nobody. Its bytes would have woken a reader that waited for them, and none read them.
	unannounced bool
}

// replayed is a recorded input, arriving at a time.
func (s *socket) replayed(in *baseline.Input, at int64) *frame {
	return &frame{
		at: at, recorded: true, bytes: in.Payload, sender: in.Sender(), event: in.Seq, recordedAt: in.Time,
		process: in.Peer, seq: in.Sent, offset: int(in.Offset), epoch: -1, end: in.Result < 0 || in.Result == 0 && s.kind != abi.Datagrams, result: min(in.Result, 0),
		size: max(in.Result, in.Measured), truncated: in.Truncated() || in.Measured > in.Result,
	}
}

// endOfTags stops a stream where the bytes begin that no log gives to a write.
func endOfTags(at int64) *frame {
	return &frame{at: at, recorded: true, end: true, doubt: "the connection's tags ended, so it is not known which writes its later bytes were"}
}

// receive queues a frame. On a stream it cannot arrive before those ahead of it.
func (s *socket) receive(f *frame) {
	if s.kind == abi.Stream && f.process != 0 && !f.recorded {
		if s.overfills(len(f.bytes)) {
			s.owner.assume("a connection", tookEveryWrite)
		}
		defer s.noteFullness(f.at)
	}
	if s.closed {
		return
	}
	i := len(s.inbox)
	if s.kind == abi.Datagrams {
		for i > 0 && s.inbox[i-1].at > f.at {
			i--
		}
	} else if i > 0 {
		f.at = max(f.at, s.inbox[i-1].at)
	}
	s.inbox = slices.Insert(s.inbox, i, f)
	s.owner.notify(f.at, f.recorded)
}

// expected is the frame that a recorded read took, if it has come.
func (s *socket) expected(r *abi.Record) *frame {
	for i, f := range s.inbox {
		if f.recorded && !f.end && (f.event == r.Seq || f.event == 0 && f.process == r.Peer && f.seq == r.Sent) {
			return f
		}
		if s.kind != abi.Datagrams && i == 0 {
			break
		}
	}
	return nil
}

// lacks reports whether a recorded read is of a write that has not come.
func (s *socket) lacks(r *abi.Record) bool {
	if s.talk.hasCopy() {
		return s.expected(r) == nil
	}
	if s.recorded.ReadAfterTags(r) {
		return s.peer.owner.leftLog
	}
	if s.unlinked(r) {
		return s.lacksUnlinked(r)
	}
	return !s.outside() && !s.recorded.Drained(r.Sent) && !s.recorded.PeeksAtArrival(r) && s.expected(r) == nil
}

func (s *socket) endedAsRecorded() bool {
	return s.peer.owner.dead && s.peer.owner.killedAsRecorded() || len(s.inbox) > 0 && s.inbox[0].end && s.inbox[0].recorded
}

// take reads up to n bytes of a frame.
func (s *socket) take(f *frame, n int, peek bool) []byte {
	f.read = min(max(f.read, 0), len(f.bytes))
	b := f.bytes[f.read:min(f.read+n, len(f.bytes))]
	if peek {
		return b
	}
	if f.offset+f.read == 0 && f.process != 0 && s.owner.world.changed {
		s.begun++
	}
	f.read += len(b)
	s.heard, s.part = f.seq, f.offset+f.read
	if f.read == len(f.bytes) || s.kind == abi.Datagrams && !f.skipToSegment() || s.packets {
		i := slices.Index(s.inbox, f)
		copy(s.inbox[1:], s.inbox[:i])
		s.inbox[0], s.inbox = nil, s.inbox[1:]
	}
	return b
}

// peekFurther adds the frames that have come to b, which a peek at n bytes has found in the first.
func (s *socket) peekFurther(b []byte, n int, now int64) []byte {
	b, last, stopped := slices.Clip(b), s.inbox[0], false
	for _, f := range s.inbox[1:] {
		if len(b) == n || max(f.at, f.held) > now {
			break
		}
		if !stopped && f.doubt != "" {
			s.owner.cannotAnswer(baseline.Address(s.remote), f.doubt)
		}
		if last, stopped = f, stopped || f.end || f.turn || f.doubt != ""; !stopped {
			b = append(b, s.take(f, n-len(b), true)...)
		}
	}
	if len(b) < n && s.told { // otherwise a Wakeup is still owed, and a read may wait for it
		s.shown, s.told = last, false
	}
	return b
}

// postpone holds the frame that a recorded read took until a time.
func (s *socket) postpone(read *abi.Record, until int64) { s.hold(s.expected(read), until) }

// hold keeps a frame, and on a stream all the others, from arriving before a time.
func (s *socket) hold(held *frame, until int64) {
	s.told = false
	if s.kind != abi.Datagrams {
		for _, f := range s.inbox {
			f.at = max(f.at, until)
		}
	} else if held != nil {
		held.at = until
		slices.SortStableFunc(s.inbox, func(a, b *frame) int { return cmp.Compare(a.at, b.at) })
	}
}

// firstInput is when the process can next read or accept something.
func (s *socket) firstInput() int64 {
	switch {
	case len(s.backlog) > 0:
		return s.backlog[0].at
	case len(s.inbox) > 0 && !s.paused:
		return max(s.inbox[0].at, s.inbox[0].held)
	}
	return never
}

// firstNews is firstInput, apart from what a peek has shown already.
func (s *socket) firstNews() int64 {
	next := 0
	if s.shown != nil {
		next = slices.Index(s.inbox, s.shown) + 1
	}
	switch next {
	case 0:
		return s.firstInput()
	case len(s.inbox):
		return never
	}
	return max(s.firstInput(), s.inbox[next].at, s.inbox[next].held)
}

// nextWakeup is when the process is next woken for this socket.
func (s *socket) nextWakeup() int64 {
	switch {
	case s.stuck:
		return 0
	case s.connectAt != 0:
		return s.connectAt
	case s.told || s.recorded != nil && s.recorded.Blocks, len(s.inbox) > 0 && s.inbox[0].unannounced:
		return never
	}
	return s.firstNews()
}

func (s *socket) wake(now int64) (bits abi.Wakeup) {
	if s.stuck || s.connectAt != 0 {
		bits, s.stuck, s.connectAt = abi.Writable, false, 0
	}
	if s.firstNews() <= now {
		bits, s.told = bits|abi.Readable, true
	}
	return bits
}
