// Package links is the one table of links between a window's sends and their deliveries. Every command asks it.
//
// A read names its write by a tag, or by a link that package pairing stored in the window's tables. A delivery whose
// message had a tag in its header has a stored link too. Any other RPC message is named alike at both ends of its
// connection, by its stream and its place there, and is looked up in an index of the other end's log.
//
// Damage to a window only leaves a message unlinked here. Whoever reads those records reports it.
package links

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// Reach is the longest time between the two ends of a message that are linked by their connection, in µs.
const Reach = window.LongestFlight

// Evidence is why two events are taken for the two ends of one message.
type Evidence string

// The kinds of evidence.
const (
	ByTag        Evidence = "tag"        // a tag travelled beside the bytes
	ByConnection Evidence = "connection" // the two ends of the connection, or the datagram, were paired afterwards
	ByHeader     Evidence = "header"     // the message had a tag in its header, and may have passed through a proxy
)

// A Link names the event at the other end of a message.
type Link struct {
	Process  format.ProcessID
	Seq      uint64
	Evidence Evidence
}

// A Table has the links of one window. It is safe for concurrent use, and the memory that it keeps is bounded.
type Table struct {
	window         *window.Window
	pairsAll       bool // as the window says
	hasPeerDoubts  bool
	tables         cache[*window.Segment, *segmentTable]
	sockets        cache[*window.Segment, *sockets]
	indexes        cache[indexID, index]
	readersByEpoch func() []epochReaders
	unseenClients  func() []period
	ends           sync.Map // for a process and a connection, the other end that had to be looked for
}

// New returns a window's Table. It reads nothing until it is asked.
func New(w *window.Window) *Table {
	t := &Table{window: w, pairsAll: w.PairsAll(), hasPeerDoubts: hasPeerDoubts(w)}
	t.readersByEpoch, t.unseenClients = sync.OnceValue(t.listEpochReaders), sync.OnceValue(t.listUnseenClients)
	return t
}

// Sender returns the write that a read's last byte came from, or the send of a delivery.
// The window may lack a write that a tag names.
func (t *Table) Sender(s *window.Segment, r *abi.Record) (Link, bool) {
	if l, ok := t.Cause(s, r); ok || r.Kind != abi.Deliver {
		return l, ok
	}
	q, isSought := t.seekAt(t.socketPeer(s, r), s, r)
	sender := t.window.Process(q.Sender)
	if !isSought || sender == nil {
		return Link{}, false
	}
	var send occurrence
	l, linked := q.Resolve(func(name Name, from, to int64) (_ Send, found bool) {
		send, found = t.find(sender, outgoing, name, from, to)
		return Send{name, send.seq, send.time}, found
	})
	if !linked || t.mayCrossChannels(t.messageOf(s, r), sender, send.time, s.Process, r.Time) {
		return Link{}, false
	}
	return l, true
}

// Cause is Sender for the links from which happened-before follows: those of reads, and of messages that had a tag
// in their header. It decodes no log.
func (t *Table) Cause(s *window.Segment, r *abi.Record) (Link, bool) {
	isTaggedRead, evidence := r.Kind == abi.Read && r.Flags&abi.Tagged != 0, ByConnection
	switch {
	case isTaggedRead && r.Flags&abi.Kept == 0:
		return Link{format.ProcessID(r.Peer), r.Sent, ByTag}, true
	case r.Kind == abi.Deliver && r.Flags&abi.Headed != 0:
		evidence = ByHeader
	case r.Kind != abi.Read && !format.IsBlockingRead(r):
		return Link{}, false
	}
	if t.window.Corrected() {
		stored := t.tableOf(s).links
		i := sort.Search(len(stored), func(i int) bool { return stored[i].Seq >= r.Seq })
		if i < len(stored) && stored[i].Seq == r.Seq {
			return Link{format.ProcessID(stored[i].Peer), stored[i].Sent, evidence}, true
		}
	}
	if isTaggedRead {
		return Link{format.ProcessID(r.Peer), r.Sent, ByTag}, true
	}
	return Link{}, false
}

// Deliveries returns the first read that names a write, or the deliveries of a send, earliest first.
// A send has several if a proxy retried it, or answered from its cache.
func (t *Table) Deliveries(s *window.Segment, r *abi.Record) []Link {
	if r.Kind != abi.Write && r.Kind != abi.Send {
		return nil
	}
	if all := t.deliveriesByHeader(s, r); len(all) > 0 {
		return all
	}
	m := t.messageOf(s, r)
	for _, id := range t.possiblePeers(s, r) {
		p := t.window.Process(id)
		if p == nil {
			continue
		}
		at, found := t.find(p, incoming, m.name(), r.Time, r.Time+Reach)
		if !found {
			at, found = t.findCrossed(p, incoming, m, r, r.Time+Reach)
		}
		if found && at.time > r.Time && !t.mayCrossChannels(m, s.Process, r.Time, p, at.time) {
			return []Link{{id, at.seq, at.evidence}}
		}
	}
	return nil
}

// deliveriesByHeader looks a send up in the stored links of the processes that heard from its sender.
func (t *Table) deliveriesByHeader(s *window.Segment, r *abi.Record) (all []Link) {
	if r.Kind != abi.Send || r.Flags&abi.Headed == 0 {
		return nil
	}
	send := eventID{uint64(s.Process.ID), r.Seq}
	for _, id := range t.readers(s.Process.ID, r.Time) {
		for _, segment := range t.window.Process(id).Segments {
			if segment.To < r.Time || segment.From > r.Time+Reach {
				continue
			}
			for _, seq := range t.tableOf(segment).effectsOf(send) {
				all = append(all, Link{id, seq, ByHeader})
			}
		}
	}
	if len(all) > 1 {
		times := make(map[Link]int64, len(all))
		for _, l := range all {
			times[l] = t.timeOf(l)
		}
		slices.SortStableFunc(all, func(a, b Link) int { return cmp.Compare(times[a], times[b]) })
	}
	return all
}

func (t *Table) timeOf(l Link) int64 {
	c := t.window.RecordsFrom(t.window.Process(l.Process).Segment(l.Seq), l.Seq)
	c.Next()
	return c.Record.Time
}

func evidenceOf(r *abi.Record) Evidence {
	if namesSocketPeer(r) {
		return ByTag
	}
	return ByConnection
}
