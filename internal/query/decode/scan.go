// Package decode undoes the encodings that hide text from a search, and says which bytes it could not account for.
//
// Anyone may have sent the input, so the work and the memory that it can cause are bounded.
package decode

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
)

// An Opacity says why some bytes may hold text that a search cannot see.
type Opacity int

// The opacities. Plain is the zero value: the bytes were shown to be text, or to decode to text.
const (
	Plain   Opacity = iota
	Binary          // they are in no format that this package knows, or it gave up on them
	Armored         // they are a run of base64, base32 or hexadecimal, of such bytes, that is too long for an id or has the text as if by chance
	Listed          // they are a long list of numbers below 256, which cannot be told from such bytes
)

// A Result is what a Scanner made of some bytes. Once the text is found, the rest is not examined.
type Result struct {
	Excerpt   []byte   // the decoded bytes around the text; nil if it was not found
	Encodings []string // those that were undone to find it, outermost first
	Opacity   Opacity
	Protobuf  bool // there was protobuf, of which only the strings were searched
}

// A Scanner looks for one text in encoded form. It is safe for concurrent use.
type Scanner struct {
	text   []byte
	packed []byte   // the bytes that the text spells, if it is a UUID or a long hexadecimal id
	lists  [][]byte // its bytes, printed as numbers
	forms  []form
}

// NewScanner returns a Scanner for a text.
func NewScanner(text string) *Scanner {
	s := &Scanner{text: []byte(text), lists: asLists([]byte(text)), forms: formsOf([]byte(text))}
	if packed, err := hex.DecodeString(strings.ReplaceAll(text, "-", "")); err == nil && len(packed) >= 8 {
		s.packed = packed
	}
	return s
}

// Reach is how many bytes on each side of a cut may belong to an encoded form of the text.
func (s *Scanner) Reach() int { return 6*len(s.text) + 16 }

// Scan looks for the text in the decoded forms of data. The caller looks in data itself.
func (s *Scanner) Scan(data []byte) Result {
	run := scan{Scanner: s, budget: min(maxScanned, FreeBytes+MaxRatio*len(data))}
	if !run.foundPacked(data) {
		run.examine(data)
	}
	return run.Result
}

const (
	maxScanned = 64 << 20 // bytes, over all the layers of one input
	maxDepth   = 32       // of layers and nested messages
	// minOpaque is the length below which a binary field is taken for numbers. No compressed text is so short.
	minOpaque = 8
	// maxByChance is the length above which compressed bytes do not parse as protobuf with no opaque field.
	maxByChance = 128
)

// A scan is the state of one call of Scan.
type scan struct {
	*Scanner
	Result
	budget, depth int
	inForms       int
	undone        []string
}

func (s *scan) done() bool { return s.Excerpt != nil }

func (s *scan) mark(o Opacity) { s.Opacity = cmp.Or(s.Opacity, o) }

// examine accounts for bytes in which the text itself has been looked for. They are opaque unless a case shows otherwise.
func (s *scan) examine(data []byte) {
	if s.done() {
		return
	}
	s.budget -= len(data)
	if s.budget < 0 || s.depth == maxDepth {
		s.mark(Binary)
		return
	}
	s.depth++
	defer func() { s.depth-- }()
	switch has := classify(data); {
	case has&(hasControl|hasHigh) == 0, has&hasControl == 0 && isText(data):
		s.examineText(data, has)
	case s.decompress(data):
	case s.examineProtobuf(data):
		if len(data) >= minOpaque && len(data) <= maxByChance {
			s.decompressUnmarked(data)
		}
	case s.examineEnvelopes(data):
	default:
		s.mark(Binary)
		s.decompressWithin(data)
		s.examineText(data, hasAnything)
	}
}

// layer searches and examines what came of undoing an encoding.
func (s *scan) layer(encoding string, plain []byte) {
	if s.foundIn(encoding, plain) {
		return
	}
	s.undone = append(s.undone, encoding)
	if !s.foundPacked(plain) {
		s.examine(plain)
	}
	s.undone = s.undone[:len(s.undone)-1]
}

// foundIn reports whether the text has been found, in these bytes or before.
func (s *scan) foundIn(encoding string, plain []byte) bool {
	const context = 200
	if at := bytes.Index(plain, s.text); at >= 0 && !s.done() {
		s.Excerpt = bytes.Clone(plain[max(0, at-context):min(len(plain), at+len(s.text)+context)])
		s.Encodings = append(slices.Clone(s.undone), encoding)
	}
	return s.done()
}

func (s *scan) foundPacked(data []byte) bool {
	return s.packed != nil && bytes.Contains(data, s.packed) && s.foundIn("binary", s.text)
}

// isText reports whether b is UTF-8 with no control characters but those of ordinary output. A character may be cut at either end.
func isText(b []byte) bool {
	start := 0
	for start < min(len(b)-1, utf8.UTFMax-1) && !utf8.RuneStart(b[start]) {
		start++
	}
	for i := start; i < len(b); {
		c := b[i]
		if c < utf8.RuneSelf {
			if c < ' ' && c != '\n' && c != '\r' && c != '\t' && c != '\x1b' {
				return false
			}
			i++
			continue
		}
		r, size := utf8.DecodeRune(b[i:])
		if r == utf8.RuneError && size == 1 {
			return i > start && !utf8.FullRune(b[i:])
		}
		i += size
	}
	return true
}

// examineProtobuf examines the strings, bytes and messages in data, if it is all protobuf. It reports whether it is.
func (s *scan) examineProtobuf(data []byte) bool {
	const maxField = 1 << 14 // larger numbers are legal, and mostly mean that this is not protobuf
	var fields [][]byte
	for len(data) > 0 {
		number, kind, size := protowire.ConsumeTag(data)
		if size < 0 || number > maxField || kind == protowire.StartGroupType {
			return false
		}
		data = data[size:]
		size = protowire.ConsumeFieldValue(number, kind, data)
		if size < 0 {
			return false
		}
		if kind == protowire.BytesType {
			field, _ := protowire.ConsumeBytes(data)
			fields = append(fields, field)
		}
		data = data[size:]
	}
	s.Protobuf = true
	for _, field := range fields {
		if len(field) >= minOpaque || isText(field) {
			s.examine(field)
		}
	}
	return true
}

// examineEnvelopes is examineProtobuf for a series of messages with gRPC's prefix of flags and a length.
func (s *scan) examineEnvelopes(data []byte) bool {
	const knownFlags = 0x83 // compressed, Connect's end of stream, and gRPC-Web's trailer
	var messages [][]byte
	for len(data) > 0 {
		if len(data) < prefixLength || data[0]&^knownFlags != 0 {
			return false
		}
		end := prefixLength + int(binary.BigEndian.Uint32(data[1:]))
		if end > len(data) {
			return false
		}
		messages = append(messages, data[prefixLength:end])
		data = data[end:]
	}
	for _, message := range messages {
		s.examine(message)
	}
	return true
}
