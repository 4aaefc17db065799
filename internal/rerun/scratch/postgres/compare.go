package postgres

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"regexp"
	"slices"
	"time"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// Same is for engine.Image. It compares rows, command tags and error codes. Descriptions hold numbers that a dump does not keep.
func (m *image) Same(recorded *engine.Request, answer []byte) bool {
	if bytes.Equal(recorded.Answer, answer) {
		return true
	}
	if recorded.Login || !slices.Equal(outline(recorded.Answer), outline(answer)) {
		return false
	}
	was, is := rowsIn(recorded.Answer), rowsIn(answer)
	if d := detailOf(recorded); d.statements == 1 && !slices.Contains(d.words, "order") {
		was, is = sortedRows(was), sortedRows(is)
	}
	return m.sameRows(was, is)
}

// Reordered is for engine.Image.
func (m *image) Reordered(recorded *engine.Request, answer []byte) bool {
	return m.Same(recorded, answer) && !m.sameRows(rowsIn(recorded.Answer), rowsIn(answer))
}

func (m *image) sameRows(was, is [][][]byte) bool {
	return slices.EqualFunc(was, is, func(a, b [][]byte) bool { return slices.EqualFunc(a, b, m.sameValue) })
}

// outline returns an answer's command tags, error codes and transaction states.
func outline(answer []byte) (parts []string) {
	for _, m := range split(answer) {
		if m.Kind == 'C' || m.Kind == 'Z' || m.Kind == 'd' {
			parts = append(parts, string(m.Body))
		}
	}
	if e := errorIn(answer); e != nil {
		parts = append(parts, e.Code)
	}
	return parts
}

// clockTolerance is by how much two readings of the store's clock may differ, in µs, and still be taken for the same.
const clockTolerance = 5000

func (m *image) sameValue(a, b []byte) bool {
	if bytes.Equal(a, b) {
		return (a == nil) == (b == nil)
	}
	clocksOfA, restOfA := m.clocksIn(a)
	clocksOfB, restOfB := m.clocksIn(b)
	return restOfA == restOfB && slices.EqualFunc(clocksOfA, clocksOfB, func(x, y int64) bool { return distance(x, y) <= clockTolerance })
}

var timestamp = regexp.MustCompile(`(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d:\d\d(?:\.\d+)?)([-+]\d\d)?`)

// clocksIn returns the timestamps in a value that are within a year of the image, in µs since 1970, and the rest of the value.
func (m *image) clocksIn(value []byte) (clocks []int64, rest string) {
	const postgresEpoch, year = 946_684_800e6, 366 * 24 * 3600e6
	if len(value) == 8 {
		if clock := int64(binary.BigEndian.Uint64(value)) + postgresEpoch; distance(clock, m.state.At+m.state.Offset) < year {
			return []int64{clock}, ""
		}
	}
	rest = timestamp.ReplaceAllStringFunc(string(value), func(text string) string {
		parts := timestamp.FindStringSubmatch(text)
		at, err := time.Parse(time.DateTime+"Z07", parts[1]+" "+parts[2]+cmp.Or(parts[3], "Z"))
		if err != nil {
			return text
		}
		clocks = append(clocks, at.UnixMicro())
		return ""
	})
	return clocks, rest
}
