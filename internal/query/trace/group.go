package trace

import (
	"cmp"
	"math"
	"slices"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// This file turns one life's events into the spans of that process, before any are joined into a tree. What makes a span
// depends on what is known of its connection:
//
// An RPC is one span on each side, from its request to its last reply; but each message of a stream of requests is its own. So
// is each decoded operation of a store or a queue. In an unknown protocol, writes to an outside server and the reads that
// follow them are taken for a call, and any other read or write stands alone.

// A grouper puts a life's sends and deliveries into spans.
type grouper struct {
	*life
	tracer     *Tracer
	wires      *inspect.Wires
	calls      map[callKey]*node
	early      map[callKey][]*step // the faults and the opening of a call whose request is yet to be delivered
	unanswered map[int32][]*node   // by descriptor; some may have been answered since
	known      map[*inspect.Wire]*wire
	byConn     map[uint64]*wire
	consumed   map[int32]bool  // the descriptors that have brought work
	undecoded  map[uint64]bool // the writes on textual wires that are in no operation
	operations map[*protocols.Operation]bool
}

// A wire is what a whole life shows of a connection that carries bytes other than RPCs.
type wire struct {
	exchange *node // the latest
	decoded  bool  // it has had an operation of a store or a queue
	textual  bool  // its protocol is one of lines of text, which another may resemble
	opaque   bool  // it has had a write that is no part of TLS's handshake, and no RPC has followed
}

// A callKey names one side of an RPC, by its descriptor or, since that may close first, by its connection.
type callKey struct {
	fd           int32
	conn, stream uint64
	serves       bool
}

func newGrouper(t *Tracer, l *life) *grouper {
	return &grouper{
		life: l, tracer: t, wires: t.in.NewWires(l.segments[0]),
		calls: map[callKey]*node{}, early: map[callKey][]*step{}, unanswered: map[int32][]*node{}, consumed: map[int32]bool{},
		known: map[*inspect.Wire]*wire{}, byConn: map[uint64]*wire{}, operations: map[*protocols.Operation]bool{}, undecoded: map[uint64]bool{},
	}
}

// statusPlace is the place in its stream of the status that ends a gRPC call.
const statusPlace = math.MaxUint32

func isGRPC(r *abi.Record) bool { return len(r.Data) > 0 && r.Data[0] == '/' }

// hasStatus reports whether r is a reply whose first line is its status.
func hasStatus(r *abi.Record) bool {
	return (r.Kind == abi.Send || r.Kind == abi.Deliver) && r.Flags&abi.Reply != 0 && (!isGRPC(r) || uint32(r.Stream) == statusPlace)
}

func (g *grouper) add(s *window.Segment, e *step) {
	if e.Kind == 0 {
		g.addPart(e)
		return
	}
	g.events[e.Seq] = e
	if len(e.identifiers) > 0 {
		g.messages = append(g.messages, e)
	}
	switch p := g.wires.Event(&e.Record, e.bytes); {
	case p.Wire != nil:
		if g.addOperations(e.FD, p); !g.wire(p.Wire).decoded {
			g.addBytes(s, e, p)
		} else if e.Kind == abi.Write && g.wire(p.Wire).textual && len(p.Plain) > 0 && len(p.Operations) == 0 {
			g.undecoded[e.Seq] = true
		}
	case e.Op == abi.OpSend || e.Op == abi.OpDeliver:
		if w := g.byConn[e.Conn]; w != nil {
			w.opaque = false
		}
		g.addMessage(e)
	case e.EndsInput() && g.consumed[e.FD]:
		g.hangUps[e.Seq] = true
	case e.Op == kernel.SysClose:
		delete(g.consumed, e.FD)
		for _, n := range g.unanswered[e.FD] {
			n.closed = e.Time
		}
		delete(g.unanswered, e.FD)
	}
}

func (g *grouper) wire(w *inspect.Wire) *wire {
	if g.known[w] == nil {
		g.known[w] = new(wire)
	}
	return g.known[w]
}

func (g *grouper) addPart(part *step) {
	if part.Seq&abi.TraceOf == 0 {
		_, p := g.wires.Part(&part.Record, part.bytes)
		g.addOperations(part.FD, p)
		return
	}
	if e := g.events[part.Seq&^abi.TraceOf]; e != nil {
		if n := g.calls[keysOf(e)[0]]; n != nil {
			n.traceID, _ = ParseTraceparent(string(part.bytes))
		}
	}
}

func (g *grouper) newNode(kind Kind, fd int32) *node {
	n := &node{life: g.life, kind: kind}
	g.nodes = append(g.nodes, n)
	if kind == Client {
		g.unanswered[fd] = append(g.unanswered[fd], n)
	}
	return n
}

func keysOf(e *step) []callKey {
	serves := (e.Op == abi.OpSend) == (e.Flags&abi.Reply != 0)
	keys := []callKey{{fd: e.FD, stream: e.Stream >> 32, serves: serves}}
	if e.Conn != 0 {
		keys = slices.Insert(keys, 0, callKey{conn: e.Conn, stream: e.Stream >> 32, serves: serves})
	}
	return keys
}

func (g *grouper) addMessage(e *step) {
	keys, isReply := keysOf(e), e.Flags&abi.Reply != 0
	byFD := keys[len(keys)-1]
	n := cmp.Or(g.calls[keys[0]], g.calls[byFD])
	begins := !isReply && (uint32(e.Stream) == 0 || e.Opens() || e.IsHead() && e.Kind == abi.Fault)
	switch {
	case e.Kind == abi.Send || e.Kind == abi.Deliver:
	case begins:
		g.early[byFD] = append(g.early[byFD], e)
		return
	case n != nil:
		n.marks = append(n.marks, e)
		if e.FailsReply() {
			n.answered, n.failedAt = true, e.Time
		}
		fallthrough
	default:
		return
	}
	if begins || n == nil {
		n = g.newNode(map[bool]Kind{true: Server, false: Client}[byFD.serves], e.FD)
		n.marks = g.early[byFD]
		delete(g.early, byFD)
	}
	for _, key := range keys {
		if key.fd >= 0 {
			g.calls[key] = n
		}
	}
	n.events = append(n.events, e)
	if isReply {
		n.answered = true
	} else {
		n.requests = int(uint32(e.Stream)) + 1
	}
}

func (g *grouper) addOperations(fd int32, p inspect.Passage) {
	for _, o := range p.Operations {
		if g.operations[o] {
			continue
		}
		g.operations[o], g.wire(p.Wire).decoded = true, true
		g.wire(p.Wire).textual = o.Protocol == protocols.Redis || o.Protocol == protocols.NATS || o.Protocol == protocols.Memcached
		takes := o.Record != (protocols.Record{})
		if o.Protocol == protocols.NATS && !takes && len(o.Puts) == 0 {
			continue
		}
		n := g.newNode(Client, fd)
		n.operation = o
		if o.Protocol == protocols.NATS {
			n.kind, n.identity = Producer, recordIdentity|uint64(len(g.nodes))
		} else if takes {
			n.identity = takenIdentity | uint64(len(g.nodes))
		}
	}
}

// addBytes takes a read or a write in an unknown protocol. With an outside server, some writes and the reads that follow
// them are taken for a call. Any other is a message by itself.
func (g *grouper) addBytes(s *window.Segment, e *step, p inspect.Passage) {
	w := g.wire(p.Wire)
	if e.Kind == abi.Write && e.Conn != 0 && len(p.Plain) > 0 && !beginsTLS(p.Plain) {
		w.opaque, g.byConn[e.Conn] = true, w
	}
	n := w.exchange
	_, isRecorded := g.tracer.links.Peer(s, &e.Record)
	switch isCall := !p.Wire.Accepted && !isRecorded; {
	case e.Kind == abi.Read && isCall && n != nil:
		n.answered = true
	case e.Kind == abi.Read:
		n = g.newNode(Consumer, e.FD)
		n.answered = !p.Wire.Accepted && e.Conn != 0 // it is itself an answer, and begins no work
		g.consumed[e.FD] = !n.answered
	case !isCall:
		n = g.newNode(Producer, e.FD)
	case n == nil || n.answered:
		n = g.newNode(Client, e.FD)
		n.wire, w.exchange = w, n
	}
	n.events = append(n.events, e)
}

func beginsTLS(b []byte) bool {
	const firstType, lastType, major = 20, 23, 3
	return len(b) > 1 && b[0] >= firstType && b[0] <= lastType && b[1] == major
}

// splitExchanges takes apart the exchanges whose writes were made for different requests, as on a connection that
// gets no replies. The reads stay with the last writes, and the others become messages.
func (l *life) splitExchanges() {
	for _, n := range l.nodes {
		if n.wire == nil {
			continue
		}
		for i := 1; i < len(n.events) && n.events[i].Kind == abi.Write; i++ {
			before, _ := l.work.Causes(n.events[i-1].Seq)
			if causes, _ := l.work.Causes(n.events[i].Seq); slices.Equal(before, causes) {
				continue
			}
			part := &node{life: l, kind: Producer, events: n.events[:i:i], identity: n.identity, wire: n.wire}
			for _, e := range part.events {
				l.nodesOf[e.Seq] = []*node{part}
			}
			l.nodes = append(l.nodes, part)
			n.events, n.identity, i = n.events[i:], n.events[i].Seq, 0
		}
	}
	slices.SortStableFunc(l.nodes, byFirstEvent)
}

// finish gives the operations their events, and takes apart the calls that have a stream of requests. One of
// those may serve many requests, so each of its messages is a span.
func (g *grouper) finish() {
	var whole []*node
	for _, n := range g.nodes {
		if o := n.operation; o != nil {
			if o.IsUnpaired() && len(o.Writes) == 0 { // it may not be a record at all
				continue
			} else if o.IsUnpaired() {
				o.Reads, o.Answer, o.Outcome, o.Failed, o.Answered = nil, "", "unknown", false, true
				o.Puts = slices.DeleteFunc(slices.Clone(o.Puts), func(r protocols.Record) bool { return r.Kind == protocols.Streamed }) // its id is the answer
			}
			for _, seq := range slices.Sorted(slices.Values(slices.Concat(o.Writes, o.Reads))) {
				n.events = append(n.events, g.events[seq])
				delete(g.undecoded, seq)
			}
			if n.answered = o.Answered; len(o.Writes) == 0 {
				n.kind = Consumer
			}
		}
		if n.requests <= 1 {
			whole = append(whole, n)
			continue
		}
		for _, e := range n.events {
			item := &node{life: g.life, kind: Producer, events: []*step{e}}
			if e.Kind == abi.Deliver {
				item.kind, item.answered = Consumer, n.kind == Client
			}
			whole = append(whole, item)
		}
	}
	for seq := range g.undecoded {
		whole = append(whole, &node{life: g.life, kind: Producer, events: []*step{g.events[seq]}, wire: &wire{opaque: true}})
	}
	g.nodes = whole
}
