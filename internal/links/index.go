package links

import (
	"cmp"
	"hash/maphash"
	"iter"
	"slices"
	"sort"
	"sync"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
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
		earliest, latest, backwards := min(from, to), max(from, to), to < from
		all := p.Segments
		all = all[sort.Search(len(all), func(i int) bool { return all[i].To >= earliest }):]
		all = all[:sort.Search(len(all), func(i int) bool { return all[i].From > latest })]
		for _, s := range inOrder(all, backwards) {
			table := t.tableOf(s)
			first, end := table.Reaching(earliest), min(table.Reaching(latest+1)+1, len(table.Logs))
			for i := range inOrder(table.Logs[first:end], backwards) {
				if !yield(part{s, table, first + i}) {
					return
				}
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

var methodSeed = maphash.MakeSeed()

func plainMessage(process, write uint64) message {
	return message{conn: process, stream: write, plain: true}
}

// messageOf names a Write, a Send or a Deliver.
func (t *Table) messageOf(s *window.Segment, r *abi.Record) message {
	if r.Kind == abi.Write {
		return plainMessage(uint64(s.Process.ID), r.Seq)
	}
	return message{conn: t.Conn(s, r), stream: r.Stream, method: maphash.Bytes(methodSeed, r.Data), reply: r.Flags&abi.Reply != 0}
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
type index map[message]occurrence

type occurrence struct {
	seq      uint64
	time     int64
	evidence Evidence
}

func (x index) add(m message, r *abi.Record, evidence Evidence) {
	if _, known := x[m]; !known {
		x[m] = occurrence{r.Seq, r.Time, evidence}
	}
}

// find looks for one end of a message in a process's log, from one time to another, which may be the earlier.
func (t *Table) find(p *window.Process, d direction, m message, from, to int64) (occurrence, bool) {
	for at := range t.parts(p, from, to) {
		x := t.indexes.get(indexID{at.segment, at.number, d}, func() (index, int) {
			x := t.index(at, d)
			return x, len(x)
		})
		if o, found := x[m]; found {
			return o, true
		}
	}
	return occurrence{}, false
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
			x.add(plainMessage(uint64(write.Process), write.Seq), r, write.Evidence)
		case r.Kind == abi.Deliver && !linked && r.Conn != 0:
			x.add(t.messageOf(at.segment, r), r, evidenceOf(r))
		}
	}
	return x
}

func (t *Table) indexSends(at part) index {
	// In an old log, a client may send before it has its connection's number. Such sends wait here, by descriptor,
	// for the first event that has it. Those on a closed socket do not, since all of those have the descriptor -1.
	early := map[int32][]abi.Record{}
	x, c := index{}, at.records(t.window)
	for r := &c.Record; c.Next(); {
		if len(early) > 0 && (r.Conn != 0 || r.Op == kernel.SysClose) {
			for _, send := range early[r.FD] {
				send.Conn = r.Conn
				x.add(t.messageOf(at.segment, &send), &send, "")
			}
			delete(early, r.FD)
		}
		switch {
		case r.Kind != abi.Send:
		case r.Conn != 0:
			x.add(t.messageOf(at.segment, r), r, "")
		case r.Flags&abi.Reply == 0 && r.FD >= 0:
			early[r.FD] = append(early[r.FD], *r)
		}
	}
	return x
}
