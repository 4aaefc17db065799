package format

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A token is a number that is waiting to be coded.
type token struct {
	value      uint64
	place      int32 // of its context in the counter, counted from 1; 0 if it is all noise
	class, low uint8
}

// A counter counts the classes of a chunk's numbers, in each context.
type counter struct {
	contexts
	counts [][classes]uint32
	code   code // only the slots of the classes that were counted are valid
}

func (t *counter) reset() {
	clear(t.table)
	t.all, t.counts = t.all[:0], t.counts[:0]
}

// note counts a number, and returns it as a token.
func (t *counter) note(c context, v uint64) token {
	if field(c) == noiseField {
		return token{value: v, low: uint8(c >> 8)}
	}
	var place int32
	if t.table != nil {
		place = t.find(c).place
	}
	if place == 0 {
		t.add(c)
		t.counts = append(t.counts, [classes]uint32{})
		place = int32(len(t.all))
	}
	class, low := c.split(v)
	t.counts[place-1][class]++
	return token{v, place, uint8(class), uint8(low)}
}

// A code is the slot of each class in each of a counter's contexts.
type code [][classes]struct{ start, size uint16 }

// close returns the histograms to store, and the code that a reader will make of them.
func (t *counter) close() (all []histogram, k code) {
	t.code = slices.Grow(t.code[:0], len(t.all))[:len(t.all)]
	k = t.code
	var before context
	var slots []slot
	for _, c := range slices.Sorted(slices.Values(t.all)) {
		i := t.find(c).place - 1
		var steps []byte
		for class, n := range &t.counts[i] {
			if n > 0 {
				steps = append(append(steps, make([]byte, class-len(steps))...), byte(bits.Len64(uint64(n)*uint64(n))))
			}
		}
		all, before = append(all, histogram{context: uint64(c - before), steps: steps}), c
		slots = c.appendSlots(slots[:0], steps)
		for _, s := range slots {
			k[i][s.class].start, k[i][s.class].size = s.start, s.size
		}
	}
	return all, k
}

// appendTokens codes tokens. It works from the last to the first, so that a reader can go
// forwards, and then turns what it wrote around.
func (k code) appendTokens(b []byte, tokens []token) []byte {
	first, state := len(b), uint32(floor)
	for i := len(tokens) - 1; i >= 0; i-- {
		t := &tokens[i]
		for width, value := int(t.low), t.value; width > 0; width, value = width-16, value>>16 {
			n := min(width, 16)
			if state >= 1<<(32-n) {
				b, state = binary.BigEndian.AppendUint16(b, uint16(state)), state>>16
			}
			state = state<<n | uint32(value&(1<<n-1))
		}
		if t.place == 0 {
			continue
		}
		s := k[t.place-1][t.class]
		size := uint32(s.size)
		if state>>(32-precision) >= size {
			b, state = binary.BigEndian.AppendUint16(b, uint16(state)), state>>16
		}
		state = state/size<<precision + state%size + uint32(s.start)
	}
	b = binary.BigEndian.AppendUint32(b, state)
	slices.Reverse(b[first:])
	return b
}
