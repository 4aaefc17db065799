package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
	"reprise.dev/reprise/internal/shim/tag"
)

// On all cores, threads take turns in the driver, under the runtime's lock. So the driver has the asker make a
// slow call itself, with the lock released, and ask again with the result. A write is still recorded before it is
// made: its record is abi.Unsettled until then, and other events may follow it in the log meanwhile.

// directWrites are those that have been recorded, and are being made. When the table is full, the driver makes the write.
type directWrites struct {
	count   int // the entries that have ever been used
	streams int // those in use that are of a stream
	all     [256]directWrite
}

type directWrite struct {
	asker  uintptr // 0 if this entry is free
	size   int64
	seq    uint64
	result uintptr // the address of the record's Result in the ring, or 0 if the record was lost

	// These are for a stream.
	socket int32
	tag    tag.Tag // its Size is 0 if none was sent
	sure   bool
	cut    bool // the service asked to write more
}

func (ws *directWrites) of(asker uintptr) *directWrite {
	for i := range ws.count {
		if ws.all[i].asker == asker {
			return &ws.all[i]
		}
	}
	return nil
}

func (ws *directWrites) unused() *directWrite {
	if ws.of(0) == nil && ws.count < len(ws.all) {
		ws.count++
	}
	return ws.of(0)
}

// leaveToAsker has a process on all cores make x on the asker's own thread, and reports whether it could.
func (x *exchange) leaveToAsker() bool {
	if !x.call.Direct || x.seat != 0 {
		return false
	}
	x.record.Kind, x.record.Result = abi.Pending, port.OwnThread
	return true
}

// recordDirectWrite records a write of as many bytes as the Result of x, which the caller must then leave to the asker.
// It returns nil, and does nothing, if the asker cannot make that write.
func (d *driver) recordDirectWrite(x *exchange) *directWrite {
	c, r := x.call, &x.record
	if !c.Direct || x.seat != 0 || c.Done > 0 || c.Op != kernel.SysWrite && uintptr(r.Result) != x.shape.Size() {
		return nil
	}
	w := d.directWrites.unused()
	if w == nil {
		return nil
	}
	if c.Op == kernel.SysWrite {
		c.Args[2] = uintptr(r.Result)
	}
	d.log.unsettled = true
	d.record(x)
	d.log.unsettled = false
	*w = directWrite{asker: c.Asker, size: r.Result, seq: r.Seq}
	if !d.log.lost {
		w.result = d.log.lastResult()
	}
	return w
}

// collectDirect answers the second asking of a call that the asker has made.
func (d *driver) collectDirect(x *exchange) {
	result := x.call.Result
	w, s := d.directWrites.of(x.call.Asker), d.socketOf(x.record.FD)
	if w != nil && w.result != 0 && result != w.size && kernel.Load(&ring().TakenThrough) >= w.seq {
		d.stage.Load(x.call, &x.shape)
		result = d.finishWrite(x, uintptr(w.size), result)
	}
	x.record.Result = result
	d.noteDescriptor(x)
	d.noteBrokenPipe(x, result)
	switch {
	case w == nil && s != nil && s.reader == x.call.Asker:
		d.collectRead(x, s)
	case w == nil:
	case w.socket != 0:
		d.collectWrite(x, w)
	default:
		d.settleDirect(w, result)
	}
	if w != nil {
		d.skip(x)
		w.asker = 0
	}
}

// suitsDirect reports whether the asker may make a call on a stream. Only package net is sure to make one read and
// one write at a time, and to close the socket after both.
func (s *socket) suitsDirect(x *exchange) bool {
	return x.call.Direct && x.seat == 0 && s.kind == stream && !s.packets && s.watched() && !s.polled && !s.copied && !s.modeSet
}

// readDirectly leaves a read to which no fault can apply to the asker, and reports whether it could.
func (d *driver) readDirectly(x *exchange, s *socket) bool {
	if !s.suitsDirect(x) || x.call.Op != kernel.SysRead || x.shape.Long || s.reader != 0 || !d.faults.Idle() || s.batch.left > 0 {
		return false
	}
	s.reader, s.readsTagged, s.readsPart = x.call.Asker, false, false
	return x.leaveToAsker()
}

// collectRead records a read that the asker has made.
func (d *driver) collectRead(x *exchange, s *socket) {
	r := &x.record
	s.reader = 0
	if r.Result > 0 {
		r.Kind, r.Flags, r.Conn = abi.Read, r.Flags|abi.Kept, s.conn
		x.payload = span{x.call.Args[1], uintptr(r.Result)}
		if s.readsTagged && s.flow != 0 {
			d.nameWrite(x, s, nil)
		}
		s.received += uint64(r.Result)
		if s.readsPart {
			d.rearm(x, s)
		}
	} else if r.Result != -kernel.EAGAIN {
		s.hungUp = true
		d.followEnd(s)
	}
}

// writeDirectly records a write to a stream, sends any tag, and leaves the write to the asker. It reports whether it could.
func (d *driver) writeDirectly(x *exchange, s *socket, size uintptr, tagged, sure bool) bool {
	r, op := &x.record, x.call.Op
	renewing := !d.log.lost && d.checkpoints.due <= d.clock.fleet()
	if !s.suitsDirect(x) || op != kernel.SysWrite && op != kernel.SysWritev || s.writer != 0 || s.sent < s.disownedEnd || renewing {
		return false
	}
	question := *r
	r.Kind, r.Result = abi.Write, int64(size)
	s.describeWrite(r, tagged)
	w := d.recordDirectWrite(x)
	if w == nil {
		r.Kind, r.Result, r.Flags, r.Peer, r.Conn = question.Kind, 0, question.Flags, 0, 0
		return false
	}
	s.writer, w.socket, w.sure, w.cut = w.asker, s.number, sure, size < x.shape.Size()
	d.directWrites.streams++
	if tagged {
		w.tag = d.announceWrite(x, s, x.shape.Gather(d.stage.Payload[:min(size, tag.SumSize)]), sure)
	}
	return x.leaveToAsker()
}

// collectWrite settles a write that the asker has made to a stream.
func (d *driver) collectWrite(x *exchange, w *directWrite) {
	s, result := socketAt(w.socket), x.record.Result
	d.directWrites.streams--
	if w.tag.Size != 0 && w.sure && s.leftOpenBy(result, uintptr(w.size)) {
		s.disownedEnd = s.sent + uint64(w.size)
		d.disownDirect()
	} else {
		d.settleDirect(w, result)
	}
	if s.writer != w.asker || s.kind != stream { // the service has closed it behind package net's back
		return
	}
	s.writer = 0
	if w.cut && result == w.size {
		d.rearm(x, s)
	}
	if w.tag.Size != 0 {
		d.confirmWrite(s, &w.tag, x.shape.Gather(d.stage.Payload[:tag.SumSize]), w.sure, result)
	}
	if result > 0 {
		s.sent += uint64(result)
	} else if result != -kernel.EAGAIN {
		d.followEnd(s)
	}
}

// settleDirect puts the result of a write in its record. If the agent has taken that record, a later one confirms
// it; or if it is wrong, a hole begins.
func (d *driver) settleDirect(w *directWrite, result int64) {
	if w.result == 0 {
		return
	}
	// The agent may free the part of the ring that it has taken.
	if kernel.Load(&ring().TakenThrough) < w.seq {
		kernel.Swap(kernel.At[uint64](w.result), uint64(w.size|abi.Unsettled), uint64(result))
	}
	switch {
	case kernel.Load(&ring().TakenThrough) < w.seq:
	case result == w.size:
		d.commit(&abi.Record{Kind: abi.Syscall, Op: abi.OpMade, Sent: w.seq}, nil)
	default:
		d.loseStoppedWrite()
	}
}
