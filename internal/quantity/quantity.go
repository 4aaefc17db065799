// Package quantity parses numbers, durations and sizes as people type them, for files and flags alike.
// Text that could mean two things is an error.
package quantity

import (
	"fmt"
	"math/big"
	"regexp"
	"strings"
	"time"
)

// decimalPattern has no octal form, so 010 is ten. The exponent is short so that no text takes long to parse.
const decimalPattern = `(?:\d+(?:_\d+)*\.?\d*|\.\d+)(?:[eE][+-]?\d{1,3})?`

var (
	decimal  = regexp.MustCompile(`^[+-]?` + decimalPattern + `$`)
	prefixed = regexp.MustCompile(`^[+-]?0[xXoObB]`)
	term     = regexp.MustCompile(`^(` + decimalPattern + `)[\s\pZ]*(\pL*)[\s\pZ]*`)
)

func parseDecimal(text string) (*big.Rat, bool) {
	if !decimal.MatchString(text) {
		return nil, false
	}
	return new(big.Rat).SetString(strings.ReplaceAll(text, "_", ""))
}

// Whole parses a whole number: decimal, or with a prefix such as 0x.
func Whole(text string) (*big.Int, error) {
	trimmed := strings.TrimSpace(text)
	if n, ok := parseDecimal(trimmed); ok && n.IsInt() {
		return n.Num(), nil
	}
	if n, ok := new(big.Int).SetString(trimmed, 0); ok && prefixed.MatchString(trimmed) {
		return n, nil
	}
	return nil, fmt.Errorf("%q is not a whole number", text)
}

// Fraction parses a number such as 0.1, or a percentage such as 10%.
func Fraction(text string) (float64, error) {
	digits, percent := strings.CutSuffix(strings.TrimSpace(text), "%")
	n, ok := parseDecimal(strings.TrimSpace(digits))
	if !ok {
		return 0, fmt.Errorf("%q is not a number; write a share from 0 to 1, like 0.1 or 10%%", text)
	}
	if percent {
		n.Quo(n, big.NewRat(100, 1))
	}
	nearest, _ := n.Float64()
	return nearest, nil
}

// Bool parses true, yes, on and their opposites, in any case.
func Bool(text string) (bool, error) {
	switch strings.ToLower(strings.TrimSpace(text)) {
	case "true", "yes", "y", "on":
		return true, nil
	case "false", "no", "n", "off":
		return false, nil
	}
	return false, fmt.Errorf("%q is not true or false", text)
}

const day = 24 * time.Hour

var durationUnits = map[string]time.Duration{
	"ns": time.Nanosecond, "us": time.Microsecond, "µs": time.Microsecond, "μs": time.Microsecond,
	"ms": time.Millisecond, "msec": time.Millisecond, "millisecond": time.Millisecond, "milliseconds": time.Millisecond,
	"s": time.Second, "sec": time.Second, "secs": time.Second, "second": time.Second, "seconds": time.Second,
	"m": time.Minute, "min": time.Minute, "mins": time.Minute, "minute": time.Minute, "minutes": time.Minute,
	"h": time.Hour, "hr": time.Hour, "hrs": time.Hour, "hour": time.Hour, "hours": time.Hour,
	"d": day, "day": day, "days": day, "w": 7 * day, "week": 7 * day, "weeks": 7 * day,
}

// Duration parses Go's durations, and also days, weeks, units in words and spaces, as in "7d" or "1 h 30 min".
// Only zero may lack a unit.
func Duration(text string) (time.Duration, error) {
	invalid := fmt.Errorf("%q is not a duration; write one like 40ms, 1m30s or 7d", text)
	rest, negative := strings.CutPrefix(strings.TrimSpace(text), "-")
	if !negative {
		rest = strings.TrimPrefix(rest, "+")
	}
	if n, ok := parseDecimal(rest); ok && n.Sign() == 0 {
		return 0, nil
	}
	total := new(big.Rat)
	for more := true; more; more = rest != "" {
		match := term.FindStringSubmatch(rest)
		if match == nil {
			return 0, invalid
		}
		count, ok := parseDecimal(match[1])
		unit, known := durationUnits[strings.ToLower(match[2])]
		if !ok || !known || match[2] == "M" { // M is often a month
			return 0, invalid
		}
		total.Add(total, count.Mul(count, big.NewRat(int64(unit), 1)))
		rest = rest[len(match[0]):]
	}
	if negative {
		total.Neg(total)
	}
	nanoseconds := new(big.Int).Quo(total.Num(), total.Denom())
	if !nanoseconds.IsInt64() || nanoseconds.Sign() != total.Sign() {
		return 0, fmt.Errorf("%q is out of range: a duration is from a nanosecond to 292 years", text)
	}
	return time.Duration(nanoseconds.Int64()), nil
}

var sizeUnits = map[string]int64{
	"": 1, "b": 1, "kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12,
	"ki": 1 << 10, "mi": 1 << 20, "gi": 1 << 30, "ti": 1 << 40, "kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40,
}

// Size parses a number of bytes, such as 64MiB, 64Mi, 1.5GiB or 500MB. A fraction of a byte is dropped.
func Size(text string) (int64, error) {
	invalid := fmt.Errorf("%q is not a size; write one like 512KiB, 64MiB or 4GiB", text)
	trimmed := strings.TrimSpace(text)
	match := term.FindStringSubmatch(trimmed)
	if match == nil || match[0] != trimmed {
		return 0, invalid
	}
	name := strings.ToLower(match[2])
	if _, ambiguous := sizeUnits[name+"i"]; ambiguous { // Kubernetes takes 64M as decimal, and Docker as binary
		prefix := match[1] + strings.ToUpper(name)
		return 0, fmt.Errorf("%q may count in 1000s or in 1024s; write %sB or %siB", text, prefix, prefix)
	}
	count, ok := parseDecimal(match[1])
	unit, known := sizeUnits[name]
	if !ok || !known || unit == 1 && !count.IsInt() {
		return 0, invalid
	}
	count.Mul(count, big.NewRat(unit, 1))
	bytes := new(big.Int).Quo(count.Num(), count.Denom())
	if !bytes.IsInt64() || bytes.Sign() != count.Sign() {
		return 0, invalid
	}
	return bytes.Int64(), nil
}
