package httpwire

import (
	"encoding/binary"
	"maps"
	"regexp"
	"strings"

	"golang.org/x/net/http2/hpack"
)

// Headers decompresses HPACK from the middle of a connection, which package hpack cannot do.
//
// A block may refer to entries of the dynamic table that were made before the log began. Those are learnt from the plain fields
// that a replay shows, the first time that each is used. Nothing need be evicted, since an encoder refers only to entries that it still has.
type Headers struct {
	// Old are the entries from before the log, by how many were newer when it began. Decoders of one connection may share them.
	Old map[int]hpack.HeaderField
	// Shown are the names and values of the fields to come, in order and without the empty ones. It is nil if they are not known.
	Shown []string
	// Unshown counts the next blocks whose fields are not in Shown, since they were compressed before the log began.
	Unshown int
	// Hints are like Shown, but may lack any blocks at their start.
	Hints []string

	added []hpack.HeaderField
}

// grpcTimeout matches the value of that header, which is new in nearly every call.
var grpcTimeout = regexp.MustCompile(`^\d{5,8}[num]$`)

// staticEntries is the size of HPACK's static table.
const staticEntries = 61

func (h *Headers) entry(index int) (f hpack.HeaderField, old int, known bool) {
	if index <= staticEntries {
		fields, err := hpack.NewDecoder(0, nil).DecodeFull([]byte{0x80 | byte(index)})
		if err != nil {
			return f, -1, false
		}
		return fields[0], -1, true
	}
	if index -= staticEntries; index <= len(h.added) {
		f = h.added[len(h.added)-index]
		return f, -1, f.Name != ""
	}
	old = index - len(h.added) - 1
	f, known = h.Old[old]
	return f, old, known
}

// A blockReader reads HPACK's integers and strings.
type blockReader struct {
	rest []byte
	ok   bool
}

func (r *blockReader) integer(bits int) int {
	if len(r.rest) == 0 {
		r.ok = false
		return 0
	}
	mask := 1<<bits - 1
	n := int(r.rest[0]) & mask
	if r.rest = r.rest[1:]; n == mask {
		more, size := binary.Uvarint(r.rest)
		r.ok = r.ok && size > 0 && more < 1<<30
		n, r.rest = n+int(more&(1<<30-1)), r.rest[max(size, 0):]
	}
	return n
}

func (r *blockReader) text() string {
	huffman := len(r.rest) > 0 && r.rest[0]&0x80 != 0
	size := r.integer(7)
	if size > len(r.rest) {
		r.ok = false
		return ""
	}
	b := r.rest[:size]
	if r.rest = r.rest[size:]; !huffman {
		return string(b)
	}
	text, err := hpack.HuffmanDecodeToString(b)
	r.ok = r.ok && err == nil
	return text
}

// decodeWithHints is decode, with the next Hints as the block's fields if they fit it.
func (h *Headers) decodeWithHints(block []byte) (fields []hpack.HeaderField, unknown int, ok bool) {
	if len(h.Hints) > 0 {
		trial := Headers{Old: maps.Clone(h.Old), Shown: h.Hints, added: h.added}
		if fields, _, ok = trial.decode(block); ok {
			h.Old, h.Hints, h.added = trial.Old, trial.Shown, trial.added
			return fields, 0, true
		}
	}
	return h.decode(block)
}

// decode returns a block's fields, and how many more are not known. It reports false if the block is malformed, or disagrees with Shown.
func (h *Headers) decode(block []byte) (fields []hpack.HeaderField, unknown int, ok bool) {
	r, shown := &blockReader{block, true}, h.Shown != nil && h.Unshown == 0
	h.Unshown = max(h.Unshown-1, 0)
	for len(r.rest) > 0 && r.ok {
		first, bits := r.rest[0], 4
		indexed, adds := first&0x80 != 0, first&0xc0 == 0x40
		switch {
		case indexed:
			bits = 7
		case adds:
			bits = 6
		case first&0x20 != 0: // a new size for the table
			r.integer(5)
			continue
		}
		f, old, known := hpack.HeaderField{}, -1, true
		if index := r.integer(bits); index == 0 {
			f.Name = r.text()
		} else {
			f, old, known = h.entry(index)
		}
		// An old entry of which only the name has been used is marked as sensitive.
		hasValue := !indexed || known && !f.Sensitive
		if !indexed {
			f.Value = r.text()
		}
		if !known && !shown && grpcTimeout.MatchString(f.Value) {
			f.Name, known = "grpc-timeout", true
		}
		if shown {
			r.ok = r.ok && h.learn(&f, known, hasValue)
			if old >= 0 && (!known || indexed) {
				h.Old[old] = hpack.HeaderField{Name: f.Name, Value: f.Value, Sensitive: !indexed}
			}
			known, hasValue = true, true
		}
		if f.Sensitive = false; adds {
			h.added = append(h.added, f)
		}
		if known && hasValue {
			fields = append(fields, f)
		} else {
			unknown++
		}
	}
	return fields, unknown, r.ok
}

// learn fills in what is not known of a field from the next of Shown, and reports whether the rest agrees.
func (h *Headers) learn(f *hpack.HeaderField, hasName, hasValue bool) bool {
	next := func() string {
		if len(h.Shown) == 0 {
			return ""
		}
		text := h.Shown[0]
		h.Shown = h.Shown[1:]
		return text
	}
	name := next()
	if name == "" || hasName && name != f.Name {
		return false
	}
	f.Name = name
	switch {
	case hasValue:
		return f.Value == "" || f.Value == next()
	case name == "grpc-message" && (len(h.Shown) == 0 || strings.HasPrefix(h.Shown[0], ":") || h.Shown[0] == "grpc-status"):
		f.Value = "" // as it is in every call that succeeds
	default:
		f.Value = next()
	}
	return true
}
