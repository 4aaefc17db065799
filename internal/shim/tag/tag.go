// Package tag encodes the causal metadata that travels between recorded processes.
//
// An HTTP or gRPC message may carry a Header. All other tags go beside the service's sockets: each process has one UDP socket for them, and each
// Message is one datagram:
//
//	message   | MAC:8 | kind and flags:1 | flow:8 | hello, if flagged | body |
//	hello     | process:8 | host:8 | port:2 | cluster | handle | origin, if from the dialler | name | service |
//	origin    | conn less process | since | proof |
//
// The body depends on the kind, and some kinds have none:
//
//	tag       | offset | size | seq | time | epoch | sum |
//	dialling  | conn:8 | port:2 | since, in units of 2^20 µs |
//	challenge | proof |
//
// Fixed-size numbers are little-endian, and the others are varints. A name is a byte of length and then
// the text; if that byte's top bit is set, the service is the start of the name. Such a long message does
// not depend on those before it, since any may be lost. short.go has a smaller form for most writes.
//
// The MAC is keyed by the fleet's secret. It covers the rest of the message and the connection's
// number, so a message is valid for one direction of one connection.
package tag

import "reprise.dev/reprise/internal/shim/abi"

// A Kind says what a Message announces.
type Kind uint8

// The kinds of message.
const (
	Dialling  Kind = iota // the sender is about to connect to the port that Flow names
	Open                  // only a Hello
	Stop                  // the sender no longer counts the connection's bytes, and sends no more tags
	Write                 // a write to a stream
	End                   // a close or a shutdown; only the Tag's Time is set
	Datagram              // a datagram
	Unsent                // the kernel refused the datagram with this Seq; or, with Resync, a datagram's message was missed
	Challenge             // asks the dialler to return the Hello's Proof, or returns it
)

// HasTag reports whether messages of the kind hold a Tag.
func (k Kind) HasTag() bool { return k >= Write && k <= Unsent }

// OfStream reports whether messages of the kind concern one connection.
func (k Kind) OfStream() bool { return k != Dialling && k != Datagram && k != Unsent }

// Flags qualify a Message.
type Flags uint8

// The flags.
const (
	Greets  Flags = 8 << iota // it has a Hello
	Dialler                   // the sender began the connection
	Knows                     // the sender has the receiver's Hello
	Unsure                    // the kernel may take fewer bytes; a second message with this Seq will tell
	Resync                    // the sender has missed a message, and cannot decode short ones

	// LongOnly, with Resync in an Open, asks for no short messages for a time.
	LongOnly = Unsure
	// NotYours, in a Stop, says that the connection has gone to another process that shares the port.
	NotYours = Unsure
	// SameSource, in a Datagram to a shared port, says that it leaves from this message's IP address, which the Sum has yet to include.
	SameSource = Unsure
	// Relayed, in an Unsent with no Hello, says that the Tag has a Relay's time, and its age as the Offset. 0.4 ignores it.
	Relayed = Unsure

	kindMask = 7
)

// A Sender identifies a process.
type Sender struct {
	Process uint64
	Host    uint64
	Port    uint16 // where it receives tags
	Cluster uint8
}

// A Hello introduces a sender.
type Hello struct {
	Sender
	Conn   uint64 // chosen by the side that dialled; 0 for datagrams
	Since  int64  // when that side first sent it, which orders connections between the same addresses
	Proof  uint32 // the dialler's: Life of the process that it takes to be listening, or 0
	Handle uint32 // what short messages to the sender must call the connection

	// Faults are aimed by these. A datagram leaves them out while no fault is in force.
	Name, Service abi.Name
}

// A Tag describes one write.
type Tag struct {
	Offset uint64 // of its first byte in the stream
	Size   uint64
	Seq    uint64 // the write's event
	Time   int64
	Epoch  int64  // that of the sender's checkpoint, or 0 if replay may not regenerate these bytes
	Sum    uint64 // a keyed hash of a datagram, or of a write's first SumSize bytes
}

// A Message is what one process tells another about their traffic.
type Message struct {
	Kind  Kind
	Flags Flags
	Flow  uint64 // a keyed hash of the addresses that the traffic goes between
	Hello Hello  // only a dialler sends Conn, but the MAC always covers it
	Tag   Tag
}

// Sizes, in bytes.
const (
	MaxMessage = headSize + helloNumbers + 2*(1+abi.MaxName) + tagNumbers*maxVarint
	MaxWrite   = 1 << 20 // the most that one tag covers
	SumSize    = 512     // no more than one TCP segment, so that a reader usually has it all

	macSize      = 8
	headSize     = macSize + 1 + 8
	helloNumbers = 19 + 4*maxVarint
	tagNumbers   = 6
	maxVarint    = 10
	sinceShift   = 20
	ofName       = 0x80
)

// Life stands for a process in a Proof. It is never 0.
func Life(process uint64) uint32 { return uint32(process)&(1<<28-1) | 1 }

// Put encodes and signs m, and returns its size.
func (m *Message) Put(b *[MaxMessage]byte, secret uint64) int {
	b[macSize] = byte(m.Kind) | byte(m.Flags)
	putWord(b[macSize+1:], m.Flow)
	n, h, t := headSize, &m.Hello, &m.Tag
	if m.Flags&Greets != 0 {
		n += h.put(b[n:], m.Flags&Dialler != 0)
	}
	switch {
	case m.Kind.HasTag():
		for _, v := range [tagNumbers]uint64{t.Offset, t.Size, t.Seq, uint64(t.Time), uint64(t.Epoch), t.Sum} {
			n += putVarint(b[n:], v)
		}
	case m.Kind == Dialling:
		putWord(b[n:], h.Conn)
		putWord(b[n+8:], uint64(h.Port))
		n += 10 + putVarint(b[n+10:], uint64(h.Since)>>sinceShift)
	case m.Kind == Challenge:
		n += putVarint(b[n:], uint64(h.Proof))
	}
	putWord(b[:], Hash(secret, ForMessage, h.Conn, b[macSize:n]))
	return n
}

// Parse decodes b into the zero Message m, and reports whether it is well formed. The caller must
// check Authentic before it believes any of it.
func (m *Message) Parse(b []byte) bool {
	if len(b) < headSize {
		return false
	}
	m.Kind, m.Flags, m.Flow = Kind(b[macSize]&kindMask), Flags(b[macSize]&^kindMask), word(b[macSize+1:])
	r, h := reader{at: headSize}, &m.Hello
	if m.Flags&Greets != 0 {
		h.parse(&r, b, m.Flags&Dialler != 0)
	}
	switch {
	case m.Kind.HasTag():
		m.Tag = Tag{r.varint(b), r.varint(b), r.varint(b), int64(r.varint(b)), int64(r.varint(b)), r.varint(b)}
	case m.Kind == Dialling:
		h.Conn, h.Port, h.Since = r.fixed(b, 8), uint16(r.fixed(b, 2)), int64(r.varint(b)<<sinceShift)
	case m.Kind == Challenge:
		h.Proof = uint32(r.varint(b))
	}
	return r.at == len(b) && m.Tag.Size <= MaxWrite && h.Cluster < abi.MaxClusters
}

// NamesConn reports whether m holds its connection's number, or concerns none.
func (m *Message) NamesConn() bool {
	return !m.Kind.OfStream() || m.Flags&(Greets|Dialler) == Greets|Dialler
}

// Authentic reports whether a holder of the secret made the message b for the connection conn.
func Authentic(b []byte, secret, conn uint64) bool {
	return len(b) >= headSize && word(b) == Hash(secret, ForMessage, conn, b[macSize:])
}

func (h *Hello) put(b []byte, dialler bool) int {
	putWord(b, h.Process)
	putWord(b[8:], h.Host)
	b[16], b[17], b[18] = byte(h.Port), byte(h.Port>>8), h.Cluster
	n := 19 + putVarint(b[19:], uint64(h.Handle))
	if dialler {
		for _, v := range [...]uint64{h.Conn - h.Process, uint64(h.Since), uint64(h.Proof)} {
			n += putVarint(b[n:], v)
		}
	}
	n += putName(b[n:], &h.Name)
	if size := h.Service.Size; size <= h.Name.Size && string(h.Service.Text()) == string(h.Name.Text()[:size]) {
		b[n] = size | ofName
		return n + 1
	}
	return n + putName(b[n:], &h.Service)
}

func putName(b []byte, name *abi.Name) int {
	b[0] = name.Size
	return 1 + copy(b[1:], name.Text())
}

func (h *Hello) parse(r *reader, b []byte, dialler bool) {
	h.Sender = Sender{r.fixed(b, 8), r.fixed(b, 8), uint16(r.fixed(b, 2)), uint8(r.fixed(b, 1))}
	h.Handle = uint32(r.varint(b))
	if dialler {
		h.Conn, h.Since, h.Proof = h.Process+r.varint(b), int64(r.varint(b)), uint32(r.varint(b))
	}
	h.Name = abi.NameOf(r.bytes(b, int(r.fixed(b, 1)&abi.MaxName)))
	if size := uint8(r.fixed(b, 1)); size&ofName != 0 {
		h.Service = abi.NameOf(h.Name.Text()[:min(size&^ofName, h.Name.Size)])
	} else {
		h.Service = abi.NameOf(r.bytes(b, int(size)))
	}
}

// A reader is a place in a message. Once it has passed the end, it stays beyond it and reads zeros.
type reader struct{ at int }

func (r *reader) bytes(b []byte, n int) []byte {
	if r.at += n; r.at > len(b) {
		return nil
	}
	return b[r.at-n : r.at]
}

func (r *reader) fixed(b []byte, size int) (v uint64) {
	for i, c := range r.bytes(b, size) {
		v |= uint64(c) << (8 * i)
	}
	return v
}

func (r *reader) varint(b []byte) (v uint64) {
	for i := range maxVarint {
		c := r.fixed(b, 1)
		if v |= c & 0x7f << (7 * i); c < 0x80 {
			return v
		}
	}
	r.at = len(b) + 1
	return 0
}

func word(b []byte) uint64 {
	return uint64(b[0]) | uint64(b[1])<<8 | uint64(b[2])<<16 | uint64(b[3])<<24 |
		uint64(b[4])<<32 | uint64(b[5])<<40 | uint64(b[6])<<48 | uint64(b[7])<<56
}

func putWord(b []byte, w uint64) {
	for i := range 8 {
		b[i] = byte(w >> (8 * i))
	}
}

func putVarint(b []byte, v uint64) (n int) {
	for ; v >= 0x80; v >>= 7 {
		b[n] = byte(v) | 0x80
		n++
	}
	b[n] = byte(v)
	return n + 1
}
