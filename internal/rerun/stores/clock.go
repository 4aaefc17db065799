package stores

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// clockMark takes the place of a reading of the clock.
const clockMark = "<time>"

// nearClock is how far from the sender's clock a time may be and still be taken for a reading of it, plus some
// offset such as a lease's length. It is in seconds.
const nearClock = 2 * 24 * 3600

// postgresEpoch is where PostgreSQL's binary timestamps count from, in seconds since 1970.
const postgresEpoch = 946_684_800

var (
	writtenTime = regexp.MustCompile(`\d{4}-\d\d-\d\d[T ]\d\d:\d\d:\d\d(\.\d+)?|\b1\d{9}(\d{3}){0,3}(\.\d+)?\b`)
	// The tag numbers a process's messages, and a rerun sends others.
	tagHeader = regexp.MustCompile(`(?i)\r\nReprise-Tag: [^\r]*`)
)

func withoutTag(request []byte) []byte { return tagHeader.ReplaceAll(request, nil) }

// A reading is a time in a request. Its unit is that of its last digit. Both are in µs.
type reading struct{ time, unit int64 }

// withoutClock replaces the times in a value that are near to a clock, which is in µs since 1970.
func withoutClock(b []byte, clock int64) string {
	rest, _ := splitClock(b, clock)
	return rest
}

// splitClock is withoutClock, and returns those times too.
func splitClock(b []byte, clock int64) (rest string, readings []reading) {
	near := func(seconds int64) bool { return distance(seconds, clock/1e6) < nearClock }
	if len(b) == 8 {
		switch n := int64(binary.BigEndian.Uint64(b)); {
		case near(n):
			return clockMark, []reading{{n * 1e6, 1e6}}
		case near(n / 1e3):
			return clockMark, []reading{{n * 1e3, 1e3}}
		case near(n / 1e6), near(n/1e6 + postgresEpoch):
			return clockMark, []reading{{n, 1}}
		case near(n / 1e9):
			return clockMark, []reading{{n / 1e3, 1}}
		}
	}
	if !mayHoldTime(b) {
		return string(b), nil
	}
	rest = writtenTime.ReplaceAllStringFunc(string(b), func(text string) string {
		r := parseReading(text)
		if !near(r.time / 1e6) {
			return text
		}
		readings = append(readings, r)
		return clockMark
	})
	return rest, readings
}

// mayHoldTime reports false only if writtenTime cannot match, and is far quicker.
func mayHoldTime(b []byte) bool {
	digits := 0
	for _, c := range b {
		switch {
		case c == ':' && digits == 2, digits == 9 && '0' <= c && c <= '9':
			return true
		case '0' <= c && c <= '9':
			digits++
		default:
			digits = 0
		}
	}
	return false
}

// parseReading reads a match of writtenTime.
func parseReading(text string) reading {
	seconds, err := strconv.ParseInt(text[:10], 10, 64)
	fraction := text[10:]
	if err != nil {
		at, _ := time.Parse(time.DateTime, text[:10]+" "+text[11:19]) // a time that is not valid is not near
		seconds, fraction = at.Unix(), text[19:]
	}
	r := reading{seconds * 1e6, 1e6}
	for _, digit := range strings.ReplaceAll(fraction, ".", "") {
		if r.unit > 1 {
			r.unit /= 10
			r.time += r.unit * int64(digit-'0')
		}
	}
	return r
}

// clockError is by how much a reading of the clock may move against its request, in µs.
const clockError = 5000

// SameRequest reports whether two requests are equal but for readings of their senders' clocks. A time is taken for such a reading only if
// it has moved by no more than its request has. So two times that no clock gave, such as two slots of one day, must be equal.
func (p Protocol) SameRequest(a []byte, clockOfA int64, b []byte, clockOfB int64) bool {
	return bytes.Equal(a, b) || slices.EqualFunc(p.parts(a), p.parts(b), func(partOfA, partOfB []byte) bool {
		restOfA, was := splitClock(partOfA, clockOfA)
		restOfB, is := splitClock(partOfB, clockOfB)
		return restOfA == restOfB && slices.EqualFunc(was, is, func(x, y reading) bool {
			unit := max(x.unit, y.unit)
			from, to := min(clockOfA, clockOfB)-clockError, max(clockOfA, clockOfB)+clockError
			return distance(x.time/unit, y.time/unit) <= to/unit-from/unit
		})
	})
}

func distance(a, b int64) int64 { return max(a-b, b-a) }
