package format

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// A field is a sort of number that a record is coded as.
type field uint8

const (
	// These are coded only when they are not as predicted, and the record's shape says which are.
	seqField field = iota
	leadField
	wallField
	offsetField
	checksField
	otherField  // the record has a descriptor, a result, a digest or more, though its kind seldom does
	peerField   // with Conn
	methodField // or any other Data

	noiseField // has no odds; its hint is its width in bits
	monoField
	sentField
	streamField
	placeField
	digestField

	// Among the small values of these, some are far more common than their neighbours.
	shapeField
	resultField
	recencyField
	fdField
	wakeupsField
	wakeupField

	grainField // is never coded; the shape says that the clock has moved by whole grains

	// highFlagsField is a surprise from Version2 on: the record has flags above the 16 in its shape. They go among the data.
	highFlagsField

	firstExactField = shapeField
)

// A shape is a record's Kind, Flags and Op, and the set of its fields that are surprises. A chunk
// has a few dozen different ones.
//
//	| surprises:24 | op:16 | low flags:16 | kind:8 |
type shape uint64

// A model turns the records of one process into numbers, and back. Reader and writer keep the same
// model and run the same code on it, so they cannot disagree: each method takes what the writer
// has, and returns what both then have.
//
// Every choice of context here was measured; see journal/log-format.md.
type model struct {
	reading        bool
	tokens         []token     // when writing
	counter        *counter    // as tokens
	numbers        tokenReader // when reading
	data, payloads coder
	early          earlyPayloads // when writing

	shape shape     // of the record being coded
	rest  leftovers // of that record; always zero when reading

	next, mono, wall int64
	lead             int64 // Time less Mono, which changes only when a tag pushes the clock

	step   uint32 // the last event that was not a clock reading: its kind, and above that a detail
	clocks uint32 // how many readings have followed, up to maxClocks

	sockets map[int32]*socket
	recent  []*socket          // the last to be used comes first
	digests [smallWrite]uint32 // of the last write of each size
	wakeups []byte             // room for the Data of Polls still to be read
}

const (
	maxClocks  = 6
	maxRecent  = 100
	smallWrite = 64 // protocols' own frames, such as pings, are smaller than this
)

// leftovers are the fields of a record that only some kinds have.
type leftovers struct {
	FD                       int32
	Digest                   uint32
	Result                   int64
	Peer, Conn, Sent, Stream uint64
	Data                     []byte
}

// A socket is what was last seen of one descriptor.
type socket struct {
	fd         int32
	peer, conn uint64
	sent       uint64
	readAt     int64
	stream     uint64
	method     []byte
	step       uint32 // its last event
}

func (m *model) write(r *abi.Record) shape {
	m.shape = shape(r.Kind) | shape(uint16(r.Flags))<<8 | shape(r.Op)<<24
	copied := *r
	m.rest = leftovers{r.FD, r.Digest, r.Result, r.Peer, r.Conn, r.Sent, r.Stream, r.Data}
	m.code(&copied)
	m.rest.Data = nil
	return m.shape
}

func (m *model) read(s shape, r *abi.Record) bool {
	m.shape, *r = s, abi.Record{}
	r.Kind, r.Flags, r.Op = abi.Kind(s), abi.Flags(uint16(s>>8)), abi.Op(s>>24)
	m.code(r)
	return m.numbers.sound() && !m.data.failed && !m.payloads.failed && len(r.Data)+len(r.Body) <= abi.MaxData
}

func (m *model) uint(f field, hint uint32, v uint64) uint64 {
	c := context(hint<<8) | context(f)
	if m.reading {
		return m.numbers.number(c)
	}
	m.tokens = append(m.tokens, m.counter.note(c, v))
	return v
}

func (m *model) int(f field, hint uint32, v int64) int64 { return unzigzag(m.uint(f, hint, zigzag(v))) }

// mispredicted reports whether a field differs from its prediction. The writer notes it in the shape,
// where the reader finds it.
func (m *model) mispredicted(f field, differs bool) bool {
	bit := shape(1) << (40 + f)
	if differs && !m.reading {
		m.shape |= bit
	}
	return m.shape&bit != 0
}

// near codes a number that is nearly always as predicted.
func (m *model) near(f field, v, predicted int64) int64 {
	if !m.mispredicted(f, v != predicted) {
		return predicted
	}
	return predicted + m.int(f, 0, v-predicted)
}

func (m *model) shapeContext() context {
	hint := m.step<<3 | m.clocks
	return context(hint<<8) | context(shapeField)
}

func (m *model) code(r *abi.Record) {
	kind := uint32(r.Kind) & 0x1f
	// Few records have any of the first surprises, and a reader can tell that at a glance.
	rare := !m.reading || m.shape>>40&(1<<otherField-1) != 0
	if rare {
		m.next = m.near(seqField, int64(r.Seq), m.next)
	}
	var grain int // as a shift
	if m.mispredicted(grainField, (r.Mono|m.mono)%abi.ClockGrain == 0) {
		grain = bits.TrailingZeros(abi.ClockGrain)
	}
	m.mono += int64(m.uint(monoField, m.monoHint(kind), uint64((r.Mono-m.mono)>>grain))) << grain
	if rare {
		m.lead = m.near(leadField, r.Time-r.Mono, m.lead)
		m.wall = m.near(wallField, r.Wall, m.wall)
		r.Offset = uint64(m.near(offsetField, int64(r.Offset), 0))
		r.Checks = uint64(m.near(checksField, int64(r.Checks), 0))
	}
	r.Seq, r.Mono, r.Time, r.Wall = uint64(m.next), m.mono, m.mono+m.lead, m.wall
	m.next++
	if m.mispredicted(highFlagsField, r.Flags>>16 != 0) {
		r.Flags |= abi.Flags(m.data.uint(uint64(r.Flags>>16))) << 16
	}

	// What its kind usually has is coded by its kind's method. Each clears what it coded from
	// rest, so that anything more is still kept.
	rest, step := &m.rest, kind
	switch r.Kind {
	case abi.Read, abi.Write:
		step = m.transfer(r, rest)
	case abi.Send, abi.Deliver:
		step = m.message(r, rest)
	case abi.Poll:
		m.poll(r, rest)
	}
	numbers := uint64(rest.FD) | uint64(rest.Digest) | uint64(rest.Result) | rest.Peer | rest.Conn | rest.Sent | rest.Stream
	if m.mispredicted(otherField, numbers != 0 || len(rest.Data) != 0) {
		m.other(r, rest)
	}

	if r.Kind == abi.Clock {
		m.clocks = min(m.clocks+1, maxClocks)
	} else {
		m.step, m.clocks = step, 0
	}
}

func (m *model) monoHint(kind uint32) uint32 {
	if kind != uint32(abi.Clock) {
		return kind<<16 | min(m.clocks, 1)
	}
	return kind<<16 | m.step<<3 | m.clocks
}

// transfer codes a read or a write, and returns it as a step: its kind, and a class of its size.
func (m *model) transfer(r *abi.Record, rest *leftovers) (step uint32) {
	kind := uint32(r.Kind)
	s := m.socket(kind, r, rest)
	r.Result, rest.Result = int64(m.uint(resultField, kind<<16|s.step, uint64(r.Result))), 0
	step = kind
	if uint64(r.Result) < smallWrite {
		step |= uint32(1+r.Result/24) << 5
	}
	s.step = step
	if r.Kind == abi.Write {
		r.Digest, rest.Digest = m.digest(r), 0
	} else if r.Flags&abi.Tagged != 0 {
		// The longer since the peer last wrote here, the more events it has had.
		idle := uint32(bits.Len64(uint64(r.Mono-s.readAt)) / 2)
		s.sent, s.readAt = s.sent+m.uint(sentField, idle, r.Sent-s.sent), r.Mono
		r.Sent, rest.Sent = s.sent, 0
	}
	return step
}

func (m *model) digest(r *abi.Record) uint32 {
	if uint64(r.Result) >= smallWrite {
		return uint32(m.uint(noiseField, 32, uint64(r.Digest)))
	}
	last := &m.digests[r.Result]
	if m.uint(digestField, uint32(r.Result), bit(r.Digest != *last)) != 0 {
		*last = uint32(m.uint(noiseField, 32, uint64(r.Digest)))
	}
	return *last
}

// message codes an RPC message, and returns it as a step: its kind and its direction.
func (m *model) message(r *abi.Record, rest *leftovers) (step uint32) {
	step = uint32(r.Kind) | uint32(bit(r.Flags&abi.Reply != 0))<<5
	s := m.socket(step, r, rest)
	stream := s.stream>>32 + uint64(m.int(streamField, step, int64(int32(r.Stream>>32-s.stream>>32))))
	s.stream = stream<<32 | uint64(uint32(m.int(placeField, 0, int64(int32(r.Stream)))))
	if m.mispredicted(methodField, !bytes.Equal(r.Data, s.method)) {
		s.method = m.data.bytes(r.Data)
		if !m.reading {
			s.method = bytes.Clone(r.Data)
		}
	}
	if r.HasBody() {
		r.Body = m.payloads.bytes(r.Body)
	}
	s.step = step
	r.Stream, r.Data, rest.Stream, rest.Data = s.stream, s.method, 0, nil
	return step
}

// poll codes a list of wakeups. That brings their sockets to the front, for the reads that follow.
func (m *model) poll(r *abi.Record, rest *leftovers) {
	const size = 4
	if m.mispredicted(methodField, len(r.Data)%size != 0 || r.Offloads()) { // those wakeups name no socket
		r.Data, rest.Data = m.data.bytes(r.Data), nil
		return
	}
	n := int(min(m.uint(wakeupsField, uint32(r.Op), uint64(len(r.Data)/size)), abi.MaxData/size+1))
	if m.reading {
		if len(m.wakeups) < n*size {
			m.wakeups = make([]byte, max(n*size, 512))
		}
		r.Data, m.wakeups = m.wakeups[:n*size:n*size], m.wakeups[n*size:]
	}
	for i := range n {
		w := binary.LittleEndian.Uint32(r.Data[i*size:])
		fd := m.use(uint32(abi.Poll)<<8|uint32(min(i, 1)), int32(w>>abi.WakeupShift)).fd
		w = uint32(fd)<<abi.WakeupShift | uint32(m.uint(wakeupField, 0, uint64(w&(1<<abi.WakeupShift-1))))
		if m.reading {
			binary.LittleEndian.PutUint32(r.Data[i*size:], w)
		}
	}
	rest.Data = nil
}

// socket codes a record's descriptor and who is at its other end.
func (m *model) socket(step uint32, r *abi.Record, rest *leftovers) *socket {
	s := m.use(step<<8|m.step&0x1f, r.FD)
	if m.mispredicted(peerField, r.Peer != s.peer || r.Conn != s.conn) {
		s.peer, s.conn = m.data.word(r.Peer), m.data.word(r.Conn)
	}
	r.FD, r.Peer, r.Conn = s.fd, s.peer, s.conn
	rest.FD, rest.Peer, rest.Conn = 0, 0, 0
	return s
}

// use codes a descriptor by how lately it was used, which means the same in every process.
func (m *model) use(hint uint32, fd int32) (s *socket) {
	var place uint64 // counted from 1; 0 is for one that is not among the recent
	if !m.reading {
		place = uint64(1 + slices.IndexFunc(m.recent, func(s *socket) bool { return s.fd == fd }))
	}
	place = m.uint(recencyField, hint, place)
	if place != 0 && place <= uint64(len(m.recent)) {
		s = m.recent[place-1]
	} else {
		fd = int32(m.uint(fdField, 0, uint64(uint32(fd))))
		s = m.sockets[fd]
		if s == nil {
			if m.sockets == nil {
				m.sockets = map[int32]*socket{}
			}
			s = &socket{fd: fd}
			m.sockets[fd] = s
		}
		if len(m.recent) < maxRecent {
			m.recent = append(m.recent, s)
		}
		place = uint64(len(m.recent))
	}
	if m.recent[0] != s {
		copy(m.recent[1:place], m.recent)
		m.recent[0] = s
	}
	return s
}

// other codes what is left in rest. That is nothing for most records, and nearly all of a system
// call. It goes among the data, where zstd finds a call that repeats.
func (m *model) other(r *abi.Record, rest *leftovers) {
	c := &m.data
	r.FD |= int32(c.int(int64(rest.FD)))
	r.Digest |= uint32(c.uint(uint64(rest.Digest)))
	r.Result |= c.int(rest.Result)
	r.Peer |= c.uint(rest.Peer)
	r.Conn |= c.uint(rest.Conn)
	r.Sent |= c.uint(rest.Sent)
	r.Stream |= c.uint(rest.Stream)
	if isPayload(r) {
		c = &m.payloads
	}
	if data := c.bytes(rest.Data); len(data) != 0 {
		r.Data = data
	}
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// The system calls that read a file, as Linux numbers them on amd64.
const (
	sysRead    = 0
	sysMmap    = 9
	sysPread   = 17
	sysReadv   = 19
	sysPreadv  = 295
	sysPreadv2 = 327
)

// isPayload reports whether a record's Data is bytes that came from a peer or a file, and not
// the small change of a system call.
func isPayload(r *abi.Record) bool {
	if r.Flags&abi.AtMessages != 0 {
		return r.Flags&abi.Kept != 0 || r.Kind == abi.Part
	}
	if r.Flags&abi.Offloaded != 0 {
		return true
	}
	switch r.Op {
	case sysRead, sysMmap, sysPread, sysReadv, sysPreadv, sysPreadv2:
		return r.Kind == abi.Read || r.Kind == abi.Syscall
	}
	return r.Kind == abi.Read && r.Flags&abi.Kept != 0
}
