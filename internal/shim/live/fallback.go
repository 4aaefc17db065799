package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// A process that cannot be replayed falls back to the messages level: it logs each message and line of output with
// its bytes, and no clocks or polls. Its next checkpoint makes it exact again. See abi.AtMessages.

// A fallback says why the process is at the messages level, or would be if it were not in a hole.
type fallback struct {
	cause   kernel.Text
	retry   int64    // the earliest fleet time at which a Fallback may end a hole
	unseen  bool     // messages may pass without the driver, so the hole lasts as long as the process
	ordered abi.Mode // by an operator
	since   int64    // the monotonic time from which no checkpoint could have described the process, or 0
}

// lasts reports whether no checkpoint has been possible for long enough to expect that to go on.
func (f *fallback) lasts(now int64) bool {
	const long = 1_000_000 // µs
	return f.since != 0 && now-f.since >= long
}

// operatorsMode is the mode that the agent has written in the ring, or in the host's page.
func operatorsMode() abi.Mode { return abi.Mode(max(kernel.Load(&ring().Ordered), host().Mode)) }

// applyOrderedMode takes up the mode that the agent has written in the ring.
func (d *fileLayer) applyOrderedMode() {
	mode := operatorsMode()
	if mode == d.fallback.ordered || !d.checkpoints.taken { // the first is a fork, which is quick only now
		return
	}
	var cause kernel.Text
	switch d.fallback.ordered = mode; mode {
	case abi.Automatic, abi.Serial:
	case abi.MessagesOnly:
		cause.Add(abi.OrderedMessages)
		d.fallBackAgain(&cause)
	default:
		cause.Add(abi.OrderedOff)
		d.lose(&cause)
		if cause = (kernel.Text{}); !d.escapesImages() {
			cause.Add("its recording was turned on again, and it has yet to take a checkpoint")
			d.fallBackAgain(&cause)
		}
	}
}

// fallBack records at the messages level from the next event on. If the process is there already, its first cause stands.
func (d *fileLayer) fallBack(cause *kernel.Text) {
	if !d.log.messages || d.log.lost && !d.cannotBeExact() {
		d.fallBackAgain(cause)
	}
	d.exposeViews()
	d.abandonCopier()
}

// fallBackAgain is fallBack for a cause that will outlast any earlier one, and so begins a segment of its own.
func (d *fileLayer) fallBackAgain(cause *kernel.Text) {
	if port.LibraryOnly {
		return // no cause outlasts its own
	}
	d.exposeViews()
	d.abandonCopier()
	if d.fallback.cause = *cause; d.begun && !d.log.lost {
		d.commitFallback()
	}
}

// fallBackForGood keeps the process at the messages level for the rest of its life.
func (d *fileLayer) fallBackForGood(cause *kernel.Text) {
	if !d.checkpoints.never {
		d.fallBackAgain(cause)
	}
	d.checkpoints.never = true
}

// cannotBeExact reports whether a checkpoint would be false if it were taken now.
func (d *fileLayer) cannotBeExact() bool {
	return d.outgrown || d.fallback.ordered > abi.Serial || d.escapesImages()
}

// escapesImages reports whether the process has state that no image describes.
func (d *fileLayer) escapesImages() bool {
	k := &d.checkpoints
	return k.never || k.unshared > 0 || d.writers.doubted > 0 || d.writers.foreign || *kernel.At[uint64](d.setup.Inexact) != 0
}

// keepFallback begins a new segment in each epoch. It also ends a hole that no checkpoint is about to end.
func (d *fileLayer) keepFallback(now int64) {
	const interval = 100_000 // µs between tries
	f, l := &d.fallback, &d.log
	if !d.escapesImages() {
		f.since = 0
	} else if f.since == 0 {
		f.since = d.clock.mono
	}
	switch putOff := ring().Delayed; {
	case !l.lost:
		if l.messages && now >= d.checkpoints.due {
			d.commitFallback()
		}
	case f.unseen || f.ordered > abi.MessagesOnly || now < f.retry || now <= ring().Wary || l.free() < l.usual()/2:
	case d.cannotBeExact():
		f.retry = now + interval
		d.commitFallback()
	case putOff != 0:
		f.retry, f.cause = now+interval, kernel.Text{}
		f.cause.Add("its checkpoint is put off: ")
		f.cause.Add(putOff.String())
		d.commitFallback()
	}
}

// commitFallback ends any hole, and begins a segment at the messages level. If the ring is full, there is a hole instead.
func (d *fileLayer) commitFallback() {
	l := &d.log
	if d.sockets.anyIsBeingWritten() { // their sockets' counts are not known yet, and no more begin while this is due
		d.checkpoints.due = 0
		return
	}
	n := abi.PutPiece(d.data[:], d.fallback.cause.Bytes())
	data := d.data[:n+d.listSockets(d.data[n:])]
	if l.lost && !l.room(uint64(2*abi.MaxOverhead+len(l.cause)+len(data))) {
		return
	}
	r := d.beginSegment(abi.Fallback)
	clear(d.statements[:])
	d.commit(&r, data)
}

// recordAtMessages is record for a process at the messages level.
func (d *fileLayer) recordAtMessages(x *exchange) {
	r, traits := &x.record, x.shape.Traits
	if traits&port.Takes != 0 {
		r.Flags &^= abi.Collect // its Pending was left out
	}
	switch {
	case r.Kind == abi.Write || r.Kind == abi.Output:
		r.Flags |= abi.Kept
		d.commit(r, x.shape.Joined(d.data[:r.Result]))
	case r.Kind == abi.Send || r.Kind == abi.Deliver:
		r.Flags |= abi.Kept
		d.commitWith(r, &abi.Contents{Data: x.call.Method(), Body: x.call.Body()})
	case r.Kind == abi.Read:
		r.Flags |= abi.Kept
		d.commitWith(r, &abi.Contents{Count: 1, Pieces: [2][]byte{x.payload.bytes()}, Data: x.pieces.bytes()})
	case x.payload.size > 0 && traits&port.WaitsOnFD != 0 && d.mannerOf(r.FD) > synchronous: // a pipe, or a socket that blocks
		d.commit(r, d.dataOf(x, x.payload.bytes()))
	default:
		d.commit(r, d.dataOf(x, nil))
	}
}

// skip leaves x out of the log. Its answer still tells the time.
func (d *fileLayer) skip(x *exchange) {
	x.recorded, x.record.Mono, x.record.Wall = true, d.clock.mono, d.clock.wall+d.clock.step
}

// worthLogging reports whether an event says anything of what the process exchanged with others.
func worthLogging(r *abi.Record, traits port.Traits) bool {
	switch r.Kind {
	case abi.Clock, abi.Timer, abi.Poll:
		return false
	case abi.Pending:
		return traits&port.Takes == 0
	case abi.Syscall:
		if r.Op >= abi.OpClock {
			return r.OnlyAsks() // package rpc needs its number
		}
		return r.Result != -kernel.EAGAIN || traits&port.WaitsOnFD == 0
	}
	return true
}

// notePart takes an OpBody that needs no answer. A serial process keeps nothing, since a replay shows the part again.
func (d *logLayer) notePart(c *port.Call) {
	if d.log.messages {
		d.clock.read()
		d.keepPart(c)
	}
}

func (d *logLayer) keepPart(c *port.Call) {
	if !d.log.lost {
		d.recordPart(c, new(abi.Record))
	}
}

// answerPart answers one that has the flag Kept; see abi.Offloaded.
func (d *fileLayer) answerPart(x *exchange) {
	x.record.Flags |= abi.Offloaded
	if !d.keepsBytes() {
		x.record.Flags |= abi.Dry
	}
	x.recorded = true
	d.recordPart(x.call, &x.record)
}

func (d *logLayer) recordPart(c *port.Call, r *abi.Record) {
	m := c.Message()
	r.Kind, r.Op, r.Flags, r.Offset, r.Result = abi.Part, abi.OpBody, r.Flags|c.Flags, m.Seq, c.Result
	r.FD, r.Stream, r.Peer, r.Conn = int32(c.Args[0]), uint64(c.Args[1]), m.Peer, m.Conn
	d.commitWith(r, &abi.Contents{Count: 2, Pieces: [2][]byte{c.Body(), c.Method()}})
}
