package format

import (
	"bytes"
	"encoding/binary"

	"reprise.dev/reprise/internal/shim/abi"
)

// The columns of a log chunk. All but the first double as the bits of a shape that say which
// fields were not as predicted.
const (
	shapeColumn = iota
	seqColumn
	monoColumn
	timeColumn
	wallColumn
	fdColumn
	digestColumn
	resultColumn
	peerColumn
	connColumn
	sentColumn
	offsetColumn
	streamColumn
	checksColumn
	dataColumn
	payloadColumn
	columns
)

// A shape is a record's Kind, Flags and Op, and the set of columns that hold the rest of it.
// A chunk has a few hundred different ones, so a record mostly takes one byte and its surprises.
//
//	| columns:24 | op:16 | flags:16 | kind:8 |
type shape uint64

const shapeColumnsShift = 40

// A model predicts each field of a process's next record from its records so far. Writer and
// reader keep the same model, and run the same code on it.
type model struct {
	columns [columns]coder
	records uint64
	shape   shape // of the record being coded
	reading bool

	next, mono, lead, wall int64 // lead is Time less Mono, which changes only when a tag pushes the clock
	fd                     int64
	sockets                map[int32]*socket
	none                   socket // for records with no descriptor
}

// A socket is what was last seen of one descriptor.
type socket struct {
	peer, conn uint64
	sent       uint64
	stream     uint64
	method     []byte
}

func (m *model) write(r *abi.Record) shape {
	m.shape = shape(r.Kind) | shape(r.Flags)<<8 | shape(r.Op)<<24
	copied := *r
	m.code(&copied)
	return m.shape
}

func (m *model) read(s shape, r *abi.Record) bool {
	m.shape, m.reading = s, true
	*r = abi.Record{Kind: abi.Kind(s), Flags: abi.Flags(s >> 8), Op: abi.Op(s >> 24)}
	m.code(r)
	for i := range m.columns {
		if m.columns[i].failed {
			return false
		}
	}
	return len(r.Data) <= abi.MaxData
}

// surprise reports whether a column holds a field of this record. The writer says whether it
// does; the reader finds out.
func (m *model) surprise(column int, differs bool) bool {
	bit := shape(1) << (shapeColumnsShift + column)
	if differs && !m.reading {
		m.shape |= bit
	}
	return m.shape&bit != 0
}

// near codes a number that is likely to be predicted, or close to it.
func (m *model) near(column int, v, predicted int64) int64 {
	if !m.surprise(column, v != predicted) {
		return predicted
	}
	return predicted + m.columns[column].int(v-predicted)
}

// random codes a number of size bytes that is either predicted or like no other.
func (m *model) random(column int, v, predicted uint64, size int) uint64 {
	if !m.surprise(column, v != predicted) {
		return predicted
	}
	var word [8]byte
	c := &m.columns[column]
	if m.reading {
		copy(word[:], c.take(uint64(size)))
		return binary.LittleEndian.Uint64(word[:])
	}
	binary.LittleEndian.PutUint64(word[:], v)
	c.b = append(c.b, word[:size]...)
	return v
}

func (m *model) code(r *abi.Record) {
	m.records++
	r.Seq = uint64(m.near(seqColumn, int64(r.Seq), m.next))
	m.next = int64(r.Seq + 1)
	m.mono = m.near(monoColumn, r.Mono, m.mono)
	m.lead = m.near(timeColumn, r.Time-r.Mono, m.lead)
	m.wall = m.near(wallColumn, r.Wall, m.wall)
	r.Mono, r.Time, r.Wall = m.mono, m.mono+m.lead, m.wall

	s := m.socket(r)
	r.Digest = uint32(m.random(digestColumn, uint64(r.Digest), 0, 4))
	r.Result = m.near(resultColumn, r.Result, 0)
	r.Checks = uint64(m.near(checksColumn, int64(r.Checks), 0))
	r.Offset = uint64(m.near(offsetColumn, int64(r.Offset), 0))

	var like socket
	switch r.Kind {
	case abi.Read:
		like = socket{peer: s.peer, conn: s.conn, sent: s.sent}
	case abi.Write:
		like = socket{peer: s.peer, conn: s.conn}
	case abi.Send, abi.Deliver:
		like = socket{peer: s.peer, conn: s.conn, stream: s.stream, method: s.method}
	}
	r.Peer = m.random(peerColumn, r.Peer, like.peer, 8)
	r.Conn = m.random(connColumn, r.Conn, like.conn, 8)
	r.Sent = uint64(m.near(sentColumn, int64(r.Sent), int64(like.sent)))
	r.Stream = uint64(m.near(streamColumn, int64(r.Stream), int64(like.stream)))

	column := dataColumn
	if isPayload(r) {
		column = payloadColumn
	}
	changed := m.surprise(column, !bytes.Equal(r.Data, like.method))
	if changed {
		r.Data = m.columns[column].bytes(r.Data)
	} else {
		r.Data = like.method
	}

	switch r.Kind {
	case abi.Read:
		s.peer, s.conn, s.sent = r.Peer, r.Conn, r.Sent
	case abi.Write:
		s.peer, s.conn = r.Peer, r.Conn
	case abi.Send, abi.Deliver:
		s.stream, s.method = r.Stream, r.Data
		if changed && !m.reading {
			s.method = bytes.Clone(r.Data)
		}
	}
}

// socket codes a record's descriptor, and returns what is known of it.
func (m *model) socket(r *abi.Record) *socket {
	predicted := m.fd
	if r.Kind == abi.Clock || r.Kind == abi.Timer || r.Kind == abi.Poll {
		predicted = 0
	}
	fd := predicted
	if m.surprise(fdColumn, int64(r.FD) != predicted) {
		fd = m.columns[fdColumn].int(int64(r.FD))
	}
	if r.FD = int32(fd); r.FD == 0 {
		return &m.none
	}
	m.fd = fd
	s := m.sockets[r.FD]
	if s == nil {
		if m.sockets == nil {
			m.sockets = map[int32]*socket{}
		}
		s = new(socket)
		m.sockets[r.FD] = s
	}
	return s
}

// The system calls that read a file.
const (
	sysRead    = 0
	sysPread   = 17
	sysReadv   = 19
	sysMmap    = 9
	sysPreadv  = 295
	sysPreadv2 = 327
)

// isPayload reports whether a record's Data is bytes that came from a peer or a file, and not
// the small change of a system call.
func isPayload(r *abi.Record) bool {
	switch r.Op {
	case sysRead, sysPread, sysReadv, sysMmap, sysPreadv, sysPreadv2:
		return r.Kind == abi.Read || r.Kind == abi.Syscall
	}
	return r.Kind == abi.Read && r.Flags&abi.Kept != 0
}
