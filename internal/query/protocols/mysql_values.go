package protocols

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
)

// A mysqlReader takes the fields of a packet in turn. Past the end, they are empty or zero.
type mysqlReader struct{ rest []byte }

func (r *mysqlReader) take(n uint64) []byte {
	taken := r.rest[:min(n, uint64(len(r.rest)))]
	r.rest = r.rest[len(taken):]
	return taken
}

// number takes a little-endian number of some bytes.
func (r *mysqlReader) number(size uint64) (n uint64) {
	for i, b := range r.take(size) {
		n |= uint64(b) << (8 * i)
	}
	return n
}

// length takes a number whose first byte may give its size.
func (r *mysqlReader) length() uint64 {
	switch first := r.number(1); first {
	case 0xfc:
		return r.number(2)
	case 0xfd:
		return r.number(3)
	case 0xfe:
		return r.number(8)
	default:
		return first
	}
}

func (r *mysqlReader) text() []byte { return r.take(r.length()) }

// MySQL's types whose binary form is not text.
const (
	mysqlTiny, mysqlShort, mysqlLong, mysqlFloat, mysqlDouble = 1, 2, 3, 4, 5
	mysqlTimestamp, mysqlLongLong, mysqlInt24                 = 7, 8, 9
	mysqlDate, mysqlTime, mysqlDateTime, mysqlYear            = 10, 11, 12, 13
)

var mysqlIntegerSizes = map[byte]uint64{mysqlTiny: 1, mysqlShort: 2, mysqlYear: 2, mysqlLong: 4, mysqlInt24: 4, mysqlLongLong: 8}

// appendBinary takes a value in binary form, and appends it as text.
func (r *mysqlReader) appendBinary(line []byte, kind byte, unsigned bool) []byte {
	switch size := mysqlIntegerSizes[kind]; {
	case size > 0 && unsigned:
		return fmt.Append(line, r.number(size))
	case size > 0:
		return fmt.Append(line, int64(r.number(size))<<(64-8*size)>>(64-8*size))
	case kind == mysqlFloat:
		return appendFloat(line, float64(math.Float32frombits(uint32(r.number(4)))), 32)
	case kind == mysqlDouble:
		return appendFloat(line, math.Float64frombits(r.number(8)), 64)
	case kind == mysqlTimestamp, kind == mysqlDate, kind == mysqlDateTime:
		t := mysqlReader{r.text()}
		return fmt.Appendf(line, "%04d-%02d-%02d %02d:%02d:%02d.%06d", t.number(2), t.number(1), t.number(1), t.number(1), t.number(1), t.number(1), t.number(4))
	case kind == mysqlTime:
		t := mysqlReader{r.text()}
		return fmt.Appendf(line, "%s%02d:%02d:%02d.%06d", "-"[:t.number(1)&1], 24*t.number(4)+t.number(1), t.number(1), t.number(1), t.number(4))
	}
	return append(line, r.text()...)
}

func hasBit(bits []byte, i int) bool { return i/8 < len(bits) && bits[i/8]>>(i%8)&1 != 0 }

// spell returns the statement with the parameters of an execution, which r has after the statement's id.
func (s *mysqlStatement) spell(r *mysqlReader, d *Decoded) []byte {
	const flagsAndCount = 5
	line := []byte(s.sql)
	r.take(flagsAndCount)
	d.NeedsEarlier = d.NeedsEarlier || s.unknown
	if len(r.rest) == 0 {
		return line
	}
	if s.unknown && s.parameters == 0 {
		s.parameters = s.countParameters(r.rest)
	}
	values, ok := s.spellParameters(r.rest)
	if !ok {
		d.addUntyped(r.rest)
		return fmt.Appendf(line, ` -- \x%x`, r.rest)
	}
	return slices.Concat(line, []byte(" --"), values)
}

// spellParameters reads a bit for each null, a flag that says if types follow, and values. It reports whether those are just the bytes of b.
func (s *mysqlStatement) spellParameters(b []byte) (line []byte, ok bool) {
	r := mysqlReader{slices.Concat(b, []byte{0})} // the last byte is left over unless a value is cut short
	nulls := r.take(uint64(s.parameters+7) / 8)
	if r.number(1) == 1 {
		s.types = bytes.Clone(r.take(2 * uint64(s.parameters)))
	}
	if len(s.types) != 2*s.parameters {
		return nil, false
	}
	for i := range s.parameters {
		const lastLowKind, firstHighKind, unsigned = 19, 242, 0x80
		kind, flags := s.types[2*i], s.types[2*i+1]
		line = fmt.Appendf(line, " ?%d=", i+1)
		switch long, isLong := s.long[i]; {
		case kind > lastLowKind && kind < firstHighKind || flags&^unsigned != 0:
			return nil, false
		case isLong:
			line = append(line, long...)
		case hasBit(nulls, i):
			line = append(line, "NULL"...)
		default:
			line = r.appendBinary(line, kind, flags != 0)
		}
	}
	return line, len(r.rest) == 1
}

// countParameters returns how many an execution has, if just one number fits its bytes. Otherwise it returns 0.
func (s *mysqlStatement) countParameters(b []byte) (count int) {
	const mostTries = 64 // each reads all of b
	for n, tries := 1, 0; (n+7)/8+1+2*n <= len(b) && tries < mostTries; n++ {
		if b[(n+7)/8] != 1 {
			continue
		}
		tries++
		candidate := mysqlStatement{parameters: n, long: s.long}
		if _, fits := candidate.spellParameters(b); fits && count > 0 {
			return 0
		} else if fits {
			count = n
		}
	}
	return count
}

type mysqlColumn struct {
	name     string
	kind     byte
	unsigned bool
}

func readMySQLColumn(payload []byte) mysqlColumn {
	const namesBefore, kindFromEnd, unsignedFlag = 4, 6, 0x20
	r := mysqlReader{payload}
	for range namesBefore {
		r.text()
	}
	end := mysqlReader{payload[max(0, len(payload)-kindFromEnd):]} // MariaDB may put more between
	return mysqlColumn{string(r.text()), byte(end.number(1)), end.number(2)&unsignedFlag != 0}
}

func spellMySQLRow(columns []mysqlColumn, payload []byte, isBinary bool) (line []byte) {
	const textNull, firstNullBit = 0xfb, 10
	r := mysqlReader{payload}
	var nulls []byte
	if isBinary {
		nulls = r.take(uint64(len(columns)+firstNullBit+7) / 8)
	}
	for i, column := range columns {
		line = fmt.Appendf(line, " %s=", column.name)
		switch {
		case hasBit(nulls, firstNullBit+i):
			line = append(line, "NULL"...)
		case isBinary:
			line = r.appendBinary(line, column.kind, column.unsigned)
		case bytes.HasPrefix(r.rest, []byte{textNull}):
			line, r.rest = append(line, "NULL"...), r.rest[1:]
		default:
			line = append(line, r.text()...)
		}
	}
	return line
}

// SpellMySQLExecution returns a prepared statement with the parameters that the payload of its execution has.
func SpellMySQLExecution(sql string, payload []byte) string {
	const commandAndID = 5
	s := &mysqlStatement{sql: sql, unknown: true}
	return string(s.spell(&mysqlReader{payload[min(commandAndID, len(payload)):]}, new(Decoded)))
}

// withoutBinaryEscapes returns a query with the very bytes of each _binary'...', which a driver writes for a parameter that it interpolates.
func withoutBinaryEscapes(query []byte) []byte {
	const opening, escapes, escaped = "_binary'", "0nrZ", "\x00\n\r\x1a"
	var plain []byte
	for {
		at := bytes.Index(query, []byte(opening))
		if at < 0 && plain == nil {
			return query
		} else if at < 0 {
			return append(plain, query...)
		}
		plain, query = append(plain, query[:at+len(opening)]...), query[at+len(opening):]
		for ; len(query) > 0 && (query[0] != '\'' || bytes.HasPrefix(query, []byte("''"))); query = query[1:] {
			b := query[0]
			if len(query) > 1 && (b == '\\' || b == '\'') {
				query = query[1:]
				if b = query[0]; strings.IndexByte(escapes, b) >= 0 {
					b = escaped[strings.IndexByte(escapes, b)]
				}
			}
			plain = append(plain, b)
		}
	}
}
