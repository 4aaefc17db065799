package decode

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"
)

// This file finds a text in bytes that a program has printed as numbers.

// listForms are the verb and the separator of each way to list bytes, as fmt, JSON and other languages do.
var listForms = [][2]string{{"%d", " "}, {"%d", ","}, {"%d", ", "}, {"%#x", ", "}, {"%02x", " "}, {"%02X", " "}}

const (
	// A shorter text than minListed would be found in a list by chance.
	minListed      = 3
	listSeparators = ", \t\r\n"
)

var listLetters = alphabetOf(digits + "abcdefABCDEFx" + listSeparators)

// asLists returns a text's bytes in each of those forms.
func asLists(text []byte) (lists [][]byte) {
	if len(text) < minListed {
		return nil
	}
	for _, form := range listForms {
		lists = append(lists, asList(text, form))
	}
	return lists
}

func asList(b []byte, form [2]string) []byte {
	numbers := make([]string, len(b))
	for i, c := range b {
		numbers[i] = fmt.Sprintf(form[0], c)
	}
	return []byte(strings.Join(numbers, form[1]))
}

// searchLists looks for the text as a list of whole numbers.
func (s *scan) searchLists(text []byte) {
	for _, list := range s.lists {
		for start := 0; !s.done(); start++ {
			i := bytes.Index(text[start:], list)
			if i < 0 {
				break
			}
			start += i
			end := start + len(list)
			if (start == 0 || !hexDigits[text[start-1]]) && (end == len(text) || !hexDigits[text[end]]) {
				s.foundIn("a list of bytes", s.text)
			}
		}
	}
}

// examineLists examines the lists of numbers that may be compressed bytes.
func (s *scan) examineLists(text []byte) {
	hasLetter := func(b byte) bool { return b>>4 > 9 || b&0xf > 9 }
	for _, base := range []int{10, 16} {
		var data []byte
		for rest := text; len(rest) > 0 && !s.done(); {
			data, rest = nextList(data[:0], rest, base)
			if len(data) >= minOpaque && (base == 10 || slices.ContainsFunc(data, hasLetter)) {
				s.examineListed(data)
			}
		}
	}
}

// nextList appends the bytes of the first list in a text, and returns what follows that. It may be empty.
func nextList(data, text []byte, base int) (list, rest []byte) {
	for len(text) > 0 && !hexDigits[text[0]] {
		text = text[1:]
	}
	for {
		end := 0
		for end < len(text) && (hexDigits[text[end]] || text[end] == 'x') {
			end++
		}
		value, ok := listedByte(text[:end], base)
		if !ok {
			return data, text[end:]
		}
		data = append(data, value)
		text = bytes.TrimLeft(bytes.TrimPrefix(text[end:], []byte(",")), " \t\r\n")
	}
}

// listedByte reads a number of up to three decimal digits, or one of two hexadecimal ones or with the prefix 0x.
func listedByte(number []byte, base int) (value byte, ok bool) {
	digits, prefixed := bytes.CutPrefix(number, []byte("0x"))
	if len(digits) == 0 || len(digits) > 3 || base == 10 && prefixed || base == 16 && !prefixed && len(digits) != 2 {
		return 0, false
	}
	n := 0
	for _, c := range digits { // strconv would allocate an error for nearly every word
		digit := strings.IndexByte("0123456789abcdef"[:base], c|0x20)
		if digit < 0 {
			return 0, false
		}
		n = n*base + digit
	}
	return byte(n), n <= math.MaxUint8
}

// examineListed is for the bytes of a list. Most lists are of plain numbers, so one is opaque only if it is too long for an id,
// and jumps about as compressed bytes do.
func (s *scan) examineListed(data []byte) {
	const name, longestID = "a list of bytes", 64
	if compressionOf(data) != nil {
		s.layer(name, data)
		return
	}
	s.undone = append(s.undone, name)
	s.decompressUnmarked(data)
	for i := range data { // what comes before a list can pass for its first bytes, as the end of "payload" does
		if compressionOf(data[i:]) != nil {
			s.decompress(data[i:])
			break
		}
	}
	s.undone = s.undone[:len(s.undone)-1]
	jumps := 0 // between the two halves of the range; half of all random bytes make one
	for i := 1; i < len(data); i++ {
		jumps += int(data[i]^data[i-1]) >> 7
	}
	size, err := s2.DecodedLen(data)
	mayBeSnappy := err == nil && size > maxUnmarked && jumps > 1
	if len(data) > longestID && !isText(data) && (4*jumps > len(data) || mayBeSnappy) && mayBeRandom(data) {
		s.mark(Listed)
	}
}

// mayBeRandom reports false if compressed or encrypted bytes would look so less than once in 100,000 times: their values lie
// in too narrow a range, or none comes twice.
func mayBeRandom(data []byte) bool {
	const unlikely = 1e-5
	n, width := float64(len(data)), (float64(slices.Max(data)-slices.Min(data))+1)/256
	if n*math.Pow(width, n-1)*(1-width)+math.Pow(width, n) < unlikely {
		return false
	}
	var seen [256]bool
	allDiffer := 1.0
	for i, b := range data {
		if seen[b] {
			return true
		}
		seen[b], allDiffer = true, allDiffer*(1-float64(i)/256)
	}
	return allDiffer >= unlikely
}

var dumpLine = regexp.MustCompile(`[0-9a-f]{8}  ((?:[0-9a-f]{2} +){1,16})\|.{1,16}\|\n`)

// undoHexDump replaces each line that hex.Dump or hexdump -C has written with its bytes.
func undoHexDump(b []byte) []byte {
	return dumpLine.ReplaceAllFunc(b, func(line []byte) []byte {
		pairs := bytes.ReplaceAll(dumpLine.FindSubmatch(line)[1], []byte(" "), nil)
		plain, _ := hex.AppendDecode(nil, pairs) // the pattern has checked the digits
		return plain
	})
}
