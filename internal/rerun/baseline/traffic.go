package baseline

import (
	"bytes"
	"cmp"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// This file notes what the reads and writes of a log show of their openings.

func (o *Opening) noteRefusal(read *abi.Record) {
	if o.Type != abi.Datagrams || read.Result != -int64(unix.ECONNREFUSED) {
		return
	}
	if o.Refusals == nil {
		o.Refusals = map[uint64]uint64{}
	}
	o.Refusals[read.Seq] = o.lastWrite
}

// serves reports whether r is traffic with an outside client. Clients never get ahead of their schedule.
func (o *Opening) serves(r *abi.Record) bool {
	return o.Type == abi.Stream && o.Traits&(abi.IsDialled|abi.IsTagged) == 0 && r.Flags&abi.Tagged == 0
}

// tag notes what a read or a write shows of its connection.
func (o *Opening) tag(r *abi.Record) {
	if r.Flags&abi.Tagged != 0 {
		o.Traits |= abi.IsTagged
	}
	o.Conn, o.Refused = cmp.Or(r.Conn, o.Conn), false
}

// receive notes a read of what another simulated process writes.
func (st *lifeScan) receive(o *Opening, r *abi.Record) {
	if o.tag(r); r.Time < st.change {
		o.drained, o.drainedAt = r.Sent, r.Seq
	}
	switch {
	case !o.settled || r.Time >= st.from && r.Time <= st.until:
	case r.Time > st.until && o.receipts[len(o.receipts)-1].time <= st.until:
		// This one may have been long on its way, and holds up those behind it.
	default:
		return
	}
	o.receipts = append(o.receipts, receipt{r.Peer, r.Sent, r.Time, st.wait, int(r.Offset), int(r.Offset) + int(r.Result)})
	o.settled = o.Type == abi.Stream && o.Conn != 0
}

func (o *Opening) read(r *abi.Record) {
	in := inputOf(r)
	if r.Kind == abi.Read && len(in.Payload) == 0 {
		in.Payload = o.Life.suppliedFor(r)
	}
	switch {
	case r.Result == -int64(unix.EAGAIN):
	case o.Type != abi.File:
		if r.Kind == abi.Read {
			o.tag(r)
		} else if r.Result <= 0 {
			o.EndedAt = cmp.Or(o.EndedAt, r.Time)
		}
		o.steps = append(o.steps, step{Input: in, taken: o.taken})
	case r.Result >= 0:
		at := o.advance(r)
		o.learn(at, in.Payload)
		if r.Result == 0 && (o.KnownSize < 0 || at < o.KnownSize) {
			o.KnownSize = at
		}
	}
}

// advance returns where in a file a read began, and moves the position past it.
func (o *Opening) advance(read *abi.Record) int64 {
	if read.Op == kernel.SysPread || read.Op == kernel.SysPreadv {
		return int64(read.Offset)
	}
	o.position += read.Result
	return o.position - read.Result
}

// learn notes what was read of a file. Once the process has written to it, the earlier reading of
// a byte stands: the later may show a write that a rerun never makes, and the scratch layer has those that it does.
func (o *Opening) learn(at int64, b []byte) {
	if !o.Written {
		earlier, _ := o.Known.Read(at, int64(len(b)))
		o.Varies = o.Varies || !bytes.HasPrefix(b, earlier)
		o.Known.Write(at, b)
		return
	}
	o.fill(at, b)
}

// fill notes the given bytes of a file, where they are not known yet.
func (o *Opening) fill(at int64, b []byte) {
	for len(b) > 0 {
		known, gap := o.Known.Read(at, int64(len(b)))
		if known == nil {
			o.Known.Write(at, b[:gap])
		}
		n := max(int64(len(known)), gap)
		at, b = at+n, b[n:]
	}
}

func (st *lifeScan) write(o *Opening, r *abi.Record) {
	o.noteRoom(r)
	o.Broke = o.Broke || r.Kind == abi.Syscall && (r.Result == -int64(unix.EPIPE) || r.Result == -int64(unix.ECONNRESET))
	if o.writes.note(r); o.Type == abi.Stream && r.Result > 0 && r.Time <= st.begun {
		o.noteEarlyWrite(r)
	}
	switch {
	case r.Kind != abi.Write && r.Result <= 0:
	case r.Kind == abi.Write:
		o.lastWrite = r.Seq
		st.noteDatagram(o, r)
		if e := r.Envelope(); e.Segment != 0 && r.Flags&abi.SegmentedByOption != 0 {
			o.SegmentOption = int(e.Segment)
		}
		if o.tag(r); r.Flags&abi.Tagged != 0 && (!o.settled || r.Time >= st.from && r.Time <= st.until) {
			st.Writes[r.Seq] = &Write{Time: r.Time, From: o, Digest: r.Digest}
		}
		if !o.settled && (r.Time <= st.until || !o.serves(r)) {
			o.steps = append(o.steps, step{write: true, Input: Input{Record: *r}})
		}
	case r.Op == kernel.SysWrite || r.Op == kernel.SysWritev:
		o.position += r.Result
		fallthrough
	default:
		o.Written = true
	}
}
