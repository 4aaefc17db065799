package mask

import (
	"bytes"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// find reports whether text holds a masked name, and how many bytes at its start are safe to show:
// those before anything that could be the name's value. It takes time linear in the text.
//
// A name counts as it is, behind any depth of URL, HTML or string escapes, and inside base64, base32, hexadecimal
// or a list of bytes. A hex dump always counts as holding one, and so do encoded bytes that are compressed.
func (m Mask) find(text string) (safe int, found bool) {
	safe, found = m.findName(text)
	if start := dumped(text); start >= 0 && len(m) > 0 {
		return min(safe, start), true
	}
	return safe, found
}

// findName is find, but passes over hex dumps.
func (m Mask) findName(text string) (safe int, found bool) {
	const encodings = 2 // how deep base64 and hexadecimal may be nested
	return m.search([]byte(text), encodings, false)
}

func (m Mask) holds(text string) bool {
	_, found := m.find(text)
	return found
}

const gzipMagic, zstdMagic = "\x1f\x8b\x08", "\x28\xb5\x2f\xfd"

// isCompressed reports whether decoded bytes hold the start of a compressed stream. A path or a prefix may be in
// the same run of base64, so it may be anywhere; then gzip's usual flags are asked for too, which random bytes seldom match.
func isCompressed(text []byte) bool {
	return bytes.HasPrefix(text, []byte(gzipMagic)) || bytes.Contains(text, []byte(zstdMagic)) ||
		bytes.Contains(text, []byte(gzipMagic+"\x00")) || bytes.Contains(text, []byte(gzipMagic+"\x08"))
}

func (m Mask) search(text []byte, encodings int, decoded bool) (safe int, found bool) {
	if decoded && isCompressed(text) {
		return 0, true
	}
	safe = len(text) + 1
	if end := m.word(text, decoded); end >= 0 {
		safe = end
	}
	plain, ends := text, []int(nil)
	if bytes.ContainsAny(text, "%\\\x1b") || bytes.Contains(text, []byte("&#")) {
		plain, ends = unescape(text)
	}
	original := func(n int) int {
		if ends == nil || n == 0 {
			return n
		}
		return ends[n-1]
	}
	if ends != nil {
		if end := m.word(plain, decoded); end >= 0 {
			safe = min(safe, original(end))
		}
	}
	if encodings > 0 {
		if start := m.encoded(plain, encodings-1); start >= 0 {
			safe = min(safe, original(start))
		}
		if start := m.listed(plain, encodings-1); start >= 0 {
			safe = min(safe, original(start))
		}
	}
	return min(safe, len(text)), safe <= len(text)
}

// word returns the end of the first masked name that is not part of a longer word, or -1. A capital
// after a small letter begins a word, since JSON writes protobuf's old_password as oldPassword. A digit ends one, as in password2.
// A name may be in the plural, and a long one may end a word that is all of one case, as in PGPASSWORD.
// Decoded bytes are often random, so among them a short name counts only before a separator.
func (m Mask) word(text []byte, decoded bool) int {
	const short, long = 4, 8
	for i := range text {
		if isIgnored(text[i]) {
			continue
		}
		inside := i > 0 && isAlphanumeric(text[i-1]) && !beginsWord(text, i)
		for _, name := range m {
			if inside && len(name) < long {
				continue
			}
			n := match(text[i:], name)
			if n < 0 || inside && (n != len(name) || !isOneCase(text[i:i+n])) {
				continue
			}
			if endsName(text, i+n, !decoded || len(name) > short) {
				return i + n
			}
			if i+n < len(text) && text[i+n]|0x20 == 's' && endsName(text, i+n+1, len(name) > short) {
				return i + n + 1
			}
		}
	}
	return -1
}

// endsName reports whether a separator is at text[i], or else, if that will do, the end of a word.
func endsName(text []byte, i int, anyEnd bool) bool {
	if i < len(text) && strings.IndexByte(`"=:`, text[i]) >= 0 {
		return true
	}
	return anyEnd && (i == len(text) || !isAlphanumeric(text[i]) || text[i] <= '9' || beginsWord(text, i))
}

// isIgnored reports whether a byte makes no difference inside a name. UTF-16 puts a zero beside each ASCII letter.
func isIgnored(c byte) bool { return c == '_' || c == '-' || c == 0 }

func isOneCase(word []byte) bool {
	return !bytes.ContainsFunc(word, unicode.IsUpper) || !bytes.ContainsFunc(word, unicode.IsLower)
}

// beginsWord reports whether text[i] is a capital that begins a word inside a name, as in oldPassword and DBPassword.
func beginsWord(text []byte, i int) bool {
	isCapital := func(c byte) bool { return c >= 'A' && c <= 'Z' }
	return isCapital(text[i]) && (!isCapital(text[i-1]) || i+1 < len(text) && text[i+1] >= 'a' && text[i+1] <= 'z')
}

// match returns the length of the name that text begins with, or -1. Its words may be divided by one
// space, by a query's + for that, or by a dot.
func match(text []byte, name string) (n int) {
	for _, want := range name {
		if n > 0 && n < len(text) && rune(text[n]) != want && strings.IndexByte(" +.", text[n]) >= 0 {
			n++
		}
		for n < len(text) && isIgnored(text[n]) {
			n++
		}
		got, size := utf8.DecodeRune(text[n:])
		if size == 0 || unicode.ToLower(got) != want {
			return -1
		}
		n += size
	}
	return n
}

func isAlphanumeric(c byte) bool {
	return c >= '0' && c <= '9' || c|0x20 >= 'a' && c|0x20 <= 'z'
}

// unescape undoes escapes, those that only appear once others are undone included. For each byte of
// the result it gives the length of the text that has been read by then.
func unescape(text []byte) (plain []byte, ends []int) {
	for i, c := range text {
		plain = append(plain, c)
		for size, r := lastEscape(plain); size > 0; size, r = lastEscape(plain) {
			plain = append(plain[:len(plain)-size], r...)
			ends = ends[:min(len(ends), len(plain)-len(r))]
		}
		for len(ends) < len(plain) {
			ends = append(ends, i+1)
		}
	}
	return plain, ends
}

// lastEscape returns the size of the escape that text ends with, or 0, and the shorter text that it stands for.
func lastEscape(text []byte) (size int, meaning []byte) {
	for _, e := range [...]struct {
		prefix string
		digits int
	}{{"%", 2}, {`\x`, 2}, {`\u`, 4}} {
		size = len(e.prefix) + e.digits
		if len(text) < size || string(text[len(text)-size:len(text)-e.digits]) != e.prefix {
			continue
		}
		value, err := hex.AppendDecode(nil, text[len(text)-e.digits:])
		if err == nil && len(value) == 2 {
			return size, utf8.AppendRune(nil, rune(value[0])<<8|rune(value[1]))
		} else if err == nil {
			return size, value
		}
	}
	if octal := text[max(0, len(text)-4):]; len(octal) == 4 && octal[0] == '\\' {
		if value, ok := parseByte(octal[1:], 8); ok {
			return len(octal), []byte{value}
		}
	}
	if size, r := lastEntity(text); size > 0 {
		return size, utf8.AppendRune(nil, r)
	}
	last := len(text) - 1
	if last > 0 && text[last-1] == '\\' && strings.IndexByte("abfnrtv", text[last]) >= 0 {
		return 2, []byte{' '}
	}
	if last > 0 && text[last] == 'm' { // a terminal's colour
		const longest = 24
		tail := text[max(0, last-longest):last]
		if before := bytes.TrimRight(tail, "0123456789;"); bytes.HasSuffix(before, []byte("\x1b[")) {
			return len(tail) - len(before) + 3, []byte{' '}
		}
	}
	return 0, nil
}

// lastEntity returns the size of the numeric reference of HTML that text ends with, or 0.
func lastEntity(text []byte) (size int, r rune) {
	if !bytes.HasSuffix(text, []byte(";")) {
		return 0, 0
	}
	tail := text[max(0, len(text)-len("&#x10ffff;")):]
	start := bytes.LastIndex(tail, []byte("&#"))
	if start < 0 {
		return 0, 0
	}
	number, base := strings.ToLower(string(tail[start+2:len(tail)-1])), 10
	if rest, ok := strings.CutPrefix(number, "x"); ok {
		number, base = rest, 16
	}
	n, err := strconv.ParseUint(number, base, 21)
	if err != nil {
		return 0, 0
	}
	return len(tail) - start, rune(n)
}

// inBase32 reports whether a run of letters and digits is base32 that holds a masked name.
func (m Mask) inBase32(run []byte, encodings int) bool {
	const shortest, group = 10, 8
	if len(run) < shortest || !isOneCase(run) || bytes.ContainsAny(run, "0189+/") {
		return false
	}
	run = append(bytes.ToUpper(run), "AAAAAAA"...) // so that the last group is whole
	for skip := range group {
		text := run[skip:]
		candidate, _ := base32.StdEncoding.AppendDecode(nil, text[:len(text)/group*group]) // it is valid
		if _, found := m.search(candidate, encodings, true); found {
			return true
		}
	}
	return false
}

// encoded returns the start of the first run of base64, base32 or hexadecimal that holds a masked name, or -1.
// A run may be a piece of a longer one, so every alignment is tried.
func (m Mask) encoded(text []byte, encodings int) int {
	const shortest = 8
	for start, end := 0, 0; start < len(text); start = end + 1 {
		var run []byte
		for end = start; end < len(text); end++ {
			c := text[end]
			if i := strings.IndexByte("-_+/", c); i >= 0 {
				c = "+/+/"[i]
			} else if !isAlphanumeric(c) {
				break
			}
			run = append(run, c)
		}
		if len(run) < shortest {
			continue
		}
		if m.inBase32(run, encodings) {
			return start
		}
		for skip := range 4 {
			// On an error, each decoder returns what came before it.
			candidate, _ := base64.RawStdEncoding.AppendDecode(nil, run[skip:])
			if _, found := m.search(candidate, encodings, true); found {
				return start
			}
			candidate, _ = hex.AppendDecode(nil, run[skip:])
			if _, found := m.search(candidate, encodings, true); found {
				return start
			}
		}
	}
	return -1
}
