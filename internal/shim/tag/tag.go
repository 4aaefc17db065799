// Package tag encodes the causal metadata that travels between recorded processes.
//
// Each direction of a tagged stream is one Hello, then frames. A frame is a tag and then the
// bytes of one write. A tagged datagram is a Hello and one frame.
//
//	Hello  | secret:8 | process:8 | host:8 | conn:8 | port:2 | cluster:1 | name | service |
//	tag    | size<<2, control<<1, new epoch | Seq gained | Time gained | the epoch, if new |   varints
//
// A hello's numbers are little-endian, and each of its names is a byte of length and then the text.
// A tag is coded against the one before it, so its size depends on how long the connection
// was quiet, and not on the number of processes.
package tag

import "reprise.dev/reprise/internal/shim/abi"

// A Hello introduces a sender.
type Hello struct {
	Secret  uint64 // the fleet's
	Process uint64
	Host    uint64
	Conn    uint64 // chosen by the side that dialled
	Port    uint16 // the port that was dialled, which unmasks a companion port that changed hands
	Cluster uint8

	// Faults are aimed by these. A datagram leaves them out while no fault is in force.
	Name, Service abi.Name
}

// A Tag describes one write.
type Tag struct {
	Size    int    // bytes that follow
	Control bool   // descriptors are passed with them
	Seq     uint64 // the write's event
	Time    int64
	Epoch   int64 // that of the sender's checkpoint, or 0 if replay may not regenerate these bytes
}

// Sizes, in bytes.
const (
	MaxHello = helloNumbers + 2*(1+abi.MaxName)
	MaxTag   = 3 + 3*maxVarint
	Overhead = MaxHello + MaxTag // the most that can precede a write's bytes
	MaxFrame = 64 << 10          // the most that one tag covers

	helloNumbers = 35
	maxVarint    = 10
)

// Put encodes h into b.
func (h *Hello) Put(b []byte) int {
	for i, w := range [...]uint64{h.Secret, h.Process, h.Host, h.Conn} {
		for j := range 8 {
			b[8*i+j] = byte(w >> (8 * j))
		}
	}
	b[32], b[33], b[34] = byte(h.Port), byte(h.Port>>8), h.Cluster
	n := helloNumbers + putName(b[helloNumbers:], &h.Name)
	return n + putName(b[n:], &h.Service)
}

func putName(b []byte, name *abi.Name) int {
	b[0] = name.Size
	return 1 + copy(b[1:], name.Text())
}

// ParseHello decodes the Hello at the start of b, and returns its size, or 0 if b is too short.
func ParseHello(b []byte) (h Hello, size int) {
	var names [2]abi.Name
	size = helloNumbers
	for i := range names {
		if len(b) <= size || len(b) <= size+int(b[size]&abi.MaxName) {
			return Hello{}, 0
		}
		names[i] = abi.NameOf(b[size+1:][:b[size]&abi.MaxName])
		size += 1 + int(names[i].Size)
	}
	var w [4]uint64
	for i, c := range b[:32] {
		w[i/8] |= uint64(c) << (8 * (i % 8))
	}
	return Hello{w[0], w[1], w[2], w[3], uint16(b[32]) | uint16(b[33])<<8, b[34], names[0], names[1]}, size
}

// Put encodes t, which follows prev on its stream, into b. The first tag follows the zero Tag.
func (t *Tag) Put(b []byte, prev *Tag) int {
	first := uint64(t.Size) << 2
	if t.Control {
		first |= 2
	}
	if t.Epoch != prev.Epoch {
		first |= 1
	}
	n := putVarint(b, first)
	n += putVarint(b[n:], t.Seq-prev.Seq)
	n += putVarint(b[n:], uint64(t.Time-prev.Time))
	if first&1 != 0 {
		n += putVarint(b[n:], uint64(t.Epoch))
	}
	return n
}

// Parse decodes the tag that follows prev. The size is 0 if b holds only part of one, and
// negative if it is malformed.
func Parse(b []byte, prev *Tag) (t Tag, size int) {
	v := [4]uint64{3: uint64(prev.Epoch)}
	for i := 0; i < 3+int(v[0]&1); i++ {
		value, n := varint(b[size:])
		if n <= 0 {
			return Tag{}, n
		}
		v[i] = value
		size += n
	}
	if v[0]>>2 > MaxFrame {
		return Tag{}, -1
	}
	return Tag{int(v[0] >> 2), v[0]&2 != 0, prev.Seq + v[1], prev.Time + int64(v[2]), int64(v[3])}, size
}

func putVarint(b []byte, v uint64) (n int) {
	for ; v >= 0x80; v >>= 7 {
		b[n] = byte(v) | 0x80
		n++
	}
	b[n] = byte(v)
	return n + 1
}

func varint(b []byte) (v uint64, n int) {
	for i, c := range b {
		if i == maxVarint {
			return 0, -1
		}
		v |= uint64(c&0x7f) << (7 * i)
		if c < 0x80 {
			return v, i + 1
		}
	}
	return 0, 0
}
