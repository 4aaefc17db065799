package inspect

import (
	"encoding/binary"

	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// Wires follows a process's connections that carry no RPCs, through consecutive events. It puts their plain bytes
// in the place of TLS's, and decodes the protocols of stores and queues.
type Wires struct {
	prepared protocols.Prepared
	open     map[int32]*Wire

	inherited map[int32]*Wire // those that were open at the start; nil unless a wireSeams is to resume them
	heldBytes int             // by all of those
}

// A Wire is one connection.
type Wire struct {
	Accepted bool // its peer began it

	session     *protocols.Session
	conn        uint64 // 0 if it is not known
	carriesRPCs bool
	turns       int // how often the direction has changed
	lastKind    abi.Kind
	start       wireStart
	secure      bool // crypto/tls shows its plain bytes
	out, in     tlsRecords
	unsent      []byte      // plain bytes, which the next write carries
	lastRead    *abi.Record // nil if that was of RPCs
	// readShown says that some of lastRead has been decrypted, and readAssumed that it is not the true read.
	readShown, readAssumed bool
}

// A Passage is what one read or write carried.
type Passage struct {
	Wire *Wire
	// Plain is empty if the event had only TLS's own bytes, or ciphertext whose plain bytes are in another Passage.
	Plain []byte
	protocols.Decoded

	// early says that the protocol is not yet known, so that this may be the rest of an exchange with a store.
	early    bool
	overlaps bool // as its session was told
}

// NewWires returns Wires for the events from a segment's start on.
func (in *Inspector) NewWires(s *window.Segment) *Wires {
	return &Wires{open: map[int32]*Wire{}, prepared: func(name string) (string, []byte, bool) { return in.preparedStatement(s, name) }}
}

// IsRaw reports whether r is a read or a write that carries no RPCs.
func IsRaw(r *abi.Record) bool {
	return (r.Kind == abi.Read || r.Kind == abi.Write) && r.Flags&abi.Carrier == 0
}

func (w *Wires) wire(fd int32) *Wire {
	if w.open[fd] == nil {
		w.open[fd] = &Wire{session: &protocols.Session{Prepared: w.prepared}}
	}
	return w.open[fd]
}

// Event takes the next event, with its bytes. The Passage has a Wire only if the event IsRaw.
func (w *Wires) Event(r *abi.Record, bytes []byte) Passage {
	switch {
	case IsRaw(r):
		return w.pass(w.wire(r.FD), r, bytes)
	case r.BeginsSegment():
		for d, _, _, rest, ok := abi.NextDescriptor(r.Descriptors()); ok; d, _, _, rest, ok = abi.NextDescriptor(rest) {
			if d.Type != abi.Stream {
				continue
			}
			c := w.wire(d.FD)
			c.Accepted, c.conn = d.Traits&abi.IsDialled == 0, d.Conn
			if w.inherited != nil && !c.Accepted {
				w.inherited[d.FD], c.start = c, wireStart{growing: true, inherited: true}
			}
		}
	case isOfRPCs(r):
		w.noteRPCs(r.FD)
	case r.Kind != abi.Syscall:
	case r.Op == kernel.SysClose:
		delete(w.open, r.FD)
	case (r.Op == kernel.SysAccept4 || r.Op == kernel.SysAccept) && r.Result >= 0:
		w.open[int32(r.Result)] = &Wire{Accepted: true, session: new(protocols.Session)}
	}
	return Passage{Plain: bytes}
}

// isOfRPCs reports whether an event shows that its descriptor carries RPCs.
func isOfRPCs(r *abi.Record) bool {
	moves := r.Kind == abi.Read || r.Kind == abi.Write || r.Kind == abi.Syscall && r.Op == kernel.SysRead
	return moves && r.Flags&abi.Carrier != 0 || r.Op == abi.OpSend || r.Op == abi.OpDeliver
}

func (w *Wires) noteRPCs(fd int32) {
	if c := w.open[fd]; c != nil {
		c.unsent, c.lastRead, c.carriesRPCs, c.start = c.unsent[:0], nil, true, wireStart{}
	}
}

func (w *Wires) pass(c *Wire, r *abi.Record, bytes []byte) Passage {
	c.conn, c.carriesRPCs = r.Conn, false
	if r.Kind == abi.Read {
		c.lastRead = new(*r)
		c.lastRead.Data, c.readShown, c.readAssumed = nil, false, false
		if c.in.follow(bytes) && c.secure {
			bytes = nil
		}
		return w.decode(c, r, bytes)
	}
	if isTLS := c.out.follow(bytes); isTLS && c.secure || len(c.unsent) > 0 {
		bytes, c.unsent = c.unsent, nil
	}
	return w.decode(c, r, bytes)
}

func (w *Wires) decode(c *Wire, r *abi.Record, plain []byte) Passage {
	const mostEarlyTurns = 3 // the rest of a request, its answer, and the next request
	if c.Accepted || len(plain) == 0 {
		return Passage{Wire: c, Plain: plain}
	}
	if r.Kind != c.lastKind {
		c.turns, c.lastKind = c.turns+1, r.Kind
	}
	p := Passage{Wire: c, Plain: plain, overlaps: c.session.Overlaps && r.Kind == abi.Write}
	p.Decoded = feed(c.session, r, plain)
	p.early = p.Protocol == "" && c.turns <= mostEarlyTurns
	w.hold(c, r, &p)
	return p
}

func feed(s *protocols.Session, r *abi.Record, plain []byte) protocols.Decoded {
	if r.Kind == abi.Write {
		return s.Wrote(r.Seq, plain)
	}
	return s.Read(r.Seq, plain)
}

// assumeRead has the plain bytes that come next belong to some event, if their own read was before the first event or has had its share.
func (w *Wires) assumeRead(fd int32, at *abi.Record) {
	if c := w.wire(fd); !c.carriesRPCs && (c.lastRead == nil || c.readShown) {
		c.readAssumed = true
		c.lastRead = &abi.Record{
			Kind: abi.Read, Op: kernel.SysRead, FD: fd, Conn: c.conn, Seq: at.Seq, Time: at.Time, Mono: at.Mono, Wall: at.Wall,
			Stream: uint64(fd) + 1, // that tells it from the event itself, and from other descriptors' bytes
		}
	}
}

// Part takes the next part. If that is what a raw read has been decrypted to, it returns that read.
func (w *Wires) Part(of *abi.Record, part []byte) (read *abi.Record, p Passage) {
	if of.Seq == abi.StatementOf && string(part) == abi.Overlaps {
		w.wire(of.FD).session.Overlaps = true
	} else if of.Seq == abi.StatementOf {
		w.wire(of.FD).session.Recall(part)
	}
	if of.Seq != abi.Decrypted {
		return nil, p
	}
	c := w.wire(of.FD)
	if !c.secure { // what has passed so far was ciphertext
		c.secure, c.start.passages, c.turns, c.lastKind = true, nil, 0, 0
	}
	if abi.PartTraits(of.Result)&abi.Outgoing != 0 {
		c.unsent = append(c.unsent, part...)
		return nil, p
	}
	if c.lastRead == nil || len(part) == 0 {
		return nil, p
	}
	c.readShown = true
	return c.lastRead, w.decode(c, c.lastRead, part)
}

// tlsRecords follows the framing of one direction of TLS.
type tlsRecords struct {
	header []byte // as much of one as has passed
	left   int    // of the record that it heads
	found  bool   // a header has been seen
}

// follow reports whether the next bytes are all within TLS's records. If not, it begins again with the next.
// Until it has seen a header it takes them to be, since the first bytes may come from the middle of a record.
func (t *tlsRecords) follow(b []byte) bool {
	const headerSize, firstType, lastType, major = 5, 20, 23, 3
	for len(b) > t.left {
		b, t.left = b[t.left:], 0
		n := min(len(b), headerSize-len(t.header))
		t.header, b = append(t.header, b[:n]...), b[n:]
		if t.header[0] < firstType || t.header[0] > lastType || len(t.header) > 1 && t.header[1] != major {
			t.header = t.header[:0]
			return !t.found
		}
		if len(t.header) == headerSize {
			t.header, t.left, t.found = t.header[:0], int(binary.BigEndian.Uint16(t.header[3:])), true
		}
	}
	t.left -= len(b)
	return true
}
