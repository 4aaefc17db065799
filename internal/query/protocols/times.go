package protocols

import (
	"encoding/binary"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// timeText matches a time, with the end of a date, a clock, a fraction and an offset as its groups. Only the clock is needed.
var timeText = regexp.MustCompile(`^(?:((?:\d{0,4}-)?\d{0,2}-?\d\d)[ T])?(\d\d?(?::\d{0,2}){0,2})(\.\d*)?(?: ?(Z|UTC|[+-]\d\d(?::?\d\d)?)(?: [A-Z\d+-]{3,5})?)?$`)

// unixText matches a Unix time between 2001 and 2096, in seconds, with a fraction or the digits of a smaller unit.
var unixText = regexp.MustCompile(`^([1-3]\d{9})(?:\.(\d{1,9})|((?:\d{3}){0,3}))$`)

// asRFC3339 rewrites a Unix time, or one whose month is a word. It returns any other text as it is.
func asRFC3339(text string) string {
	if groups := unixText.FindStringSubmatch(text); groups != nil {
		seconds, _ := strconv.ParseInt(groups[1], 10, 64) // the pattern has checked the digits
		return strings.TrimSuffix(time.Unix(seconds, 0).UTC().Format("2006-01-02T15:04:05.")+groups[2]+groups[3], ".") + "Z"
	}
	for _, layout := range []string{time.RFC1123Z, "Mon, 02 Jan 2006 15:04:05 GMT", "Mon, 02 Jan 2006 15:04:05 UTC", "Mon Jan _2 15:04:05 UTC 2006", "02/Jan/2006:15:04:05 -0700"} {
		if t, err := time.Parse(layout, text); err == nil {
			return t.UTC().Format(time.RFC3339Nano)
		}
	}
	return text
}

// timePattern matches a time as the decoders write it: in UTC, with a T or a space, and with any number of trailing zeros.
// It is nil if the text is no time.
func timePattern(text string) *regexp.Regexp {
	groups := timeText.FindStringSubmatch(text)
	if groups == nil || !strings.Contains(groups[1], "-") && !strings.Contains(groups[2], ":") {
		return nil
	}
	date, pattern := inUTC(groups[1], groups[2], groups[4])
	if date != "" {
		pattern = date + "[ T]" + pattern
	}
	if fraction := groups[3]; fraction != "" {
		short := strings.TrimSuffix(strings.TrimRight(fraction, "0"), ".")
		pattern += "(?:" + regexp.QuoteMeta(fraction) + "|" + regexp.QuoteMeta(short) + `\.?0*(?:[^\d.]|$))`
	}
	return regexp.MustCompile(pattern)
}

// inUTC takes an offset out of the end of a date and the start of a clock.
func inUTC(date, clock, offset string) (utcDate, utcClock string) {
	const anyDate, midnight = "2000-01-01", "00:00:00"
	if len(date) > len(anyDate) || offset == "" {
		return date, clock
	}
	missing := len(anyDate) - len(date)
	offset = (strings.ReplaceAll(offset, ":", "") + "0000")[:len("-0700")]
	t, err := time.Parse(time.DateTime+"-0700", anyDate[:missing]+date+" "+clock+midnight[len(clock):]+offset)
	if err != nil { // as for Z
		return date, clock
	}
	return t.UTC().Format(time.DateOnly)[missing:], t.UTC().Format(time.TimeOnly)[:len(clock)]
}

// appendInterval writes PostgreSQL's microseconds, days and months as the server does by default.
func appendInterval(line, value []byte) []byte {
	micros := int64(binary.BigEndian.Uint64(value))
	days, months := int64(int32(binary.BigEndian.Uint32(value[8:]))), int64(int32(binary.BigEndian.Uint32(value[12:])))
	var fields []string
	var previous int64
	add := func(n int64, magnitude string) {
		if n < 0 {
			magnitude = "-" + magnitude
		} else if previous < 0 {
			magnitude = "+" + magnitude
		}
		fields, previous = append(fields, magnitude), n
	}
	count := func(n int64, unit string) {
		if n == 1 {
			add(n, "1 "+unit)
		} else if n != 0 {
			add(n, fmt.Sprintf("%d %ss", max(n, -n), unit))
		}
	}
	count(months/12, "year")
	count(months%12, "mon")
	count(days, "day")
	if micros != 0 || len(fields) == 0 {
		size := max(micros, -micros)
		add(micros, fmt.Sprintf("%02d:%s", size/time.Hour.Microseconds(), time.UnixMicro(size).UTC().Format("04:05.999999")))
	}
	return append(line, strings.Join(fields, " ")...)
}
