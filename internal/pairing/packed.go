package pairing

import (
	"cmp"
	"encoding/binary"
)

// packedReads are the edges of a process's tagged reads, in order. They are most of a window's edges, so each is
// stored as four varints: the growth of its number and of its time, its sender's place in a list, and the
// difference of its sent from the last of that sender. The edges to and from a sharedClock are stored alike.
type packedReads struct {
	kind    edgeKind        // of them all, or 0 for tagged; a gathered one is added with its sentAt as its time
	dropped map[uint64]bool // the clocked ones that broke cycles
	encoded []byte
	senders []*node
	places  map[*node]int // in senders

	// These are of the last edge that was added or decoded.
	last     edge
	lastSent []uint64 // by place

	unread []byte
	atEnd  bool
}

func (p *packedReads) add(e edge) {
	place, known := p.places[e.from]
	if !known {
		if p.places == nil {
			p.places = map[*node]int{}
		}
		place = len(p.senders)
		p.places[e.from], p.senders, p.lastSent = place, append(p.senders, e.from), append(p.lastSent, 0)
	}
	for _, n := range [...]int64{int64(e.seq - p.last.seq), e.time - p.last.time, int64(place), int64(e.sent - p.lastSent[place])} {
		p.encoded = binary.AppendVarint(p.encoded, n)
	}
	p.last, p.lastSent[place] = e, e.sent
}

// rewind makes the first edge the next. None may be added afterwards.
func (p *packedReads) rewind() {
	clear(p.lastSent)
	p.last, p.unread = edge{}, p.encoded
	p.pop()
}

// next returns nil after the last edge.
func (p *packedReads) next() *edge {
	if p.atEnd {
		return nil
	}
	return &p.last
}

func (p *packedReads) pop() {
	if p.atEnd = len(p.unread) == 0; p.atEnd {
		return
	}
	var numbers [4]int64
	for i := range numbers {
		n, size := binary.Varint(p.unread)
		numbers[i], p.unread = n, p.unread[size:]
	}
	place := numbers[2]
	p.lastSent[place] += uint64(numbers[3])
	p.last = edge{stamp: stamp{p.last.seq + uint64(numbers[0]), p.last.time + numbers[1]}, from: p.senders[place], sent: p.lastSent[place], kind: cmp.Or(p.kind, tagged)}
	if p.kind == gathered {
		p.last.sentAt = p.last.time
	} else if p.dropped[p.last.seq] {
		p.last.from = nil
	}
}
