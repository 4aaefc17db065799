package decode

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
)

// This file finds a text in bytes that a program has printed as numbers.

// listForms are the verb and the separator of each way to list bytes, as fmt, JSON and other languages do.
var listForms = [][2]string{{"%d", " "}, {"%d", ","}, {"%d", ", "}, {"%#x", ", "}, {"%02x", " "}, {"%02X", " "}}

// asLists returns a text's bytes in each of those forms. A shorter text than minListed would be found by chance.
func asLists(text []byte) (lists [][]byte) {
	const minListed = 3
	if len(text) < minListed {
		return nil
	}
	for _, form := range listForms {
		numbers := make([]string, len(text))
		for i, c := range text {
			numbers[i] = fmt.Sprintf(form[0], c)
		}
		lists = append(lists, []byte(strings.Join(numbers, form[1])))
	}
	return lists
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

var dumpLine = regexp.MustCompile(`[0-9a-f]{8}  ((?:[0-9a-f]{2} +){1,16})\|.{1,16}\|\n`)

// undoHexDump replaces each line that hex.Dump or hexdump -C has written with its bytes.
func undoHexDump(b []byte) []byte {
	return dumpLine.ReplaceAllFunc(b, func(line []byte) []byte {
		pairs := bytes.ReplaceAll(dumpLine.FindSubmatch(line)[1], []byte(" "), nil)
		plain, _ := hex.AppendDecode(nil, pairs) // the pattern has checked the digits
		return plain
	})
}
