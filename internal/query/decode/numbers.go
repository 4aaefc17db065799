package decode

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
)

// Protobuf's numbers can be shown only with the types in a service's binary, which a host's scan lacks. So an id of digits once had
// every gRPC service replayed. This file reads each number as every type that it could have. It finds all that the true types would,
// and a little more, which a replay then rules out.

// A Number is a text of digits that is long enough not to be in the name of a field or a value, or in a date.
type Number struct {
	digits []byte
	fixed  []byte // as a fixed64, or nil if it is too large
}

// NewNumber returns nil if the text is no Number.
func NewNumber(text string) *Number {
	const shortest = 6
	if len(text) < shortest || len(bytes.Trim([]byte(text), digits)) > 0 {
		return nil
	}
	n := &Number{digits: []byte(text)}
	if value, err := strconv.ParseUint(text, 10, 64); err == nil {
		n.fixed = binary.LittleEndian.AppendUint64(nil, value)
	}
	return n
}

// A Match says how well some number fits a Number. Each is better than the one before.
type Match int

// The matches.
const (
	NoMatch Match = iota
	Partly        // it has the digits among others, as a few of any large fleet's numbers do by chance
	Wholly
)

// In returns the best match that any type would show in a protobuf message.
func (n *Number) In(message []byte) Match { return n.inMessage(message, 0) }

// inMessage looks as far as the bytes parse.
func (n *Number) inMessage(b []byte, depth int) (best Match) {
	if depth == maxDepth {
		return Partly
	}
	for len(b) > 0 {
		field, kind, size := protowire.ConsumeTag(b)
		if size < 0 {
			break
		}
		b, size = b[size:], 0
		if kind != protowire.StartGroupType && kind != protowire.EndGroupType {
			size = protowire.ConsumeFieldValue(field, kind, b)
		}
		if size < 0 {
			break
		}
		value := b[:size]
		switch b = b[size:]; kind {
		case protowire.VarintType:
			best = max(best, n.inVarints(value))
		case protowire.Fixed32Type, protowire.Fixed64Type:
			best = max(best, n.inFixed(value, size))
		case protowire.BytesType:
			value, _ = protowire.ConsumeBytes(value)
			best = max(best, n.inMessage(value, depth+1), n.inPacked(value))
		}
	}
	return best
}

// inPacked reads a field as a list of numbers. Read so, a long string would have most digits by chance. But ASCII is all varints below 128,
// and is a list of fixed ones only if those are huge.
func (n *Number) inPacked(b []byte) Match {
	const longestByChance = 64
	switch {
	case classify(b)&(hasHigh|hasControl) != 0 || len(b) <= longestByChance:
		return max(n.inVarints(b), n.inFixed(b, 4), n.inFixed(b, 8))
	case n.fixed != nil && bytes.Contains(b, n.fixed):
		return Wholly
	}
	return NoMatch
}

func (n *Number) inVarints(b []byte) (best Match) {
	for len(b) > 0 {
		v, size := protowire.ConsumeVarint(b)
		if size < 0 {
			break
		}
		if v > 99_999 {
			best = max(best, n.inIntegers(v, magnitude(int64(v)), magnitude(protowire.DecodeZigZag(v))))
		}
		if n.digits[0] == '0' { // the fraction of a time or a duration has leading zeros
			best = max(best, min(n.inText(fmt.Appendf(nil, "%09d", magnitude(int64(v)))), Partly))
		}
		b = b[size:]
	}
	return best
}

func (n *Number) inFixed(b []byte, size int) (best Match) {
	for ; len(b) > 0 && len(b)%size == 0; b = b[size:] {
		word := binary.LittleEndian.Uint32(b)
		unsigned, signed, float := uint64(word), int64(int32(word)), float64(math.Float32frombits(word))
		if size == 8 {
			unsigned = binary.LittleEndian.Uint64(b)
			signed, float = int64(unsigned), math.Float64frombits(unsigned)
		}
		form := byte('f') // as in JSON
		if float = math.Abs(float); float < 1e-6 || float >= 1e21 {
			form = 'e'
		}
		var room [32]byte
		best = max(best, n.inIntegers(unsigned, magnitude(signed)), n.inText(strconv.AppendFloat(room[:0], float, form, -1, 8*size)))
	}
	return best
}

func (n *Number) inIntegers(values ...uint64) (best Match) {
	var room [20]byte
	for _, v := range values {
		best = max(best, n.inText(strconv.AppendUint(room[:0], v, 10)))
	}
	return best
}

func (n *Number) inText(shown []byte) Match {
	switch {
	case !bytes.Contains(shown, n.digits):
		return NoMatch
	case len(shown) == len(n.digits):
		return Wholly
	}
	return Partly
}

func magnitude(v int64) uint64 {
	if v < 0 {
		return -uint64(v)
	}
	return uint64(v)
}
