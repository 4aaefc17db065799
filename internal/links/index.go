package links

import (
	"cmp"
	"iter"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

type eventID struct{ process, seq uint64 }

// A segmentTable is a segment's stored table, decoded.
type segmentTable struct {
	window.Contents
	links    []window.Link          // in order of Seq
	bySender func() []window.Link   // the same, in order of Peer and Sent
	pairs    map[uint64]window.Pair // by Conn
	doubted  []uint64               // the messages whose other end may be recorded, in order
}

func (t *Table) tableOf(s *window.Segment) *segmentTable {
	return t.tables.get(s, func() (*segmentTable, int) {
		c, _ := t.window.Contents(s)
		table := &segmentTable{Contents: c, pairs: map[uint64]window.Pair{}}
		for i := range c.Logs {
			for l := range c.Logs[i].LinksAndDoubts() {
				if l.Peer == 0 {
					table.doubted = append(table.doubted, l.Seq)
				} else {
					table.links = append(table.links, l)
				}
			}
		}
		for _, pair := range c.Pairs {
			table.pairs[pair.Conn] = pair
		}
		table.bySender = sync.OnceValue(func() []window.Link {
			return slices.SortedStableFunc(slices.Values(table.links), func(a, b window.Link) int {
				return compareCause(a, eventID{b.Peer, b.Sent})
			})
		})
		return table, len(table.links) + len(table.doubted) + len(c.Pairs) + 8*len(c.Logs)
	})
}

func compareCause(l window.Link, cause eventID) int {
	return cmp.Or(cmp.Compare(l.Peer, cause.process), cmp.Compare(l.Sent, cause.seq))
}

// effectsOf returns the events whose stored links name a cause.
func (s *segmentTable) effectsOf(cause eventID) (effects []uint64) {
	all := s.bySender()
	i, _ := slices.BinarySearchFunc(all, cause, compareCause)
	for ; i < len(all) && compareCause(all[i], cause) == 0; i++ {
		effects = append(effects, all[i].Seq)
	}
	return effects
}

// A part is one of a segment's Logs.
type part struct {
	segment *window.Segment
	table   *segmentTable
	number  int
}

func (p part) records(w *window.Window) *window.Cursor {
	return w.Read(p.segment, p.table.Logs[p.number:p.number+1], p.table.Begins(p.segment, p.number))
}

// parts yields the parts of a process's log that may have events between two times, beginning at the first of them.
func (t *Table) parts(p *window.Process, from, to int64) iter.Seq[part] {
	return func(yield func(part) bool) {
		for s, i := range Between(p, from, to, func(s *window.Segment) window.Contents { return t.tableOf(s).Contents }) {
			if !yield(part{s, t.tableOf(s), i}) {
				return
			}
		}
	}
}

func inOrder[T any](s []T, backwards bool) iter.Seq2[int, T] {
	if backwards {
		return slices.Backward(s)
	}
	return slices.All(s)
}

// A message has the same name at both of its ends. An RPC's is its connection, its place in a stream, its direction
// and its method. That of plain bytes is their write.
type message struct {
	conn, stream, method uint64
	reply, plain         bool
}

func plainMessage(process, write uint64) message {
	return message{conn: process, stream: write, plain: true}
}

// messageOf names a Write, a Send or a Deliver.
func (t *Table) messageOf(s *window.Segment, r *abi.Record) message {
	if r.Kind == abi.Write {
		return plainMessage(uint64(s.Process.ID), r.Seq)
	}
	return message{conn: t.Conn(s, r), stream: r.Stream, method: xxh3.Hash(r.Data), reply: r.Flags&abi.Reply != 0}
}

// A direction chooses the ends of messages that an index has.
type direction bool

const (
	outgoing direction = true  // sends
	incoming direction = false // deliveries and reads
)

type indexID struct {
	segment *window.Segment
	part    int
	direction
}

// An index has the first event of each message in one part of a log.
type index map[Name]occurrence

type occurrence struct {
	seq      uint64
	time     int64
	evidence Evidence
}

func (x index) add(name Name, o occurrence) {
	if _, known := x[name]; !known {
		x[name] = o
	}
}

// find looks for one end of a message in a process's log, from one time to another, which may be the earlier.
func (t *Table) find(p *window.Process, d direction, name Name, from, to int64) (occurrence, bool) {
	for at := range t.parts(p, from, to) {
		if o, found := t.indexOf(at, d)[name]; found {
			return o, true
		}
	}
	return occurrence{}, false
}

func (t *Table) indexOf(at part, d direction) index {
	return t.indexes.get(indexID{at.segment, at.number, d}, func() (index, int) {
		x := t.index(at, d)
		return x, len(x)
	})
}

func (t *Table) index(at part, d direction) index {
	if d == outgoing {
		return t.indexSends(at)
	}
	x, c := index{}, at.records(t.window)
	for r := &c.Record; c.Next(); {
		write, linked := t.Cause(at.segment, r)
		switch {
		case r.Kind == abi.Read && linked:
			x.add(plainMessage(uint64(write.Process), write.Seq).name(), occurrence{r.Seq, r.Time, write.Evidence})
		case r.Kind == abi.Deliver && !linked && r.Conn != 0:
			x.add(t.messageOf(at.segment, r).name(), occurrence{r.Seq, r.Time, evidenceOf(r)})
		}
	}
	return x
}

func (t *Table) indexSends(at part) index {
	x, stops := index{}, stopFinder{}
	sends := t.Sends(at.segment, func(s Send) { x.add(s.Name, occurrence{seq: s.Seq, time: s.Time}) })
	for c := at.records(t.window); c.Next(); {
		sends.Take(&c.Record)
		stops.take(t, at.segment, &c.Record, x)
	}
	return x
}
