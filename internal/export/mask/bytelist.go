package mask

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// listed returns the start of the first list of numbers that holds a masked name when read as bytes, or -1.
// That is how Go prints a []byte with %v, %#v or % x. A list ends at anything but a comma or a space.
func (m Mask) listed(text []byte, encodings int) int {
	const shortest = 3
	for _, base := range [...]int{10, 16} {
		var list []byte
		first := 0
		for start, end := 0, 0; start <= len(text); start = end + 1 {
			for end = start; end < len(text) && isAlphanumeric(text[end]); {
				end++
			}
			value, isByte := parseByte(text[start:end], base)
			if isByte && len(list) == 0 {
				first = start
			}
			if isByte {
				list = append(list, value)
			}
			if (isByte || start == end) && end < len(text) && (text[end] == ' ' || text[end] == ',') {
				continue
			}
			if len(list) >= shortest {
				if _, found := m.search(list, encodings, true); found {
					return first
				}
			}
			list = list[:0]
		}
	}
	return -1
}

func parseByte(word []byte, base int) (value byte, ok bool) {
	if base == 16 && len(word) > 2 && word[0] == '0' && word[1]|0x20 == 'x' {
		word = word[2:]
	}
	if len(word) == 0 || len(word) > 3 {
		return 0, false
	}
	n, err := strconv.ParseUint(string(word), base, 8)
	return byte(n), err == nil
}

// dumpLine matches the start of a line of hex.Dump. Such a line has 16 bytes, so a name may span two.
// It also matches the start of gzip or zstd behind string or URL escapes.
var dumpLine = regexp.MustCompile(`[0-9a-f]{7}0  [0-9a-f]{2} |\\+x1f\\+x8b\\+(?:b|x08)|(?:\(|\\+x28)\\+xb5(?:/|\\+x2f)\\+xfd|%1F%8B%08|(?:\(|%28)%B5%2F%FD`)

// dumped returns the start of the first line of a hex dump, or of escaped bytes that are compressed, or -1.
func dumped(text string) int {
	if !slices.ContainsFunc([]string{"0  ", `\x8b`, `\xfd`, "%8B", "%FD"}, func(part string) bool { return strings.Contains(text, part) }) {
		return -1
	}
	if at := dumpLine.FindStringIndex(text); at != nil {
		return at[0]
	}
	return -1
}
