package decode

import (
	"bytes"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"
)

// minEnd is the fewest bytes of a text that count as its end. Fewer would begin many a stream by chance.
const minEnd = 3

// A form is the text in one encoding.
type form struct {
	spelling []byte
	lastCut  int // the longest start of the spelling that leaves out minEnd bytes of the text
}

func formsOf(text []byte) (forms []form) {
	if len(text) <= minEnd {
		return nil
	}
	add := func(lead int, encode func([]byte) string) {
		padded := slices.Concat(bytes.Repeat([]byte{' '}, lead), text)
		forms = append(forms, form{[]byte(encode(padded)), len(encode(padded[:len(padded)-minEnd]))})
	}
	escaped := func(format string) func([]byte) string {
		return func(b []byte) string {
			var all []byte
			for _, c := range b {
				all = fmt.Appendf(all, format, c)
			}
			return string(all)
		}
	}
	add(0, func(b []byte) string { return string(b) })
	add(0, hex.EncodeToString)
	for _, format := range []string{"%02X", "%%%02X", `\x%02x`, `\u%04x`, "&#%d;", "=%02X"} {
		add(0, escaped(format))
	}
	for lead := range 3 {
		add(lead, base64.RawStdEncoding.EncodeToString)
		add(lead, base64.RawURLEncoding.EncodeToString)
	}
	for lead := range 5 {
		add(lead, base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString)
	}
	return forms
}

// MayEnd reports whether data begins with the end of the text, plain or encoded, given the right bytes before it.
func (s *Scanner) MayEnd(data []byte) bool {
	if len(data) == 0 {
		return false
	}
	data = data[:min(len(data), s.Reach())]
	for _, f := range s.forms {
		for cut := 1; cut <= f.lastCut; cut++ {
			if f.spelling[cut]|0x20 != data[0]|0x20 { // an escape's digits may be of either case
				continue
			}
			both := slices.Concat(f.spelling[:cut], data)
			if bytes.HasPrefix(both, s.text) || s.Scan(both).Excerpt != nil && !bytes.Contains(data, s.text) {
				return true
			}
		}
	}
	return false
}
