package check

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// longestWait is how long one end of an RPC message waits for the other, in µs.
const longestWait = 180e6

// ends are the ends of one process's messages. What it gave out is read by everyone's matchers,
// and what it took in by its own.
type ends struct {
	now, before outgoing           // this slice and the last
	unheard     map[message]moment // older sends that no delivery has claimed

	reads      []read
	deliveries []delivery

	// A client may send before it knows who is at the other end, and so the connection's number.
	// Such sends wait here, by descriptor, for the first event that does know. Those on a closed socket
	// do not, since all such sockets have the descriptor -1.
	early map[int32][]abi.Record
}

type outgoing struct {
	writes []write // in order
	sends  []send
	places map[message]int // in sends
}

// A moment is an event's place on both clocks.
type moment struct {
	seq        uint64
	time, wall int64
}

type write struct {
	moment
	size uint64
}

// A read is one that names its write, by a tag or a link. Only a tag gives the offset and the size.
type read struct {
	moment
	peer               format.ProcessID
	sent, offset, size uint64
	kept, delivery     bool
}

// A message names an RPC message alike at both ends. Its fields are whole words, which hash quickest.
type message struct{ conn, stream, reply uint64 }

type send struct {
	moment
	message
	heard uint32 // set atomically
}

type delivery struct {
	moment
	message
	peer format.ProcessID
}

func newEnds() ends {
	return ends{
		now: outgoing{places: map[message]int{}}, before: outgoing{places: map[message]int{}},
		unheard: map[message]moment{}, early: map[int32][]abi.Record{},
	}
}

// turn begins a slice, in the memory of the one before last.
func (e *ends) turn(now int64) {
	maps.DeleteFunc(e.unheard, func(_ message, at moment) bool { return at.time < now-longestWait })
	for _, s := range e.before.sends {
		if s.heard == 0 {
			e.unheard[s.message] = s.moment
		}
	}
	clear(e.before.places)
	e.before, e.now = e.now, outgoing{writes: e.before.writes[:0], sends: e.before.sends[:0], places: e.before.places}
}

func (e *ends) add(r *abi.Record) {
	if len(e.early) > 0 && (r.Conn != 0 || r.Op == syscall.SYS_CLOSE) {
		for _, send := range e.early[r.FD] {
			if send.Conn = r.Conn; send.Conn != 0 {
				e.addSend(&send)
			}
		}
		delete(e.early, r.FD)
	}
	switch {
	case r.Kind == abi.Write:
		e.now.writes = append(e.now.writes, writeOf(r))
	case r.Kind == abi.Read && r.Flags&abi.Tagged != 0:
		e.reads = append(e.reads, read{
			moment: momentOf(r), peer: format.ProcessID(r.Peer), sent: r.Sent, offset: r.Offset, size: uint64(r.Result),
			kept: r.Flags&abi.Kept != 0, delivery: format.IsDelivery(r),
		})
	case r.Kind == abi.Send && r.Conn != 0:
		e.addSend(r)
	case r.Kind == abi.Send && r.Flags&abi.Reply == 0 && r.FD >= 0 && len(e.early[r.FD]) < maxEarly:
		e.early[r.FD] = append(e.early[r.FD], *r)
	case r.Kind == abi.Deliver && r.Conn != 0:
		e.deliveries = append(e.deliveries, delivery{moment: momentOf(r), message: messageOf(r), peer: format.ProcessID(r.Peer)})
	}
}

// maxEarly bounds the early sends of one descriptor. One that leads outside has no other kind.
const maxEarly = 4096

func (e *ends) addSend(r *abi.Record) {
	e.now.places[messageOf(r)] = len(e.now.sends)
	e.now.sends = append(e.now.sends, send{moment: momentOf(r), message: messageOf(r)})
}

// claim returns when a message was sent, if that is remembered.
func (e *ends) claim(m message) (moment, bool) {
	for _, o := range [...]*outgoing{&e.now, &e.before} {
		if i, found := o.places[m]; found {
			atomic.StoreUint32(&o.sends[i].heard, 1)
			return o.sends[i].moment, true
		}
	}
	at, found := e.unheard[m]
	return at, found
}

// write returns a write of the last two slices.
func (e *ends) write(seq uint64) (write, bool) {
	if w := e.now.writes; len(w) > 0 && w[0].seq <= seq {
		return findWrite(w, seq)
	}
	return findWrite(e.before.writes, seq)
}

func findWrite(writes []write, seq uint64) (write, bool) {
	i, found := slices.BinarySearchFunc(writes, seq, func(w write, seq uint64) int { return cmp.Compare(w.seq, seq) })
	if !found {
		return write{}, false
	}
	return writes[i], true
}

func momentOf(r *abi.Record) moment { return moment{seq: r.Seq, time: r.Time, wall: r.Mono + r.Wall} }

func writeOf(r *abi.Record) write { return write{moment: momentOf(r), size: uint64(max(r.Result, 0))} }

func messageOf(r *abi.Record) message {
	return message{conn: r.Conn, stream: r.Stream, reply: uint64(r.Flags & abi.Reply)}
}
