package protocols

import (
	"bytes"
	"encoding/binary"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

// appendFloat writes a number of 32 or 64 bits as people do, with an exponent only if it would take over twenty zeros.
func appendFloat(line []byte, x float64, bits int) []byte {
	if bits != 32 {
		bits = 64
	}
	if size := math.Abs(x); size >= 1e21 || size < 1e-20 {
		return strconv.AppendFloat(line, x, 'g', -1, bits)
	}
	return strconv.AppendFloat(line, x, 'f', -1, bits)
}

// A Value is a text that a store may carry in binary: a number, a time or an address, or part of one.
// It finds that where a decoder lacked the types. It is safe for concurrent use.
type Value struct {
	text []byte
	// short matches a number without its exponent or its fraction's trailing zeros, as a float is written. It is nil if there are none.
	short *regexp.Regexp
	// instant matches a time as the decoders write it. It is nil if the text is none.
	instant *regexp.Regexp
	// These are a number's bytes, in each size that holds it.
	bigEndian, littleEndian [][]byte // the first follow their length, as in PostgreSQL
	// rare says that the number is unlike the lengths and counts of any protocol's framing.
	rare bool
}

var (
	valueText    = regexp.MustCompile(`^-?\d[\d.:/TZ -]*$`)
	numberText   = regexp.MustCompile(`^-?\d+(\.\d+)?$`)
	exponentText = regexp.MustCompile(`^-?\d(\.\d+)?[eE][+-]\d+$`)
)

// IsNumber reports whether a text is a number in decimal.
func IsNumber(text string) bool { return numberText.MatchString(text) }

// NewValue returns nil for a text that no store carries in binary.
func NewValue(text string) *Value {
	v, hasExponent := &Value{text: []byte(text), instant: timePattern(asRFC3339(text))}, exponentText.MatchString(text)
	if !valueText.MatchString(text) && v.instant == nil && !hasExponent {
		return nil
	}
	x, err := strconv.ParseFloat(text, 64)
	if err != nil || !IsNumber(text) && !hasExponent {
		return v
	}
	if hasExponent {
		text = string(appendFloat(nil, x, 64))
	} else if strings.Contains(text, ".") && strings.HasSuffix(text, "0") {
		text = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	}
	if text != string(v.text) {
		v.short = regexp.MustCompile(`(?:=|":|[{\[,])` + regexp.QuoteMeta(text) + `(?:\.0)?(?:[\s,}\]]|$)`)
	}
	v.rare = math.Abs(x) > math.MaxUint16 || x != math.Trunc(x)
	if n, err := strconv.ParseInt(text, 10, 64); err == nil && strconv.FormatInt(n, 10) == text {
		v.addForms(uint64(n), 8)
		if n >= math.MinInt32 && n <= math.MaxUint32 {
			v.addForms(uint64(n), 4)
		}
	} else if n, err := strconv.ParseUint(text, 10, 64); err == nil && n > math.MaxInt64 {
		v.addForms(n, 8)
	}
	if string(appendFloat(nil, x, 64)) == text {
		v.addForms(math.Float64bits(x), 8)
	}
	if string(appendFloat(nil, float64(float32(x)), 32)) == text {
		v.addForms(uint64(math.Float32bits(float32(x))), 4)
	}
	return v
}

func (v *Value) addForms(bits uint64, size int) {
	length := binary.BigEndian.AppendUint32(nil, uint32(size))
	v.bigEndian = append(v.bigEndian, append(length, binary.BigEndian.AppendUint64(nil, bits)[8-size:]...))
	v.littleEndian = append(v.littleEndian, binary.LittleEndian.AppendUint64(nil, bits)[:size])
}

// In reports whether an event whose Text lacks the value has it in another form. Before is the bytes that came just ahead of the event's own.
func (v *Value) In(d *Decoded, before, own []byte) bool {
	if v.short != nil && v.short.Match(d.Text) {
		return true
	}
	hasBinaryTimes := d.Protocol == Postgres || d.Protocol == MySQL || d.Protocol == MongoDB
	if bytes.Contains(d.unshown, v.text) || v.instant != nil && hasBinaryTimes && (v.instant.Match(d.Text) || v.instant.Match(d.unshown)) {
		return true
	}
	if d.Whole {
		return false
	}
	for _, untyped := range d.untyped {
		inRow := func(form []byte) bool { return bytes.Contains(untyped, form) }
		if d.Protocol == Postgres && v.isReadingOf(untyped) || d.Protocol == MySQL && slices.ContainsFunc(v.littleEndian, inRow) {
			return true
		}
	}
	// Where not even the bounds of values are known, four bytes would be found by chance.
	inBytes := func(form []byte) bool {
		reach := len(form) - 1
		across := slices.Concat(before[max(0, len(before)-reach):], own[:min(len(own), reach)])
		return len(form) >= 8 && (bytes.Contains(own, form) || bytes.Contains(across, form))
	}
	return v.rare && (d.Protocol != MySQL && slices.ContainsFunc(v.bigEndian, inBytes) || d.Protocol != Postgres && slices.ContainsFunc(v.littleEndian, inBytes))
}

// typesBySize has PostgreSQL's usual binary types of a fixed size.
var typesBySize = map[int][]uint32{
	2: {pgtype.Int2OID},
	4: {pgtype.Int4OID, pgtype.Float4OID, pgtype.DateOID},
	8: {pgtype.Int8OID, pgtype.Float8OID, pgtype.TimestamptzOID, pgtype.InetOID},
}

// isReadingOf reports whether a binary value of PostgreSQL's is v, if it is of some type that fits its size.
// Most readings are wrong, and their digits arbitrary, so v must be all of a number or the start of a time.
func (v *Value) isReadingOf(value []byte) bool {
	const numericHeader, mostWeight = 8, 16
	types := typesBySize[len(value)]
	if len(value) >= numericHeader && len(value) == numericHeader+2*int(binary.BigEndian.Uint16(value)) {
		weight, scale := int(int16(binary.BigEndian.Uint16(value[2:]))), binary.BigEndian.Uint16(value[6:])
		if max(weight, -weight) <= mostWeight && scale <= 4*mostWeight {
			types = append(slices.Clip(types), pgtype.NumericOID)
		}
	}
	return slices.ContainsFunc(types, func(oid uint32) bool {
		reading := new(Decoded).appendValue([]byte("="), oid, pgtype.BinaryFormatCode, value)
		if v.instant != nil && oid == pgtype.TimestamptzOID {
			at := v.instant.FindIndex(reading[1:])
			return at != nil && at[0] == 0
		}
		rest, begins := bytes.CutPrefix(reading[1:], v.text)
		if bytes.Contains(v.text, []byte(".")) {
			rest = bytes.TrimLeft(rest, "0")
		}
		return begins && (len(rest) == 0 || strings.IndexByte("TZ:./", rest[0]) >= 0 && oid != pgtype.Float4OID) || v.short != nil && v.short.Match(reading)
	})
}
