package stores

import (
	"cmp"
	"slices"
)

// A large fleet makes tens of thousands of writes a second, and each run of a story asks which of them bear on it.
// So they are decoded once, and filed by their tables or keys.

// Writes is such an index. It is safe for concurrent reading.
type Writes struct {
	byName   map[string][]*Call
	anywhere []*Call // those that may touch anything
	all      []*Call
}

// IndexWrites takes calls that have been decoded.
func IndexWrites(calls []*Call) *Writes {
	w := &Writes{byName: map[string][]*Call{}}
	for _, c := range calls {
		var names []string
		writes, anywhere := false, false
		for _, o := range c.ops {
			if o.writes {
				writes, anywhere, names = true, anywhere || o.scope.tables == nil, append(names, o.scope.tables...)
			}
		}
		if writes {
			w.all = append(w.all, c)
		}
		if anywhere {
			w.anywhere, names = append(w.anywhere, c), nil
		}
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			w.byName[name] = append(w.byName[name], c)
		}
	}
	return w
}

// near returns those, sent between two times, that share a table or a key with a call. A nil index has none.
func (w *Writes) near(c *Call, from, to int64) (near []*Call) {
	if w == nil {
		return nil
	}
	lists := [][]*Call{w.anywhere}
	for _, o := range c.ops {
		if o.scope.tables == nil {
			lists = [][]*Call{w.all}
			break
		}
		for _, name := range o.scope.tables {
			lists = append(lists, w.byName[name])
		}
	}
	for _, list := range lists {
		for _, write := range list {
			if from <= write.Sent && write.Sent <= to {
				near = append(near, write)
			}
		}
	}
	if len(lists) > 2 { // one may be in several
		slices.SortFunc(near, func(a, b *Call) int {
			return cmp.Or(cmp.Compare(a.Process, b.Process), cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.Sent, b.Sent))
		})
	}
	return slices.Compact(near)
}

// DecodeSessions decodes the Recorded calls, each connection from its Preamble on.
func (s *Server) DecodeSessions() {
	preambles := map[int][]byte{}
	for _, c := range s.Recorded {
		if _, known := preambles[c.Conn]; !known {
			preambles[c.Conn] = s.Preamble(c.Conn)
		}
	}
	s.decodeCalls(s.Recorded, preambles)
}
