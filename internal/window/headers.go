package window

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync/atomic"

	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/shim/abi"
)

// linkHeaders adds to a derived window's tables the links of the messages that had a tag in their header.
// A recorded window gets those with its order.
func (m *Manifest) linkHeaders(chunks *cache) {
	logs := make([]pairing.Log, len(m.Processes))
	var untagged atomic.Bool
	for i, p := range m.Processes {
		logs[i] = pairing.Log{Process: uint64(p.ID), Records: func(yield func(*abi.Record) bool) {
			for _, s := range p.Segments {
				c := Cursor{logs: chunks, segment: s, parts: s.Logs, next: s.First}
				for c.Next() { // damage ends a segment early, and is left for its readers to report
					if mayBeDoubted(&c.Record) {
						untagged.Store(true)
					}
					if !yield(&c.Record) {
						return
					}
				}
			}
		}}
	}
	linked := pairing.HeaderLinks(logs)
	if untagged.Load() {
		m.addDoubts(linked, chunks)
	}
	for i, found := range linked {
		for _, s := range m.Processes[i].Segments {
			for j := range s.Logs {
				part := &s.Logs[j]
				n := sort.Search(len(found), func(k int) bool { return found[k].Seq > part.Last })
				all := append(slices.Collect(part.Links()), found[:n]...)
				slices.SortStableFunc(all, func(a, b Link) int { return cmp.Compare(a.Seq, b.Seq) })
				all = slices.CompactFunc(all, func(a, b Link) bool { return a.Seq == b.Seq && (a.Peer == 0 || b.Peer == 0) })
				part.links, found = encodeLinks(all), found[n:]
			}
		}
	}
}

// mayBeDoubted reports whether an event is one without which package pairing doubts no single message:
// the read of a datagram that has no tag, or the send of a request on a connection that has none.
func mayBeDoubted(r *abi.Record) bool {
	return r.Flags&abi.Tagged == 0 && (r.Kind == abi.Read && r.Conn == 0 || r.Kind == abi.Send && r.Flags&abi.Reply == 0)
}

// addDoubts adds to each process's links the untagged messages whose other end may be recorded. They name no
// peer, since a rerun may have played either end from the recording.
func (m *Manifest) addDoubts(linked [][]Link, chunks *cache) {
	found, _ := pairerOf(chunks.chunk).findAmong(context.Background(), m, func(*Segment) bool { return true }) // only fetching can fail
	for i, p := range m.Processes {
		for _, l := range found.links(p.ID) {
			linked[i] = append(linked[i], Link{Seq: l.Seq})
		}
		slices.SortStableFunc(linked[i], func(a, b Link) int { return cmp.Compare(a.Seq, b.Seq) })
	}
}
