package window

import (
	"cmp"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/shim/abi"
)

// linkHeaders adds to a derived window's tables the links of the messages that had a tag in their header.
// A recorded window gets those with its order.
func (m *Manifest) linkHeaders(chunks *cache) {
	logs := make([]pairing.Log, len(m.Processes))
	for i, p := range m.Processes {
		logs[i] = pairing.Log{Process: uint64(p.ID), Records: func(yield func(*abi.Record) bool) {
			for _, s := range p.Segments {
				c := Cursor{logs: chunks, segment: s, parts: s.Logs, next: s.First}
				for c.Next() { // damage ends a segment early, and is left for its readers to report
					if !yield(&c.Record) {
						return
					}
				}
			}
		}}
	}
	for i, found := range pairing.HeaderLinks(logs) {
		for _, s := range m.Processes[i].Segments {
			for j := range s.Logs {
				part := &s.Logs[j]
				n := sort.Search(len(found), func(k int) bool { return found[k].Seq > part.Last })
				all := append(slices.Collect(part.Links()), found[:n]...)
				slices.SortFunc(all, func(a, b Link) int { return cmp.Compare(a.Seq, b.Seq) })
				part.links, found = encodeLinks(all), found[n:]
			}
		}
	}
}
