package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
	"reprise.dev/reprise/internal/shim/tag"
)

// On all cores, threads take turns in the driver, under its lock. So the driver has the asker make a
// slow call itself, with the lock released, and ask again with the result. A write is still recorded before it is
// made: its record is abi.Unsettled until then, and other events may follow it in the log meanwhile.

// directWrites are those that have been recorded, and are being made. When the table is full, the driver makes the write.
type directWrites struct {
	count int // the entries that have ever been used
	all   [256]directWrite

	printing [2]uint64 // the askers that are to write to stdout and to stderr, until their calls return
}

type directWrite struct {
	asker  uintptr // 0 if this entry is free
	size   int64
	seq    uint64
	result uintptr // the address of the record's Result in the ring, or 0 if the record was lost

	returned, outcome uint64 // 1 once the call has, and its result; see Returned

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
func (d *fileLayer) recordDirectWrite(x *exchange) *directWrite {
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
	*w = d.unsettledWrite(x)
	return w
}

// unsettledWrite describes the write that has just been recorded with log.unsettled, and clears that.
func (d *fileLayer) unsettledWrite(x *exchange) directWrite {
	d.log.unsettled = false
	w := directWrite{asker: x.call.Asker, size: x.record.Result, seq: x.record.Seq}
	if !d.log.lost {
		w.result = d.log.lastResult()
	}
	return w
}

// anyIsBeingWritten reports whether a thread is making a write to a stream outside the driver.
func (ss *sockets) anyIsBeingWritten() bool {
	for i := range int32(ss.count) {
		if s := socketAt(i + 1); s.kind == stream && s.writer != 0 {
			return true
		}
	}
	return false
}

// collectDirect answers the second asking of a call that the asker has made.
func (d *netLayer) collectDirect(x *exchange) {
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

// suitsDirect reports whether the asker may make a call on a socket.
func (s *socket) suitsDirect(x *exchange) bool {
	return x.call.Direct && x.seat == 0 && s.isNetsStream()
}

// isNetsStream reports whether a socket is a stream that only package net uses. Only that is sure to make one read and
// one write at a time, and to close the socket after both.
func (s *socket) isNetsStream() bool {
	return s.kind == stream && !s.packets && s.watched() && !s.polled && !s.copied && !s.modeSet
}

// readDirectly leaves a read to which no fault can apply to the asker, and reports whether it could.
func (d *netLayer) readDirectly(x *exchange, s *socket) bool {
	if !s.suitsDirect(x) || x.call.Op != kernel.SysRead || x.shape.Long || s.reader != 0 || !d.faults.Idle() || s.batch.left > 0 {
		return false
	}
	s.reader, s.readsTagged, s.readsPart = x.call.Asker, false, false
	return x.leaveToAsker()
}

// collectRead records a read that the asker has made.
func (d *netLayer) collectRead(x *exchange, s *socket) {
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
func (d *netLayer) writeDirectly(x *exchange, s *socket, size uintptr, tagged, sure bool) bool {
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
	if tagged {
		w.tag = d.announceWrite(x, s, x.shape.Gather(d.stage.Payload[:min(size, tag.SumSize)]), sure)
	}
	return x.leaveToAsker()
}

// collectWrite settles a write that the asker has made to a stream.
func (d *netLayer) collectWrite(x *exchange, w *directWrite) {
	s, result := socketAt(w.socket), x.record.Result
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
func (d *netLayer) settleDirect(w *directWrite, result int64) {
	switch {
	case w.storeResult(result):
	case result == w.size:
		d.commit(&abi.Record{Kind: abi.Syscall, Op: abi.OpMade, Sent: w.seq}, nil)
	default:
		d.loseStoppedWrite()
	}
}

// storeResult puts a result in the write's record, if it has one. It reports false if the agent may have taken the record first.
func (w *directWrite) storeResult(result int64) bool {
	if w.result == 0 {
		return true
	}
	// The agent may free the part of the ring that it has taken.
	if kernel.Load(&ring().TakenThrough) < w.seq {
		kernel.Swap(kernel.At[uint64](w.result), uint64(w.size|abi.Unsettled), uint64(result))
	}
	return kernel.Load(&ring().TakenThrough) < w.seq
}

// Returned follows each call that an asker makes on its own thread. It takes no lock, and the asker may not be
// preempted before it, since a thread that cannot be preempted may be waiting.
//
//go:nosplit
func Returned(asker uintptr, result int64) {
	kernel.At[driver](port.State).directWrites.returned(asker, result)
}

//go:nosplit
func (ws *directWrites) returned(asker uintptr, result int64) {
	for i := range ws.count {
		if w := &ws.all[uint8(i)]; w.asker == asker {
			w.outcome = uint64(result)
			kernel.Swap(&w.returned, 0, 1)
		}
	}
	ws.endPrinting(asker)
}

// EndPrinting lets others print, though an asker's call may never return.
//
//go:nosplit
func EndPrinting(asker uintptr) { kernel.At[driver](port.State).directWrites.endPrinting(asker) }

//go:nosplit
func (ws *directWrites) endPrinting(asker uintptr) {
	for i := range ws.printing {
		if ws.printing[i] == uint64(asker) {
			kernel.Swap(&ws.printing[i], uint64(asker), 0)
		}
	}
}

// settleBeforeExit waits a little for the writes that other threads are making, since those will not be collected.
func (d *netLayer) settleBeforeExit() {
	const timeout, poll = 100_000, 50 // µs
	for deadline := d.clock.mono + timeout; !d.settleReturned() && d.clock.mono < deadline; d.clock.read() {
		kernel.Sleep(poll)
	}
}

// settleReturned settles the direct writes whose calls have returned, and reports whether all have.
func (d *netLayer) settleReturned() bool {
	ws, all := &d.directWrites, true
	for i := range ws.count {
		switch w := &ws.all[i]; {
		case w.asker == 0:
		case kernel.Load(&w.returned) == 0:
			all = false
		case w.tag.Size == 0 || int64(w.outcome) == w.size: // a tag can no longer be corrected
			w.storeResult(int64(w.outcome))
		}
	}
	for i := range int32(d.sockets.count) {
		if s := socketAt(i + 1); s.kind == stream && s.writer != 0 && ws.of(s.writer) == nil { // it is on the quick path
			all = false
		}
	}
	return all
}
