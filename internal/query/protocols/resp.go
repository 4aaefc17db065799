package protocols

import (
	"bytes"
	"errors"
	"strconv"
	"strings"
)

// A RESP is one value of Redis's protocol, version 2 or 3. The clients' own readers are internal packages.
type RESP struct {
	Kind  byte   // its first byte, such as '+', '$' or '*'; '_' for any null
	Text  []byte // of a string, an error or a number; it points into the input
	Items []RESP // of an array, a set or a push; of a map, its keys and values in turn
}

// The kinds of value, by what follows their first line: nothing, bytes or items.
const respLines, respStrings, respLists = "+-:_,#(", "$!=", "*~>%|"

// ErrNotRESP is the error for bytes that cannot begin a RESP.
var ErrNotRESP = errors.New("the bytes are not in Redis's protocol")

// ReadRESP returns the value that b begins with, and its size. That is 0 if b holds only part of one.
func ReadRESP(b []byte) (v RESP, size int, err error) { return readRESP(b, 0) }

func readRESP(b []byte, depth int) (v RESP, size int, err error) {
	const deepest = 32
	if len(b) == 0 {
		return v, 0, nil
	}
	if depth > deepest || strings.IndexByte(respLines+respStrings+respLists, b[0]) < 0 {
		return v, 0, ErrNotRESP
	}
	line, _, found := bytes.Cut(b, []byte("\r\n"))
	if !found {
		return v, 0, nil
	}
	v, size = RESP{Kind: b[0]}, len(line)+2
	if strings.IndexByte(respLines, v.Kind) >= 0 {
		v.Text = line[1:]
		return v, size, nil
	}
	n, err := respCount(v.Kind, line[1:])
	switch {
	case err != nil:
		return v, 0, err
	case n == -1:
		return RESP{Kind: '_'}, size, nil
	case strings.IndexByte(respStrings, v.Kind) >= 0:
		if len(b) < size+n+2 {
			return v, 0, nil
		}
		if string(b[size+n:][:2]) != "\r\n" {
			return v, 0, ErrNotRESP
		}
		v.Text = b[size : size+n : size+n]
		return v, size + n + 2, nil
	}
	for range n {
		item, itemSize, err := readRESP(b[size:], depth+1)
		if itemSize == 0 {
			return v, 0, err
		}
		v.Items = append(v.Items, item)
		size += itemSize
	}
	if v.Kind == '|' {
		v = v.Items[n-1]
	}
	return v, size, nil
}

// A RESPFramer finds the end of a value that comes in pieces, and looks at each byte once. Its zero value is ready to use.
type RESPFramer struct {
	next     int // the offset of the next item, which may be yet to come
	searched int // no line ends between that and this
	owed     int // how many items must follow that one
}

// Ends reports whether ReadRESP needs no more than b to return a value or an error. Each b must begin with the last.
func (f *RESPFramer) Ends(b []byte) bool {
	for f.owed >= 0 && f.next < len(b) {
		kind, from := b[f.next], max(f.next, f.searched)
		if strings.IndexByte(respLines+respStrings+respLists, kind) < 0 {
			return true
		}
		end := bytes.Index(b[from:], []byte("\r\n"))
		if end < 0 {
			f.searched = len(b) - 1
			return false
		}
		line := b[f.next+1 : from+end]
		f.next, f.owed = from+end+2, f.owed-1
		if strings.IndexByte(respLines, kind) >= 0 {
			continue
		}
		switch n, err := respCount(kind, line); {
		case err != nil:
			return true
		case n < 0:
		case strings.IndexByte(respStrings, kind) >= 0:
			f.next += n + 2
		default:
			f.owed += n
		}
	}
	return f.owed < 0 && f.next <= len(b)
}

// respCount returns how many bytes or items follow the first line of a string or a list, or -1 for a null.
func respCount(kind byte, digits []byte) (int, error) {
	count, err := strconv.ParseInt(string(digits), 10, 32)
	switch n := int(count); {
	case err != nil || n < -1:
		return 0, ErrNotRESP
	case n >= 0 && kind == '%':
		return 2 * n, nil
	case n >= 0 && kind == '|': // attributes, and then the value that they are about
		return 2*n + 1, nil
	default:
		return n, nil
	}
}

// IsError reports whether the value is a server's error.
func (v RESP) IsError() bool { return v.Kind == '-' || v.Kind == '!' }

// Texts returns the Text of each item.
func (v RESP) Texts() (all []string) {
	for _, item := range v.Items {
		all = append(all, string(item.Text))
	}
	return all
}

// spell appends the value in words. Strings are not escaped, so that a search finds them.
func (v RESP) spell(b []byte) []byte {
	switch v.Kind {
	case '_':
		return append(b, "(nil)"...)
	case '*', '~', '>', '%':
		b = append(b, '[')
		for i, item := range v.Items {
			if i%2 == 1 && v.Kind == '%' {
				b = append(b, ": "...)
			} else if i > 0 {
				b = append(b, ", "...)
			}
			b = item.spell(b)
		}
		return append(b, ']')
	}
	if len(v.Text) == 0 {
		return append(b, `""`...)
	}
	return append(b, v.Text...)
}
