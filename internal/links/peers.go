package links

import (
	"cmp"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// Peer returns the recorded process at the other end of a message or a socket, which the window may lack. If that is
// not known it returns 0, and recorded says whether there is evidence of one all the same.
func (t *Table) Peer(s *window.Segment, r *abi.Record) (id format.ProcessID, recorded bool) {
	if r.Peer != 0 {
		return format.ProcessID(r.Peer), true
	}
	if all := t.deliveriesByHeader(s, r); len(all) > 0 {
		return all[0].Process, true
	}
	id = t.socketPeer(s, r)
	if id == 0 && r.Kind == abi.Deliver { // the read names its writer even if the tag was lost
		id = t.socketOf(s, r).writerAt(r.Seq)
	}
	if id == 0 && t.isDoubted(s, r) {
		return cmp.Or(t.Deliveries(s, r)...).Process, true
	}
	return id, id != 0 || r.Flags&(abi.Tagged|abi.Unlinked) != 0 || t.Pair(s, r).Conn != 0 || t.mayBeLacking(s, r)
}

func (t *Table) isDoubted(s *window.Segment, r *abi.Record) bool {
	if !t.window.Corrected() {
		return false
	}
	_, doubted := slices.BinarySearch(t.tableOf(s).doubted, r.Seq)
	return doubted
}

// Pair returns the other end of an event's connection or datagram, if that was found without a tag.
func (t *Table) Pair(s *window.Segment, r *abi.Record) window.Pair {
	switch {
	case r.Conn == 0:
		write, _ := t.Cause(s, r)
		return window.Pair{Peer: write.Process}
	case !t.window.Corrected():
		return window.Pair{}
	}
	return t.tableOf(s).pairs[r.Conn]
}

// Conn returns the number that both ends of an event's connection go by.
func (t *Table) Conn(s *window.Segment, r *abi.Record) uint64 {
	return cmp.Or(t.Pair(s, r).ClientConn, r.Conn)
}

// possiblePeers returns the processes that may be at the other end of a record's socket.
func (t *Table) possiblePeers(s *window.Segment, r *abi.Record) []format.ProcessID {
	if id := t.socketPeer(s, r); id != 0 {
		return []format.ProcessID{id}
	}
	if r.Conn != 0 || r.Kind != abi.Write {
		return nil
	}
	return t.readers(s.Process.ID, r.Time) // a datagram may have gone to any
}

// namesSocketPeer reports whether a record's Peer is the other end of its socket, and not of a message that may have passed a proxy.
func namesSocketPeer(r *abi.Record) bool {
	return r.Peer != 0 && r.Flags&(abi.Headed|abi.Tagged) != abi.Headed
}

// namedSocketPeer is socketPeer, as far as the record and its segment's table name that.
func (t *Table) namedSocketPeer(s *window.Segment, r *abi.Record) format.ProcessID {
	if namesSocketPeer(r) {
		return format.ProcessID(r.Peer)
	}
	return t.Pair(s, r).Peer
}

// socketPeer returns the recorded process at the other end of a record's socket, or 0. A client may write before it
// has heard who answered.
func (t *Table) socketPeer(s *window.Segment, r *abi.Record) format.ProcessID {
	if id := t.namedSocketPeer(s, r); id != 0 || r.Conn == 0 || r.Flags&abi.Tagged == 0 {
		return id
	}
	key := [2]uint64{uint64(s.Process.ID), r.Conn}
	id, known := t.ends.Load(key)
	if !known {
		id = t.findEnd(s.Process, r)
		t.ends.Store(key, id)
	}
	return id.(format.ProcessID)
}

// findEnd looks for an event's connection in the first few parts of its client's own log after that event,
// and then in those where any other process heard from it.
func (t *Table) findEnd(client *window.Process, r *abi.Record) format.ProcessID {
	names := func(p *window.Process, likely func(window.Heard) bool) format.ProcessID {
		tries := 3
		for at := range t.parts(p, r.Time, r.Time+Reach) {
			if !slices.ContainsFunc(at.table.Logs[at.number].Heard, likely) {
				continue
			}
			for c := at.records(t.window); c.Next(); {
				if c.Record.Conn == r.Conn && namesSocketPeer(&c.Record) {
					return format.ProcessID(c.Record.Peer)
				}
			}
			tries--
			if tries == 0 {
				break
			}
		}
		return 0
	}
	if id := names(client, func(window.Heard) bool { return true }); id != 0 {
		return id
	}
	readers := t.readers(client.ID, r.Time)
	parallel.For(len(readers), func(i int) {
		later := func(h window.Heard) bool { return h.Sender == client.ID && h.Highest >= r.Seq }
		if names(t.window.Process(readers[i]), later) != client.ID {
			readers[i] = 0
		}
	})
	return cmp.Or(readers...)
}

// An epochReaders lists the processes that received from each sender in one epoch.
type epochReaders struct {
	from, to int64
	readers  func() map[format.ProcessID][]format.ProcessID // by sender
}

func (t *Table) listEpochReaders() (all []epochReaders) {
	for _, e := range t.window.Epochs() {
		a := epochReaders{readers: sync.OnceValue(func() map[format.ProcessID][]format.ProcessID {
			senders := make([]map[format.ProcessID]bool, len(e.Segments))
			parallel.For(len(e.Segments), func(i int) { senders[i] = t.sendersTo(e.Segments[i]) })
			readers := map[format.ProcessID][]format.ProcessID{}
			for i, s := range e.Segments {
				for sender := range senders[i] {
					readers[sender] = append(readers[sender], s.Process.ID)
				}
			}
			return readers
		})}
		a.from, a.to = e.Times()
		all = append(all, a)
	}
	return all
}

func (t *Table) sendersTo(s *window.Segment) map[format.ProcessID]bool {
	c, _ := t.window.Contents(s)
	senders := map[format.ProcessID]bool{}
	for _, part := range c.Logs {
		for _, h := range part.Heard {
			senders[h.Sender] = true
		}
		for l := range part.Links() {
			senders[format.ProcessID(l.Peer)] = true
		}
	}
	return senders
}

// readers returns the processes that may have heard from a sender soon after some time.
func (t *Table) readers(sender format.ProcessID, after int64) (readers []format.ProcessID) {
	for _, a := range t.readersByEpoch() {
		if a.to >= after && a.from <= after+Reach {
			readers = append(readers, a.readers()[sender]...)
		}
	}
	slices.Sort(readers)
	return slices.Compact(readers)
}
