package stores

import (
	"encoding/binary"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

// A value is a literal or a parameter of a statement.
type value struct {
	shown string
	// text is the same in most spellings of one value. It is "" for one that names no row: NULL, a truth value or a reading of the clock.
	text string
	kind valueKind
}

// Two values of one kind differ for the server if their texts differ, unless that kind is anyValue.
type valueKind int

const (
	anyValue valueKind = iota
	integerValue
	wordValue
)

func (v value) differsFrom(other value) bool {
	return v.kind != anyValue && v.kind == other.kind && v.text != other.text
}

func (v value) isClock() bool {
	return strings.Contains(v.shown, clockMark) || sqlClocks["'"+strings.ToLower(strings.TrimSpace(v.shown))+"'"]
}

// parameter returns a bound value. Its type is 0 if that is not known.
func parameter(b []byte, isBinary bool, typeOID uint32, clock int64) value {
	shown, isLiteral := showParameter(b, isBinary, typeOID, clock)
	if b == nil || !isLiteral && len(b) == 1 {
		return value{shown: shown}
	}
	v := literal(shown)
	if !isLiteral && typeOID != pgtype.Int2OID && typeOID != pgtype.Int4OID && typeOID != pgtype.Int8OID && typeOID != pgtype.UUIDOID {
		v.kind = anyValue
	}
	return v
}

// showParameter puts one in words, and reports whether the server reads it as it would read those.
func showParameter(b []byte, isBinary bool, typeOID uint32, clock int64) (shown string, isLiteral bool) {
	shown = withoutClock(b, clock)
	switch {
	case b == nil:
		return "NULL", false
	case !isBinary || shown == clockMark:
		return shown, true
	case len(b) == 1:
		shown = strconv.Itoa(int(b[0]))
	case typeOID == pgtype.TextOID || typeOID == pgtype.VarcharOID:
		return shown, true
	case len(b) == 2:
		shown = strconv.Itoa(int(int16(binary.BigEndian.Uint16(b))))
	case len(b) == 4:
		shown = strconv.Itoa(int(int32(binary.BigEndian.Uint32(b))))
	case len(b) == 8:
		shown = strconv.Itoa(int(int64(binary.BigEndian.Uint64(b))))
	case len(b) == 16:
		shown = fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:])
	}
	return shown, false
}

var (
	// manySpellings matches what may be a time, an interval, a fraction, an address or a structure, and letters that a collation may equate.
	manySpellings = regexp.MustCompile(`^[-+\d\s:./tez_]*$|^0[xob]|^\d{4}-\d\d-\d\d|\d:\d|\d \w|^[-+]?inf|[\[{(\\]|[^ -~]`)
	truthValue    = regexp.MustCompile(`^(t|f|y|n|true|false|yes|no|on|off)$`)
	punctuation   = regexp.MustCompile(`[^\pL\pN]`)
)

// literal returns a value that was given as text.
func literal(shown string) value {
	v, text := value{shown: shown}, strings.ToLower(strings.TrimSpace(shown))
	n, err := strconv.ParseInt(text, 10, 64)
	switch {
	case isIdentifier(text) && !v.isClock(): // as most are, and the patterns are slow
		v.text, v.kind = strings.ReplaceAll(strings.ReplaceAll(text, "-", ""), "_", ""), wordValue
	case v.isClock() || truthValue.MatchString(text):
	case err == nil:
		v.text, v.kind = strconv.FormatInt(n, 10), integerValue
	case manySpellings.MatchString(text):
		v.text = text
	default:
		v.text, v.kind = punctuation.ReplaceAllString(text, ""), wordValue
	}
	return v
}

// isIdentifier reports whether some text is a long one of letters, digits, hyphens and underscores, which manySpellings cannot match.
func isIdentifier(text string) bool {
	const longestTruth = len("false")
	return len(text) > longestTruth && 'a' <= text[0] && text[0] <= 'z' && !strings.ContainsRune("tezi", rune(text[0])) &&
		!strings.ContainsFunc(text, func(c rune) bool { return (c < 'a' || c > 'z') && (c < '0' || c > '9') && c != '-' && c != '_' })
}
