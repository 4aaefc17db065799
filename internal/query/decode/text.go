package decode

import (
	"bytes"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"html"
	"iter"
	"regexp"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// An escaping replaces some characters of a text, and leaves the others.
type escaping struct {
	name string
	mark string // text that lacks this has no such escapes
	undo func([]byte) []byte
}

var chunkBoundary = regexp.MustCompile(`\r\n[0-9a-fA-F]{1,8}\r\n`)

var escapings = []escaping{
	{"a hex dump", "|\n", undoHexDump},
	{"chunks", "\r\n", func(b []byte) []byte { return chunkBoundary.ReplaceAll(b, nil) }},
	{"backslashes", `\`, undoBackslashes},
	{"URL escapes", "%", func(b []byte) []byte { return undoHexPairs(b, '%') }},
	{"HTML escapes", "&", func(b []byte) []byte { return []byte(html.UnescapeString(string(b))) }},
	{"quoted-printable", "=\r\n", func(b []byte) []byte { return undoHexPairs(bytes.ReplaceAll(b, []byte("=\r\n"), nil), '=') }},
}

// examineText looks beneath escapes, which may be nested, and in the runs of base64 and the like.
func (s *scan) examineText(text []byte, has classes) {
	// minEscaped is how much shorter text must become for its binary bytes to be a payload, and not a "100%ab".
	const maxRounds, minEscaped = 4, 32
	s.examineRuns(text)
	if has&hasPlus != 0 {
		s.searchForm(text)
	}
	// A list has a separator between each two of its numbers.
	for span := range spans(text, listLetters, 2*min(max(len(s.text), minListed), minOpaque)-1) {
		if bytes.ContainsAny(span, listSeparators) {
			s.searchLists(span)
			s.examineLists(span)
		}
	}
	if has&hasEquals != 0 {
		s.searchQuotedPrintable(text)
	}
	if has&hasEscape == 0 {
		return
	}
	outer, plain := s.undone, text
	defer func() { s.undone = outer }()
	for round, before := 0, -1; round < maxRounds && len(plain) != before; round++ {
		before = len(plain)
		for _, e := range escapings {
			if !bytes.Contains(plain, []byte(e.mark)) {
				continue
			}
			undone := e.undo(plain)
			switch {
			case len(undone) == len(plain):
				continue
			case len(plain)-len(undone) >= minEscaped && !isText(undone) && isText(plain):
				s.layer(e.name, undone)
				return
			case s.foundIn(e.name, undone):
				return
			}
			plain = undone
			s.undone = append(s.undone, e.name)
			s.searchForm(plain)
		}
	}
	if len(plain) != len(text) {
		s.examineRuns(plain)
	}
}

// searchForm reads text as a form, in which + is a space. That may well be wrong, so it makes nothing opaque.
func (s *scan) searchForm(text []byte) {
	const maxForms = 2
	mayMatter := bytes.ContainsRune(s.text, ' ') || bytes.ContainsRune(text, '%')
	if s.inForms == maxForms || !mayMatter || !bytes.ContainsRune(text, '+') || !isText(text) {
		return
	}
	opacity := s.Opacity
	s.inForms++
	s.layer("URL escapes", undoHexPairs(bytes.ReplaceAll(text, []byte("+"), []byte(" ")), '%'))
	s.inForms--
	s.Opacity = opacity
}

// searchQuotedPrintable reads text as quoted-printable that has no soft line break of the standard form to mark it.
// That too may well be wrong, so it is done only where it could have hidden the text.
func (s *scan) searchQuotedPrintable(text []byte) {
	isEscaped := func(r rune) bool { return r == '=' || r >= utf8.RuneSelf }
	if bytes.Contains(text, []byte("=\n")) || bytes.ContainsFunc(s.text, isEscaped) && bytes.ContainsRune(text, '=') {
		s.foundIn("quoted-printable", undoHexPairs(bytes.ReplaceAll(text, []byte("=\n"), nil), '='))
	}
}

// undoHexPairs replaces each mark that two hexadecimal digits follow.
func undoHexPairs(b []byte, mark byte) []byte {
	plain := make([]byte, 0, len(b))
	for i := 0; i < len(b); i++ {
		c := [1]byte{b[i]}
		if b[i] == mark && i+2 < len(b) && hexDigits[b[i+1]] && hexDigits[b[i+2]] {
			_, _ = hex.Decode(c[:], b[i+1:i+3]) // the digits have been checked
			i += 2
		}
		plain = append(plain, c[0])
	}
	return plain
}

// undoBackslashes replaces the escapes of Go and JSON.
func undoBackslashes(b []byte) []byte {
	plain := make([]byte, 0, len(b))
	for rest := string(b); rest != ""; {
		if rest[0] != '\\' {
			plain, rest = append(plain, rest[0]), rest[1:]
			continue
		}
		if r := surrogatePair(rest); r != utf8.RuneError {
			plain, rest = utf8.AppendRune(plain, r), rest[len(`\ud83d\ude00`):]
			continue
		}
		r, multibyte, tail, err := strconv.UnquoteChar(rest, '"')
		switch {
		case err != nil && len(rest) > 1 && (rest[1] == '/' || rest[1] == '\''):
			plain, rest = append(plain, rest[1]), rest[2:]
		case err != nil:
			plain, rest = append(plain, '\\'), rest[1:]
		case multibyte:
			plain, rest = utf8.AppendRune(plain, r), tail
		default:
			plain, rest = append(plain, byte(r)), tail
		}
	}
	return plain
}

// surrogatePair returns the character that two \u escapes at the start of text stand for, or utf8.RuneError.
func surrogatePair(text string) rune {
	if len(text) < len(`\ud83d\ude00`) || text[:2] != `\u` || text[6:8] != `\u` {
		return utf8.RuneError
	}
	high, _ := strconv.ParseUint(text[2:6], 16, 16) // a failure gives 0, which is no surrogate
	low, _ := strconv.ParseUint(text[8:12], 16, 16)
	return utf16.DecodeRune(rune(high), rune(low))
}

type alphabet [256]bool

func alphabetOf(letters string) *alphabet {
	a := new(alphabet)
	for _, c := range []byte(letters) {
		a[c] = true
	}
	return a
}

const upper, lower, digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZ", "abcdefghijklmnopqrstuvwxyz", "0123456789"

var hexDigits = alphabetOf(digits + "abcdefABCDEF")

// An armor writes bytes as letters and digits.
type armor struct {
	name    string
	letters *alphabet
	quantum int // how many letters stand for a whole number of bytes
	decode  func(plain, run []byte) ([]byte, error)
	// longest is the length of a SHA-512 digest. A run that is no longer, and decodes to nothing known, is taken for an id.
	longest int
	// A run of encoded bytes has more than minShare of its letters in each of these. A word, a path or a number does not.
	mix      [2]*alphabet
	minShare float64
}

var armors = []armor{
	{"base64", alphabetOf(upper + lower + digits + "+/-_"), 4, decodeBase64, 88, [2]*alphabet{alphabetOf(upper), alphabetOf(lower)}, 0.08},
	{"hexadecimal", hexDigits, 2, hex.AppendDecode, 128, [2]*alphabet{alphabetOf(digits), alphabetOf("abcdefABCDEF")}, 0},
	{"base32", alphabetOf(upper + "234567"), 8, decodeBase32, 104, [2]*alphabet{alphabetOf(upper), alphabetOf("234567")}, 0},
}

func decodeBase64(plain, run []byte) ([]byte, error) {
	if bytes.ContainsAny(run, "-_") {
		run = bytes.ReplaceAll(bytes.ReplaceAll(run, []byte("-"), []byte("+")), []byte("_"), []byte("/"))
	}
	return base64.RawStdEncoding.AppendDecode(plain, run)
}

var decodeBase32 = base32.StdEncoding.WithPadding(base32.NoPadding).AppendDecode

func (s *scan) examineRuns(text []byte) {
	shortest := min(max(6, 4*len(s.text)/3), 24)
	for outer := range runs(text, armors[0].letters, shortest) { // base64 has the letters of all the others
		for i := range armors {
			for run := range runs(outer, armors[i].letters, shortest) {
				s.examineRun(&armors[i], run)
			}
		}
	}
}

// runs yields each run of letters of at least some length. One that is wrapped, as in PEM, mail and YAML, is joined.
func runs(text []byte, letters *alphabet, shortest int) iter.Seq[[]byte] {
	const minLine = 60
	return func(yield func([]byte) bool) {
		var wrapped []byte
		for at := 0; at <= len(text); at++ {
			start := at
			if wrapped == nil {
				start, at = nextSpan(text, at, letters, shortest)
			}
			for at < len(text) && letters[text[at]] {
				at++
			}
			run := text[start:at]
			if len(run) >= minLine && at < len(text) && (text[at] == '\r' || text[at] == '\n') {
				wrapped = append(wrapped, run...)
				if bytes.HasPrefix(text[at:], []byte("\r\n")) {
					at++
				}
				for at+1 < len(text) && (text[at+1] == ' ' || text[at+1] == '\t') {
					at++
				}
				continue
			}
			if wrapped != nil {
				run = append(wrapped, run...)
				wrapped = nil
			}
			if len(run) >= shortest && !yield(run) {
				return
			}
		}
	}
}

// examineRun tries each alignment, since a run may be cut, or have a prefix of the same letters.
func (s *scan) examineRun(a *armor, run []byte) {
	const minChance = 6 // a shorter text would be found by chance in what is decoded wrongly
	mixed := share(run, a.mix[0]) > a.minShare && share(run, a.mix[1]) > a.minShare
	mayBeData := mixed && len(run) > a.longest
	opacity, hadProtobuf, understood := s.Opacity, s.Protobuf, false
	plain, mayHoldIt := make([]byte, 0, len(run)), false
	for offset := range min(a.quantum, len(run)) {
		plain, _ = a.decode(plain[:0], run[offset:]) // the last letters may stand for no whole byte
		s.Opacity = Plain
		switch {
		case isText(plain), offset == 0 && mayBeData, compressionOf(plain) != nil:
			s.layer(a.name, plain)
			understood = understood || s.Opacity == Plain
		case len(s.text) >= minChance:
			s.foundIn(a.name, plain)
		default:
			mayHoldIt = mayHoldIt || mixed && offset == 0 && bytes.Contains(plain, s.text)
		}
		if offset == 0 && mixed && !understood && !s.done() && len(plain) >= minOpaque {
			s.undone = append(s.undone, a.name)
			s.decompressUnmarked(plain)
			s.undone = s.undone[:len(s.undone)-1]
		}
	}
	s.Opacity = opacity
	s.Protobuf = hadProtobuf || s.Protobuf && understood
	if mayBeData && !understood || mayHoldIt {
		s.mark(Armored)
	}
}

func share(run []byte, of *alphabet) float64 {
	n := 0
	for _, c := range run {
		if of[c] {
			n++
		}
	}
	return float64(n) / float64(len(run))
}
