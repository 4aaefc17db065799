// Package tag encodes the causal metadata that travels between recorded processes.
//
// Tags never enter a service's own sockets. Each process has one UDP socket for them, and each
// Message is one datagram:
//
//	message  | MAC:8 | kind and flags:1 | flow:8 | hello, if flagged | tag, unless the kind has none |
//	hello    | process:8 | host:8 | conn:8 | since:8 | port:2 | cluster:1 | handle:3 | name | service |
//	tag      | offset | size | seq | time | epoch | sum |
//
// Fixed-size numbers are little-endian, a tag's numbers are varints, and a name is a byte of length
// and then the text. A message does not depend on those before it, since any may be lost. short.go has
// a smaller form for loopback connections.
//
// The MAC is keyed by the fleet's secret. It covers the rest of the message and the connection's
// number, so a message is valid for one direction of one connection.
package tag

import "reprise.dev/reprise/internal/shim/abi"

// A Kind says what a Message announces.
type Kind uint8

// The kinds of message.
const (
	Dialling Kind = iota // the sender is about to connect to the port that Flow names
	Open                 // only a Hello
	Stop                 // the sender no longer counts the connection's bytes, and sends no more tags
	Write                // a write to a stream
	End                  // a close or a shutdown; only the Tag's Time is set
	Datagram             // a datagram
	Unsent               // the kernel refused the datagram with this Seq
)

// Flags qualify a Message.
type Flags uint8

// The flags.
const (
	Greets  Flags = 8 << iota // it has a Hello
	Dialler                   // the sender began the connection
	Knows                     // the sender has the receiver's Hello
	Unsure                    // the kernel may take fewer bytes; a second message with this Seq will tell
	Resync                    // the sender has missed a message, and cannot decode short ones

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
	Hello Hello  // without Greets, only Conn is used, and it is not sent
	Tag   Tag
}

// Sizes, in bytes.
const (
	MaxMessage = headSize + helloNumbers + 2*(1+abi.MaxName) + tagNumbers*maxVarint
	MaxWrite   = 1 << 20 // the most that one tag covers
	SumSize    = 512     // no more than one TCP segment, so that a reader usually has it all

	macSize      = 8
	headSize     = macSize + 1 + 8
	helloNumbers = 38
	tagNumbers   = 6
	maxVarint    = 10
)

// Put encodes and signs m, and returns its size.
func (m *Message) Put(b *[MaxMessage]byte, secret uint64) int {
	b[macSize] = byte(m.Kind) | byte(m.Flags)
	putWord(b[macSize+1:], m.Flow)
	n := headSize
	if m.Flags&Greets != 0 {
		n += m.Hello.put(b[n:])
	}
	if t := &m.Tag; m.Kind >= Write {
		for _, v := range [tagNumbers]uint64{t.Offset, t.Size, t.Seq, uint64(t.Time), uint64(t.Epoch), t.Sum} {
			n += putVarint(b[n:], v)
		}
	}
	putWord(b[:], Hash(secret, ForMessage, m.Hello.Conn, b[macSize:n]))
	return n
}

// Parse decodes b into the zero Message m, and reports whether it is well formed. The caller must
// check Authentic before it believes any of it.
func (m *Message) Parse(b []byte) bool {
	if len(b) < headSize {
		return false
	}
	m.Kind, m.Flags, m.Flow = Kind(b[macSize]&kindMask), Flags(b[macSize]&^kindMask), word(b[macSize+1:])
	b = b[headSize:]
	if m.Flags&Greets != 0 {
		n := m.Hello.parse(b)
		if n == 0 {
			return false
		}
		b = b[n:]
	}
	var v [tagNumbers]uint64
	for i := 0; i < len(v) && m.Kind >= Write; i++ {
		value, n := varint(b)
		if n == 0 {
			return false
		}
		v[i], b = value, b[n:]
	}
	m.Tag = Tag{v[0], v[1], v[2], int64(v[3]), int64(v[4]), v[5]}
	return len(b) == 0 && m.Kind <= Unsent && m.Tag.Size <= MaxWrite && m.Hello.Cluster < abi.MaxClusters
}

// Authentic reports whether a holder of the secret made the message b for the connection conn.
func Authentic(b []byte, secret, conn uint64) bool {
	return len(b) >= headSize && word(b) == Hash(secret, ForMessage, conn, b[macSize:])
}

func (h *Hello) put(b []byte) int {
	for i, w := range [...]uint64{h.Process, h.Host, h.Conn, uint64(h.Since)} {
		putWord(b[8*i:], w)
	}
	b[32], b[33], b[34] = byte(h.Port), byte(h.Port>>8), h.Cluster
	b[35], b[36], b[37] = byte(h.Handle), byte(h.Handle>>8), byte(h.Handle>>16)
	n := helloNumbers + putName(b[helloNumbers:], &h.Name)
	return n + putName(b[n:], &h.Service)
}

func putName(b []byte, name *abi.Name) int {
	b[0] = name.Size
	return 1 + copy(b[1:], name.Text())
}

// parse decodes the Hello at the start of b, and returns its size, or 0 if b is too short.
func (h *Hello) parse(b []byte) (size int) {
	var names [2]abi.Name
	size = helloNumbers
	for i := range names {
		if len(b) <= size || len(b) <= size+int(b[size]&abi.MaxName) {
			return 0
		}
		names[i] = abi.NameOf(b[size+1:][:b[size]&abi.MaxName])
		size += 1 + int(names[i].Size)
	}
	sender := Sender{word(b), word(b[8:]), uint16(b[32]) | uint16(b[33])<<8, b[34]}
	*h = Hello{sender, word(b[16:]), int64(word(b[24:])), uint32(word(b[30:]) >> 40), names[0], names[1]}
	return size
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

// varint returns a size of 0 if b does not begin with a varint.
func varint(b []byte) (v uint64, size int) {
	for i, c := range b[:min(len(b), maxVarint)] {
		v |= uint64(c&0x7f) << (7 * i)
		if c < 0x80 {
			return v, i + 1
		}
	}
	return 0, 0
}
