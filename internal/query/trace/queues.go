package trace

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/query/protocols"
)

// A record passes through a queue that is not recorded, so only its contents can link its consumer to its producer. This file
// gathers the spans that put or take equal records, in order of time, and links a consumer only if it can have had just one
// producer. The others stay unlinked.

// equals are the spans that put or take records with the same contents.
type equals struct {
	turns []turn

	// These are nil until the turns have been paired.
	producer  map[*node]*node
	consumers map[*node][]*node
	unlinked  []*node // the consumers whose producer is not known, in order of time
}

// A turn is a span's putting or taking of one record.
type turn struct {
	*node
	puts bool
}

// equalsOf returns the spans that have a record, in all that has been replayed.
func (t *Tracer) equalsOf(r protocols.Record) *equals {
	if t.records == nil {
		t.indexRecords()
	}
	e := t.records[r]
	if e.producer == nil {
		t.pair(e, r.Kind)
	}
	return e
}

func (t *Tracer) indexRecords() {
	t.records = map[protocols.Record]*equals{}
	add := func(r protocols.Record, its turn) {
		if t.records[r] == nil {
			t.records[r] = new(equals)
		}
		t.records[r].turns = append(t.records[r].turns, its)
	}
	for _, p := range t.in.Processes {
		for _, s := range p.Segments {
			if t.logs[s] == nil || t.lifeAt(s).segments[0] != s {
				continue
			}
			for _, n := range t.lifeAt(s).nodes {
				if n.takes() {
					add(n.record(), turn{n, false})
				}
				for _, r := range n.puts() {
					add(r, turn{n, true})
				}
			}
		}
	}
}

// pair links each consumer that can have had only one producer.
func (t *Tracer) pair(e *equals, kind protocols.RecordKind) {
	e.producer, e.consumers = map[*node]*node{}, map[*node][]*node{}
	slices.SortStableFunc(e.turns, func(a, b turn) int { return cmp.Compare(a.first().Time, b.first().Time) })
	t.putFirst(e.turns)
	e.producer = producers(e.turns, kind)
	for _, n := range e.turns {
		if producer := e.producer[n.node]; producer != nil {
			e.consumers[producer] = append(e.consumers[producer], n.node)
		} else if !n.puts {
			e.unlinked = append(e.unlinked, n.node)
		}
	}
}

// putFirst moves a lone producer ahead of the consumers that only the clocks may have put before it.
func (t *Tracer) putFirst(turns []turn) {
	puts := func(n turn) bool { return n.puts }
	i := slices.IndexFunc(turns, puts)
	if slices.ContainsFunc(turns[i+1:], puts) {
		return
	}
	for ; i > 0 && t.mayHaveCaused(turns[i].node, turns[i-1].node); i-- {
		turns[i-1], turns[i] = turns[i], turns[i-1]
	}
}

// mayHaveCaused reports whether a producer can have come before a consumer that is stamped earlier.
func (t *Tracer) mayHaveCaused(producer, consumer *node) bool {
	const mostSkew = 5e6 // µs, where the clocks are not measured
	put, taken := t.in.Describe(producer.segment(), &producer.first().Record), t.in.Describe(consumer.segment(), &consumer.first().Record)
	lag, oneClock := t.in.Lag(&put, &taken)
	if put.Record.Time-taken.Record.Time > min(lag, mostSkew) {
		return false
	}
	// A write is stamped after its effect, but it cannot have begun before its request arrived.
	if oneClock && slices.ContainsFunc(producer.parents, func(request *node) bool { return request.first().Mono > taken.Record.Mono }) {
		return false
	}
	above := producer
	for range maxDepth {
		if above = t.parent(above); above == nil || above == consumer {
			break
		}
	}
	return above != consumer
}

// producers returns the producer of each consumer to which just one equal record was on its way.
func producers(turns []turn, kind protocols.RecordKind) map[*node]*node {
	// A reader takes each record once: it is a connection or, for a list, all of them together.
	type reader struct {
		life *life
		fd   int32
	}
	type account struct {
		seen, owed int   // of the records that had been put when it last took one: all, and those that it had yet to take
		last       *node // which took that
	}
	of, accounts := map[*node]*node{}, map[reader]account{}
	var latest *node
	put := 0
	for _, n := range turns {
		if n.puts {
			latest, put = n.node, put+1
			continue
		}
		var r reader
		if kind != protocols.Listed {
			r = reader{n.life, n.first().FD}
		}
		a := accounts[r]
		switch fresh := put - a.seen; {
		case fresh == 1 && a.owed == 0, kind == protocols.Streamed && put == 1:
			of[n.node] = latest
		case fresh+a.owed == 0 && kind == protocols.Listed: // the list had one from elsewhere, which may have been taken first
			delete(of, a.last)
		}
		accounts[r] = account{put, max(0, a.owed+put-a.seen-1), n.node}
	}
	return of
}

// producerOf returns the span that produced a consumer's record, or nil.
func (t *Tracer) producerOf(consumer *node) *node {
	t.wantClients(consumer)
	return t.equalsOf(consumer.record()).producer[consumer]
}

// consumersOf returns the spans that took the records which a span put in queues, and says what is not known of those.
func (b *builder) consumersOf(producer *node, s *Span) (all []*node) {
	var doubted []*node
	var untaken, mayHaveMore bool
	seen := map[protocols.Record]bool{}
	for _, r := range producer.puts() {
		if seen[r] || r.Kind == protocols.ForServer {
			continue
		}
		seen[r] = true
		e := b.equalsOf(r)
		consumers := e.consumers[producer]
		all, untaken = append(all, consumers...), untaken || len(consumers) == 0
		if r.Kind == protocols.Listed && len(consumers) > 0 {
			continue
		}
		mayHaveMore = true
		later := e.unlinked[sort.Search(len(e.unlinked), func(i int) bool { return e.unlinked[i].first().Time >= producer.first().Time }):]
		if doubted == nil {
			doubted = slices.Clip(later) // thousands of producers may share these
		} else {
			doubted = append(doubted, later...)
		}
	}
	if len(seen) == 0 {
		return nil
	}
	b.wantClients(producer)
	b.doubts(s.ID, "these took an equal record, which others produced too", doubted, mostRivals)
	if untaken && !producer.handles() { // a record that a consumer moves to another list is usually deleted there
		b.lacks(s.ID, fmt.Sprintf("no recorded process is seen to take the record of %s", s.ID))
	}
	if mayHaveMore {
		b.lacksTimes(s.ID, "may have taken the record of "+s.ID, b.unseenClients(producer))
	}
	return all
}
