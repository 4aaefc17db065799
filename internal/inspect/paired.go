package inspect

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// paired is what a segment's table says of its untagged reads and connections.
type paired struct {
	links []window.Link
	pairs map[uint64]window.Pair // by Conn
}

var unpaired paired

// pairedIn reads that once. Damage only leaves it empty, and is reported by whoever reads the records.
func (in *Inspector) pairedIn(s *window.Segment) *paired {
	if !in.Corrected() {
		return &unpaired
	}
	load, ok := in.paired.Load(s)
	if !ok {
		load, _ = in.paired.LoadOrStore(s, sync.OnceValue(func() *paired {
			c, _ := in.Contents(s)
			p := &paired{pairs: map[uint64]window.Pair{}}
			for i := range c.Logs {
				p.links = slices.AppendSeq(p.links, c.Logs[i].Links())
			}
			for _, pair := range c.Pairs {
				p.pairs[pair.Conn] = pair
			}
			return p
		}))
	}
	return load.(func() *paired)()
}

// writeOf returns the write that an event read from, if a tag or the window's tables name it.
func (in *Inspector) writeOf(s *window.Segment, r *abi.Record) (write causal.ID, known bool) {
	switch {
	case r.Kind == abi.Read && r.Flags&abi.Tagged != 0:
		return causal.ID{Process: r.Peer, Seq: r.Sent}, true
	case r.Kind != abi.Read && !isBlockingRead(r):
		return write, false
	}
	links := in.pairedIn(s).links
	i := sort.Search(len(links), func(i int) bool { return links[i].Seq >= r.Seq })
	if i == len(links) || links[i].Seq != r.Seq {
		return write, false
	}
	return causal.ID{Process: links[i].Peer, Seq: links[i].Sent}, true
}

// pairOf returns the other end of an event's connection or datagram, if that was found without a tag.
func (in *Inspector) pairOf(s *window.Segment, r *abi.Record) window.Pair {
	if r.Conn != 0 {
		return in.pairedIn(s).pairs[r.Conn]
	}
	write, _ := in.writeOf(s, r)
	return window.Pair{Peer: format.ProcessID(write.Process)}
}

// connOf returns the number that both ends of an event's connection go by.
func (in *Inspector) connOf(s *window.Segment, r *abi.Record) uint64 {
	return cmp.Or(in.pairOf(s, r).ClientConn, r.Conn)
}

// readClocks returns, for each process, a number that is equal in those which read one monotonic clock, or 0.
func (in *Inspector) readClocks() []uint64 {
	if in.Derived != "" { // a rerun simulates each process's clock
		return make([]uint64, len(in.Processes))
	}
	clocks := make([]pairing.Clock, len(in.Processes))
	parallel.For(len(clocks), func(i int) {
		s := in.Processes[i].Segments[0]
		if c := in.RecordsFrom(s, s.Checkpoint); c.Next() {
			clocks[i] = pairing.ClockOf(s.Process.Host, slices.Contains(in.Clones, s.Process.Host), &c.Record)
		}
	})
	return pairing.SharedClocks(clocks)
}
