package format

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
)

// This file codes numbers in about as many bits as they are surprising, by range asymmetric
// numeral systems (Duda, arXiv:1311.2540).
//
// Each number comes with a context, which reader and writer both know beforehand. It is split into
// a class, which is coded by how common that class is in that context, and low bits, which are
// taken for noise. How common each is, is counted over the whole chunk and stored in it. So all of
// a host's processes share one set of odds, and yet each is read without reading the others.

// A context is a kind of number, and whatever is known that predicts it.
//
//	| hint:24 | field:8 |
type context uint32

// A token is a number and its context.
type token struct {
	context context
	value   uint64
}

// exact is how many of the smallest numbers have a class each, as a power of two. Beyond those
// there are two classes to an octave.
func (c context) exact() int {
	if field(c) >= firstExactField {
		return 7
	}
	return 3
}

// classes bounds the classes of any context.
const classes = 1<<7 + 2*(64-7)

// split returns a token's class, and how many of its low bits that leaves to code.
func (t token) split() (class, low int) {
	exact, n := t.context.exact(), bits.Len64(t.value)
	if n <= exact {
		return int(t.value), 0
	}
	return 1<<exact + 2*(n-1-exact) + int(t.value>>(n-2)&1), n - 2
}

// base undoes split: it returns the least number of a class, and how many low bits to add.
func (c context) base(class int) (least uint64, low int) {
	exact := c.exact()
	if class < 1<<exact {
		return uint64(class), 0
	}
	class -= 1 << exact
	low = min(exact+class/2-1, 62)
	return uint64(2+class&1) << low, low
}

// The coder's state lies in [floor, floor<<16), and it gives up or takes in 16 bits at a time.
const (
	floor     = 1 << 16
	precision = 14 // the odds of a context's classes add up to 1<<precision
)

// A slot is the part of a context's odds that belongs to one class.
type slot struct {
	start, size uint16
	class, low  uint8
}

// odds are the slots of each context, the likeliest first.
type odds map[context][]slot

// A census is how common each class is in one context. It is stored, so it is rough: 0 is never,
// and each step up from 1 is half an octave more often.
type census struct {
	context uint64 // less that of the one before
	steps   []byte
}

func count(streams [][]token) []census {
	counts := map[context]*[classes]uint64{}
	for _, tokens := range streams {
		for _, t := range tokens {
			if field(t.context) == noiseField {
				continue
			}
			n := counts[t.context]
			if n == nil {
				n = new([classes]uint64)
				counts[t.context] = n
			}
			class, _ := t.split()
			n[class]++
		}
	}
	var all []census
	var before context
	for _, c := range slices.Sorted(maps.Keys(counts)) {
		var steps []byte
		for class, n := range counts[c] {
			if n > 0 {
				steps = append(append(steps, make([]byte, class-len(steps))...), byte(bits.Len64(n*n)))
			}
		}
		all, before = append(all, census{context: uint64(c - before), steps: steps}), c
	}
	return all
}

// newOdds turns censuses into odds, in integers, so that every machine gets the same. It reports
// false if they are not ones that count could have made.
func newOdds(all []census) (odds, bool) {
	o := odds{}
	var c context
	for _, census := range all {
		c += context(census.context)
		weight := func(s slot) uint64 { step := census.steps[s.class]; return uint64(5+2*(step&1)) << (step / 2) }
		if len(census.steps) == 0 || len(census.steps) > classes || slices.Max(census.steps)-1 >= 64 {
			return nil, false
		}
		var slots []slot
		var total uint64
		for class, step := range census.steps {
			if step != 0 {
				_, low := c.base(class)
				slots = append(slots, slot{class: uint8(class), low: uint8(low)})
				total += weight(slots[len(slots)-1])
			}
		}
		slices.SortStableFunc(slots, func(a, b slot) int { return cmp.Compare(weight(b), weight(a)) })
		// Every class gets one part, and shares the rest. The likeliest takes what rounding leaves.
		end := uint16(1 << precision)
		for i := len(slots) - 1; i > 0; i-- {
			slots[i].size = 1 + uint16(weight(slots[i])*uint64(1<<precision-len(slots))/total)
			end -= slots[i].size
			slots[i].start = end
		}
		slots[0].size = end
		o[c] = slots
	}
	return o, true
}

// encode returns the bytes for tokens, all of which the odds must have counted. It works from the
// last token to the first, so that a reader can go forwards.
func (o odds) encode(tokens []token) []byte {
	var words []uint16
	state := uint64(floor)
	put := func(start, size uint64, width int) {
		if state >= size<<(32-width) {
			words, state = append(words, uint16(state)), state>>16
		}
		state = uint64(uint32(state)/uint32(size))<<width + uint64(uint32(state)%uint32(size)) + start
	}
	putNoise := func(value uint64, width int) {
		for ; width > 0; width, value = width-16, value>>16 {
			n := min(width, 16)
			put(value&(1<<n-1), 1, n)
		}
	}
	for _, t := range slices.Backward(tokens) {
		if field(t.context) == noiseField {
			putNoise(t.value, int(t.context>>8))
			continue
		}
		class, low := t.split()
		putNoise(t.value, low)
		slots := o[t.context]
		s := slots[slices.IndexFunc(slots, func(s slot) bool { return int(s.class) == class })]
		put(uint64(s.start), uint64(s.size), precision)
	}
	b := binary.LittleEndian.AppendUint32(make([]byte, 0, 4+2*len(words)), uint32(state))
	for _, w := range slices.Backward(words) {
		b = binary.LittleEndian.AppendUint16(b, w)
	}
	return b
}

// A tokenReader reads what encode wrote. Once it has failed, every number reads as zero.
type tokenReader struct {
	odds   odds
	b      []byte
	state  uint32
	left   uint64 // tokens; a likely one takes no input, so without this a reader might never stop
	failed bool
}

func newTokenReader(o odds, b []byte, tokens uint64) tokenReader {
	if len(b) < 4 {
		return tokenReader{left: tokens, failed: true}
	}
	return tokenReader{odds: o, b: b[4:], state: binary.LittleEndian.Uint32(b), left: tokens}
}

func (r *tokenReader) number(c context) uint64 {
	if r.left == 0 || r.failed {
		r.failed = true
		return 0
	}
	r.left--
	if field(c) == noiseField {
		return r.noise(int(c >> 8))
	}
	at := uint16(r.state & (1<<precision - 1))
	for _, s := range r.odds[c] {
		if at-s.start < s.size {
			r.state = uint32(s.size)*(r.state>>precision) + uint32(at-s.start)
			r.refill()
			if s.low == 0 {
				return uint64(s.class)
			}
			least, low := c.base(int(s.class))
			return least | r.noise(low)
		}
	}
	r.failed = true
	return 0
}

// noise reads bits that have no odds, the highest first.
func (r *tokenReader) noise(width int) (value uint64) {
	for width > 0 {
		n := (width-1)%16 + 1
		value = value<<n | uint64(r.state&(1<<n-1))
		r.state >>= n
		r.refill()
		width -= n
	}
	return value
}

func (r *tokenReader) refill() {
	if r.state >= floor {
		return
	}
	if len(r.b) < 2 {
		r.failed = true
		return
	}
	r.state, r.b = r.state<<16|uint32(binary.LittleEndian.Uint16(r.b)), r.b[2:]
}

// spent reports whether the reader has come back to where the writer began.
func (r *tokenReader) spent() bool { return r.state == floor && len(r.b) == 0 }
