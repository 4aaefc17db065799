package format

import "encoding/binary"

// odds are the slots of all a chunk's contexts, arranged for a reader.
type odds struct {
	contexts
	guides []guide // by context
	slots  []slot
}

// A guide finds the slot that a value of the coder's state falls in, nearly always at once.
type guide struct {
	first uint32                // where the context's slots begin
	skip  [1 << guideBits]uint8 // by the value's top bits, how many of them end before it
}

const guideBits = 6

// newOdds reports false if the histograms are not ones that a counter could have made.
func newOdds(all []histogram) (*odds, bool) {
	o := &odds{guides: make([]guide, len(all))}
	var c context
	for i, histogram := range all {
		c += context(histogram.context)
		if !histogram.valid() || i > 0 && c <= o.all[i-1] {
			return nil, false
		}
		g := &o.guides[i]
		o.add(c)
		g.first, o.slots = uint32(len(o.slots)), c.appendSlots(o.slots, histogram.steps)
		for n, s := range o.slots[g.first:] {
			const step = 1 << (precision - guideBits)
			for top := (s.start + step - 1) / step; top*step < s.start+s.size; top++ {
				g.skip[top] = uint8(n)
			}
		}
	}
	return o, len(all) > 0
}

// size is about how much memory o takes.
func (o *odds) size() int { return 8*len(o.table) + (8+1<<guideBits)*len(o.guides) + 8*cap(o.slots) }

// A tokenReader reads what appendTokens wrote. Once it has failed, what it reads means nothing.
type tokenReader struct {
	odds   *odds
	b      []byte
	at     int
	state  uint32
	left   int64 // tokens; a likely one takes no input, so without this a reader might never stop
	failed bool
}

func newTokenReader(o *odds, b []byte, tokens uint64) tokenReader {
	r := tokenReader{odds: o, b: b, at: 4, left: int64(tokens), failed: len(b) < 4}
	if !r.failed {
		r.state = binary.LittleEndian.Uint32(b)
	}
	return r
}

// sound reports whether all that has been read was really there.
func (r *tokenReader) sound() bool { return !r.failed && r.left >= 0 && r.at <= len(r.b) }

func (r *tokenReader) number(c context) uint64 {
	r.left--
	if field(c) == noiseField {
		return r.noise(uint(c >> 8))
	}
	o := r.odds
	place := o.find(c).place
	if place == 0 {
		r.failed = true
		return 0
	}
	g, at := &o.guides[place-1], uint16(r.state&(1<<precision-1))
	i := g.first + uint32(g.skip[at>>(precision-guideBits)])
	for at-o.slots[i].start >= o.slots[i].size {
		i++
	}
	s := o.slots[i]
	state := r.refilled(uint32(s.size)*(r.state>>precision) + uint32(at-s.start))
	if s.low > 16 {
		r.state = state
		return uint64(s.high)<<s.low | r.noise(uint(s.low))
	}
	// Whether there are low bits cannot be foreseen, so it is quicker to read none than to ask.
	low := s.low & 31
	r.state = r.refilled(state >> low)
	return uint64(s.high)<<low | uint64(state&(1<<low-1))
}

// noise reads bits that have no odds, the highest first.
func (r *tokenReader) noise(width uint) (value uint64) {
	for width > 0 {
		n := (width-1)%16 + 1
		value = value<<n | uint64(r.state&(1<<n-1))
		r.state = r.refilled(r.state >> n)
		width -= n
	}
	return value
}

// refilled takes in more bits if the state is below its floor. It is written to need no jump for that.
func (r *tokenReader) refilled(state uint32) uint32 {
	var word uint32
	if r.at+2 <= len(r.b) {
		word = uint32(binary.LittleEndian.Uint16(r.b[r.at:]))
	}
	low := uint32(int64(uint64(state)-floor) >> 63) // all ones, or none
	r.at += int(low & 2)
	return state<<(low&16) | word&low
}

// spent reports whether the reader has come back to where the writer began.
func (r *tokenReader) spent() bool { return r.state == floor && r.at == len(r.b) }
