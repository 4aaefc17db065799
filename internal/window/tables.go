package window

import (
	"encoding/binary"
	"errors"
	"fmt"

	"reprise.dev/reprise/internal/format"
)

// This file encodes the two kinds of chunk that index a window. Numbers are varints, and most are delta-encoded.
//
//	the list of segments   | version | 'O' | for each process, a count, and for each segment its
//	                         first, checkpoint, last, epoch, from, to, and the hash of its table |
//	                       | only if any is not exact, the level of each segment |
//	a segment's table      | version | 'T' | the image's hashes | the senders' ids | and for each
//	                         part its hash, last, to, tally, and its senders, as indexes into the ids |
//	                       | only if it has any, each part's raises and links, and the pairs (order.go) |
//	                       | only if it has any, and then after those, each part's frame |
const (
	listLetter  = 'O'
	tableLetter = 'T'
)

type encoder []byte

func (e *encoder) uints(vs ...uint64) {
	for _, v := range vs {
		*e = binary.AppendUvarint(*e, v)
	}
}

func (e *encoder) ints(vs ...int64) {
	for _, v := range vs {
		*e = binary.AppendVarint(*e, v)
	}
}

func (e *encoder) hash(h format.Hash) { *e = append(*e, h[:]...) }

func (e *encoder) bool(b bool) {
	if b {
		e.uints(1)
	} else {
		e.uints(0)
	}
}

// A decoder reads what an encoder wrote. Once it has failed, everything reads as zero.
type decoder struct {
	b      []byte
	failed bool
}

func newDecoder(chunk []byte, letter byte) *decoder {
	if len(chunk) < 2 || chunk[0] != format.Version1 || chunk[1] != letter {
		return &decoder{failed: true}
	}
	return &decoder{b: chunk[2:]}
}

func (d *decoder) fail() { d.b, d.failed = nil, true }

func (d *decoder) uint() uint64 {
	v, n := binary.Uvarint(d.b)
	if n <= 0 {
		d.fail()
		return 0
	}
	d.b = d.b[n:]
	return v
}

func (d *decoder) int() int64 { u := d.uint(); return int64(u>>1) ^ -int64(u&1) }

func (d *decoder) bool() bool { return d.uint() != 0 }

// count reads how many things follow, each of which takes at least size bytes.
func (d *decoder) count(size int) int {
	n := d.uint()
	if n > uint64(len(d.b)/size) {
		d.fail()
		return 0
	}
	return int(n)
}

func (d *decoder) hash() (h format.Hash) {
	if len(d.b) < len(h) {
		d.fail()
		return h
	}
	d.b = d.b[copy(h[:], d.b):]
	return h
}

func (d *decoder) end() error {
	if d.failed || len(d.b) != 0 {
		return errors.New("it cannot be read")
	}
	return nil
}

// encodeList returns the list of m's segments.
func (m *Manifest) encodeList() []byte {
	e := encoder{format.Version1, listLetter}
	var levels encoder
	mixed := false
	for _, p := range m.Processes {
		e.uints(uint64(len(p.Segments)))
		for _, s := range p.Segments {
			e.uints(s.First, s.Checkpoint-s.First, s.Last-s.First)
			e.ints(s.Epoch, s.From-m.From, s.To-s.From)
			e.hash(s.table)
			levels.uints(uint64(s.Level))
			mixed = mixed || !s.IsExact()
		}
	}
	if mixed {
		e = append(e, levels...)
	}
	return e
}

func (m *Manifest) parseList(chunk []byte) error {
	d := newDecoder(chunk, listLetter)
	for _, p := range m.Processes {
		if p == nil {
			return errors.New("a process is empty")
		}
		segments := make([]Segment, d.count(len(format.Hash{})))
		for i := range segments {
			s := &segments[i]
			s.First = d.uint()
			s.Checkpoint, s.Last = s.First+d.uint(), s.First+d.uint()
			s.Epoch, s.From = d.int(), m.From+d.int()
			s.To, s.table = s.From+d.int(), d.hash()
			p.Segments = append(p.Segments, s)
		}
	}
	if len(d.b) == 0 {
		return d.end()
	}
	for _, p := range m.Processes {
		for _, s := range p.Segments {
			level := d.uint()
			if level > uint64(format.LevelMessages) {
				d.fail()
			}
			s.Level = format.Level(level)
		}
	}
	return d.end()
}

func encodeTable(s *Segment) []byte {
	var parts, senders encoder
	places := map[format.ProcessID]int{}
	var highest []uint64
	last := Part{Last: s.First, To: s.From}
	for _, p := range s.Logs {
		parts.hash(p.Chunk)
		parts.ints(int64(p.Last-last.Last), p.To-last.To)
		parts.uints(p.Deliveries, p.Faults, p.Leaves, p.Returns, uint64(len(p.Heard)))
		for _, h := range p.Heard {
			place, known := places[h.Sender]
			if !known {
				place, places[h.Sender], highest = len(places), len(places), append(highest, 0)
				senders.uints(uint64(h.Sender))
			}
			parts.uints(uint64(place))
			parts.ints(int64(h.Highest - highest[place]))
			highest[place] = h.Highest
		}
		last = p
	}
	e := encoder{format.Version1, tableLetter}
	e.uints(uint64(len(s.Image)))
	for _, h := range s.Image {
		e.hash(h)
	}
	e.uints(uint64(len(places)))
	e = append(e, senders...)
	e.uints(uint64(len(s.Logs)))
	e = append(e, parts...)
	if s.corrected() || s.hasFrames() {
		e.order(s.Contents)
	}
	if s.hasFrames() {
		for _, p := range s.Logs {
			e.hash(p.Frame)
		}
	}
	return e
}

func parseTable(s *Segment, chunk []byte) (c Contents, err error) {
	d := newDecoder(chunk, tableLetter)
	c.Image = make([]format.Hash, d.count(len(format.Hash{})))
	for i := range c.Image {
		c.Image[i] = d.hash()
	}
	senders := make([]Heard, d.count(1))
	for i := range senders {
		senders[i].Sender = format.ProcessID(d.uint())
	}
	c.Logs = make([]Part, d.count(len(format.Hash{})))
	last := Part{Last: s.First, To: s.From}
	for i := range c.Logs {
		p := Part{Chunk: d.hash(), Last: last.Last + uint64(d.int()), To: last.To + d.int()}
		p.Tally = format.Tally{Deliveries: d.uint(), Faults: d.uint(), Leaves: d.uint(), Returns: d.uint()}
		p.Heard = make([]Heard, d.count(2))
		for j := range p.Heard {
			place := d.uint()
			if place >= uint64(len(senders)) {
				return Contents{}, errors.New("it names a sender that it does not list")
			}
			senders[place].Highest += uint64(d.int())
			p.Heard[j] = senders[place]
		}
		if !d.failed && (p.Last < c.Begins(s, i) || p.Last > s.Last) {
			return Contents{}, fmt.Errorf("its part %d is out of place", i)
		}
		c.Logs[i], last = p, p
	}
	if len(d.b) > 0 {
		d.order(&c)
	}
	if len(d.b) > 0 {
		for i := range c.Logs {
			c.Logs[i].Frame = d.hash()
		}
	}
	return c, d.end()
}
