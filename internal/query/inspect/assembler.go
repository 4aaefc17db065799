package inspect

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/query/decode"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// An eventContent is an event, and what it said.
type eventContent struct {
	segment *window.Segment
	record  abi.Record
	head    uint64 // for an RPC message or a part of one: the number of its Send or Deliver, or 0 for a part that opens a call
	// part says that this is a later part of a body. Its record has the number and times of the write
	// or read by which the part passed, and is otherwise like the message's.
	part bool

	said, metadata []byte
	trace          string
	operations     protocols.Decoded // of a read or a write
	named          *OperationNames   // those, if it was found elsewhere
	early          *Wire             // its connection, if its Passage was early

	// through, if not 0, is a later event until which a whole body was still being sent or delivered.
	through uint64
	began   int64           // by the assembler's clock
	parts   []*eventContent // of a message that is still open
	merged  bool            // it is a part that has been given back to its message
	later   []laterPart     // of a whole body: the parts that it was given

	// Only a search for Streams sets these. See a Message's Later and Unframed.
	streamed []streamedPart
	unframed []byte

	isAsSent bool // see Search.AsSent

	// noInput says, of a part that was sent, that its process took nothing in between the head and the part.
	noInput bool

	// carriers, of a whole body that has the text that was sought in a later part, are all its parts that have it.
	carriers []*eventContent

	before  []byte        // the start of the text that was sought, if that was in earlier events
	decoded decode.Result // where the text was, if that was beneath an encoding
	linking bool          // it was kept as a reply, and not for its text
	// untyped says that it was found as a protocols.Value, and withdrawn that a better decoding has since ruled that out.
	untyped, withdrawn bool

	textBegan int64 // as a caches.Hit's Began
	// lastSeq and lastTime are of the last event by which any of a body's bytes passed, as far as is known.
	lastSeq  uint64
	lastTime int64
}

func (u *eventContent) stamp() causal.Stamp { return stamp(u.segment, &u.record) }

type contentID struct {
	causal.ID
	head, stream uint64
}

func (u *eventContent) id() contentID { return contentID{u.stamp().ID, u.head, u.record.Stream} }

func (u *eventContent) clone() *eventContent {
	c := *u
	c.said, c.metadata, c.parts, c.later = slices.Clone(u.said), slices.Clone(u.metadata), nil, nil
	return &c
}

const (
	// maxBody bounds one eventContent. A longer body goes on in another.
	maxBody = 4 << 20
	// assemblyTimeout is how long an eventContent can be added to, in µs of the assembler's clock.
	assemblyTimeout = 250_000
	// These bound the eventContents of one segment that can be added to.
	maxOpen, maxOpenBytes = 4096, 4 * maxBody
)

// An assembler puts the parts of bodies with the events that they belong to, in the replay of one segment.
//
// Only the head of an RPC message is an event. A part stays with it if nothing has happened since that
// the part could depend on. Any other part belongs to the socket's next write if it is being sent, and to
// the socket's latest read if it is being delivered. So it is placed after its causes and before its
// effects, however long its stream has been open. A body that ends within assemblyTimeout is no stream, though,
// and neither is what comes in that time of one with a fixed length: those stay whole, and say when they ended.
// A search takes them apart again where that would put a text out of order; see carriers.go.
type assembler struct {
	segment *window.Segment
	tally   *tally
	emit    func(*eventContent) error // the eventContent is valid only during the call

	open       []*eventContent // in order
	openBytes  int
	spare      []*eventContent
	latest     map[uint64]*eventContent  // of those that are open or unwritten, by head
	heads      map[uint64]*eventContent  // the messages that are open
	unwritten  map[int32][]*eventContent // parts that wait for a write, by descriptor
	grown      map[int32][]*eventContent // likewise, all that have been added to
	reads      map[int32]abi.Record      // the latest of each carrier
	decoders   map[uint64]*decode.Body   // by head
	unreadable map[uint64]bool           // compressed bodies that are not being decoded, by head
	openings   map[opener]*eventContent  // metadata that may yet prove to go with a message
	rawReads   map[int32]*rawRead
	wires      *Wires
	asSent     bool // see Search.AsSent

	// clock counts the time that the process has waited, and a little for each other event, so that a
	// stall does not cut a body in parts.
	clock   int64
	last    abi.Record
	barrier uint64 // the latest event that what is sent next may depend on
	input   uint64 // the latest that may have brought something from another process
}

func (in *Inspector) newAssembler(s *window.Segment, tally *tally, emit func(*eventContent) error) *assembler {
	if s.Process.Legacy {
		tally.add(recordedByLegacy, s.Process.Event(s.First), 1)
	}
	return &assembler{
		segment: s, tally: tally, emit: emit, last: abi.Record{Seq: s.First, Time: s.From, Mono: s.From},
		latest: map[uint64]*eventContent{}, heads: map[uint64]*eventContent{},
		grown: map[int32][]*eventContent{}, unwritten: map[int32][]*eventContent{}, reads: map[int32]abi.Record{}, decoders: map[uint64]*decode.Body{},
		unreadable: map[uint64]bool{}, openings: map[opener]*eventContent{}, rawReads: map[int32]*rawRead{}, wires: in.NewWires(s),
	}
}

// observe is called for every event, and makes an eventContent of each that is wanted.
func (a *assembler) observe(r *abi.Record, said []byte, wanted bool) error {
	if gap := r.Time - a.last.Time; r.Op == abi.OpWait {
		a.clock += gap
	} else {
		a.clock += min(gap, 1000)
	}
	a.last = *r
	a.last.Data = nil
	if r.Kind != abi.Clock && r.Op != abi.OpPreempt {
		a.barrier = r.Seq
	}
	switch r.Kind {
	case abi.Clock, abi.Timer, abi.Poll, abi.Write, abi.Send, abi.Output:
	default:
		if !r.ListsFaults() {
			a.input = r.Seq
		}
	}
	switch {
	case r.Kind == abi.Read && r.Flags&abi.Carrier != 0:
		a.reads[r.FD] = a.last
	case r.Kind == abi.Write, r.Op == kernel.SysClose:
		a.written(r.FD)
	}
	if isOfRPCs(r) {
		a.dropAssumedRead(r.FD)
	}
	passage := a.wires.Event(r, said)
	if said = passage.Plain; wanted {
		u := a.newEventContent()
		u.record, u.said, u.isAsSent = *r, append(u.said, said...), a.asSent
		if passage.Wire != nil {
			a.passed(u, passage)
		}
		if r.Kind == abi.Send || r.Kind == abi.Deliver {
			u.head, a.latest[r.Seq], a.heads[r.Seq] = r.Seq, u, u
			if opening := a.openings[openerOf(r)]; opening != nil {
				opening.merged = true // the message brings the same metadata
			}
		}
		if u.record.Data = nil; r.Kind != abi.Read {
			u.record.Data = slices.Clone(r.Data)
		}
		a.open, a.openBytes = append(a.open, u), a.openBytes+len(said)
	}
	if r.Seq == a.segment.Last && r.Kind == abi.Exit { // after any other event, more parts may come
		return a.finish()
	}
	return a.release(r.Seq == a.segment.Last)
}

func (a *assembler) newEventContent() *eventContent {
	n := len(a.spare) - 1
	if n < 0 {
		return &eventContent{segment: a.segment, began: a.clock}
	}
	u := a.spare[n]
	a.spare, *u = a.spare[:n], eventContent{segment: a.segment, began: a.clock, said: u.said[:0]}
	return u
}

// grow notes that a part is being added to an eventContent. One that is being sent passes only with the next write.
func (a *assembler) grow(u *eventContent, of *abi.Record) {
	u.reach(a.last.Seq, a.last.Time)
	if grown := a.grown[of.FD]; abi.PartTraits(of.Result)&abi.Outgoing != 0 && (len(grown) == 0 || grown[len(grown)-1] != u) {
		a.grown[of.FD] = append(grown, u)
	}
}

func (u *eventContent) reach(seq uint64, time int64) {
	u.lastSeq, u.lastTime = max(u.lastSeq, seq), max(u.lastTime, time)
}

// written gives the parts that wait for a descriptor to the latest event.
func (a *assembler) written(fd int32) {
	for _, u := range a.grown[fd] {
		u.reach(a.last.Seq, a.last.Time)
	}
	delete(a.grown, fd)
	for _, u := range a.unwritten[fd] {
		u.noInput = a.input < u.head
		if u.place(&a.last); !u.merged {
			a.open = append(a.open, u)
		}
	}
	delete(a.unwritten, fd)
}

func (u *eventContent) place(at *abi.Record) {
	r := &u.record
	r.Seq, r.Time, r.Mono, r.Wall = at.Seq, at.Time, at.Mono, at.Wall
	if at.Conn == r.Conn && at.FD == r.FD {
		r.Peer, r.Flags = cmp.Or(r.Peer, at.Peer), r.Flags|at.Flags&abi.Tagged
	}
}

// part is called for each part, after the events that come before it.
func (a *assembler) part(of *abi.Record, part []byte) error {
	head := of.Seq &^ (abi.TraceOf | abi.MetadataOf)
	switch {
	case isPlain(of):
		a.decrypted(of, part)
	case of.Seq&abi.TraceOf != 0: // it comes straight after its message
		if u := a.latest[head]; u != nil {
			u.trace = string(part)
		}
	case head == 0:
		a.opening(of, part)
	case abi.PartTraits(of.Result)&abi.Ended != 0:
		a.end(head)
	case of.Seq&abi.MetadataOf != 0:
		u := a.home(head, of)
		a.grow(u, of)
		u.metadata = append(u.metadata, part...)
	case abi.PartTraits(of.Result)&abi.Encoded != 0 && !a.asSent:
		return a.decode(head, of, part)
	default:
		return a.add(head, of, part)
	}
	return nil
}

// An opener is one direction of a gRPC call.
type opener struct {
	call
	kind abi.Kind
}

func openerOf(r *abi.Record) opener { return opener{callOf(r), r.Kind} }

// opening adds the metadata that opens one direction of a gRPC call. It is a part by itself, unless a message follows within assemblyTimeout.
func (a *assembler) opening(of *abi.Record, lines []byte) {
	u := a.home(0, of)
	delete(a.latest, 0)
	u.metadata, a.openings[openerOf(&u.record)] = slices.Clone(lines), u
}

// end gives a message that is still open the parts of its body.
func (a *assembler) end(head uint64) {
	if a.stopDecoding(head) {
		a.noteUndecoded()
	}
	whole := a.heads[head]
	if whole == nil || len(whole.parts) == 0 {
		return
	}
	for _, u := range whole.parts {
		whole.absorb(u)
		whole.said, whole.metadata = append(whole.said, u.said...), append(whole.metadata, u.metadata...)
		u.said = nil
	}
	whole.parts, whole.through, a.latest[head] = nil, a.last.Seq, whole
}

func (a *assembler) add(head uint64, of *abi.Record, part []byte) error {
	u := a.home(head, of)
	a.grow(u, of)
	u.said, a.openBytes = append(u.said, part...), a.openBytes+len(part)
	if a.openBytes > maxOpenBytes && u.record.Seq == 0 {
		a.written(of.FD)
	}
	return a.release(false)
}

// home returns the eventContent that the next part of a message belongs to.
func (a *assembler) home(head uint64, of *abi.Record) *eventContent {
	a.dropAssumedRead(of.FD)
	traits := abi.PartTraits(of.Result)
	read, hasRead := a.reads[of.FD]
	hasRead = hasRead && (read.Conn == of.Conn || read.Conn == 0 || of.Conn == 0) // the descriptor may be another socket's by now
	outgoing := traits&abi.Outgoing != 0
	takesMore := func(u *eventContent) bool {
		if outgoing {
			return u.record.Seq == 0 || !u.part && a.barrier <= head
		}
		return !hasRead || read.Seq <= u.record.Seq
	}
	newPart := func() *eventContent {
		u := a.newEventContent()
		u.head, u.part, u.record = head, true, abi.Record{
			Kind: abi.Deliver, Op: abi.OpDeliver, Flags: of.Flags & abi.Reply,
			FD: of.FD, Peer: of.Peer, Conn: of.Conn, Stream: of.Stream, Data: slices.Clone(of.Data),
		}
		switch {
		case outgoing:
			u.record.Kind, u.record.Op = abi.Send, abi.OpSend
			a.unwritten[of.FD] = append(a.unwritten[of.FD], u)
		case hasRead:
			u.place(&read)
		default:
			u.place(&a.last)
		}
		return u
	}
	if u := a.latest[head]; u != nil && len(u.said) < maxBody {
		switch {
		case takesMore(u):
			return u
		case !u.part && traits&abi.Sized != 0:
			if n := len(u.later); n == 0 || !takesMore(u.later[n-1].eventContent) {
				u.absorb(newPart())
			}
			u.through = a.last.Seq
			return u
		}
	}
	u := newPart()
	a.latest[head] = u
	if whole := a.heads[head]; whole != nil {
		whole.parts = append(whole.parts, u)
	}
	if !outgoing {
		a.open = append(a.open, u)
	}
	return u
}

// release emits the eventContents that are complete. At the segment's end, that is all but the last event's.
func (a *assembler) release(ending bool) error {
	for len(a.open) > 0 {
		u := a.open[0]
		current := a.latest[u.head] == u || a.heads[u.head] == u
		opens := u.part && a.openings[openerOf(&u.record)] == u
		current = current || opens && !u.merged || a.awaitsPlainBytes(u)
		waits := current && (u.record.Seq == a.last.Seq || !ending && a.clock-u.began <= assemblyTimeout)
		if waits && len(a.open) <= maxOpen && a.openBytes <= maxOpenBytes {
			break
		}
		if a.latest[u.head] == u {
			delete(a.latest, u.head)
		}
		if opens {
			delete(a.openings, openerOf(&u.record))
		}
		delete(a.heads, u.head)
		if read := a.rawReads[u.record.FD]; read != nil && read.eventContent == u {
			delete(a.rawReads, u.record.FD)
		}
		a.open[0], a.open, a.openBytes = nil, a.open[1:], a.openBytes-len(u.said)
		if u.merged {
			continue
		}
		for _, part := range u.later {
			if part.record.Seq == 0 { // its write has yet to come
				part.place(&a.last)
			}
			u.reach(part.record.Seq, part.record.Time)
		}
		if err := a.emit(u); err != nil {
			return err
		}
		if cap(u.said) <= 4<<10 {
			a.spare = append(a.spare, u)
		}
	}
	if ending {
		a.spare = nil
	}
	return nil
}

// finish emits all that is left, when the segment's replay is over.
func (a *assembler) finish() error {
	for fd := range a.unwritten {
		a.written(fd)
	}
	for head := range a.decoders {
		if a.stopDecoding(head) {
			a.noteUndecoded()
		}
	}
	clear(a.openings)
	clear(a.latest)
	clear(a.heads)
	clear(a.rawReads)
	return a.release(true)
}
