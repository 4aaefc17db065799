package inspect

import (
	"cmp"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// Damage only leaves a peer unnamed here. Whoever reads those records reports it.

// peer names the other end of a socket. One that the window does not hold goes by its id.
func (in *Inspector) peer(s *window.Segment, r *abi.Record) string {
	if r.Flags&abi.Tagged == 0 && r.Peer == 0 && in.pairOf(s, r).Peer == 0 {
		return Outside
	}
	id := in.otherEnd(s, r)
	if p := in.Process(id); p != nil {
		return p.Name
	} else if id == 0 {
		return "unknown"
	}
	return id.String()
}

// peers returns the processes that may be at the other end of a record's socket.
func (in *Inspector) peers(s *window.Segment, r *abi.Record) []format.ProcessID {
	if id := in.otherEnd(s, r); id != 0 {
		return []format.ProcessID{id}
	} else if r.Flags&abi.Tagged == 0 || r.Conn != 0 {
		return nil
	}
	return in.readers(s.Process.ID, r.Time) // a datagram may have gone to any
}

// otherEnd returns a record's Peer, or finds out what that would be. A client may write before it
// has heard who answered.
func (in *Inspector) otherEnd(s *window.Segment, r *abi.Record) format.ProcessID {
	if r.Peer != 0 {
		return format.ProcessID(r.Peer)
	}
	if id := in.pairOf(s, r).Peer; id != 0 || r.Conn == 0 || r.Flags&abi.Tagged == 0 {
		return id
	}
	key := [2]uint64{uint64(s.Process.ID), r.Conn}
	id, known := in.ends.Load(key)
	if !known {
		id = in.findEnd(stamp(s, r), r.Conn)
		in.ends.Store(key, id)
	}
	return id.(format.ProcessID)
}

// findEnd looks for a connection in the first few parts of its client's own log after an event,
// and then in those where any other process heard from it.
func (in *Inspector) findEnd(at causal.Stamp, conn uint64) format.ProcessID {
	l := &logs{in: in}
	names := func(process uint64, likely func(place) bool) format.ProcessID {
		tries := 3
		for part := range l.parts(causal.Span{Process: process, Last: ^uint64(0), Since: at.Time, Through: at.Time + reach.Microseconds()}, false) {
			if !likely(part) {
				continue
			}
			for c := part.records(in.Window); c.Next(); {
				if c.Record.Conn == conn && c.Record.Peer != 0 {
					return format.ProcessID(c.Record.Peer)
				}
			}
			if tries--; tries == 0 {
				break
			}
		}
		return 0
	}
	if id := names(at.Process, func(p place) bool { return len(p.Heard) > 0 }); id != 0 {
		return id
	}
	readers := in.readers(format.ProcessID(at.Process), at.Time)
	parallel.For(len(readers), func(i int) {
		if uint64(names(uint64(readers[i]), func(p place) bool { return p.hears(at.ID) })) != at.Process {
			readers[i] = 0
		}
	})
	return cmp.Or(readers...)
}

// An audience says who heard from whom in one epoch.
type audience struct {
	from, to int64
	readers  func() map[format.ProcessID][]format.ProcessID // by sender
}

func (in *Inspector) listAudiences() (all []audience) {
	for _, e := range in.Epochs() {
		a := audience{readers: sync.OnceValue(func() map[format.ProcessID][]format.ProcessID {
			senders := make([]map[format.ProcessID]bool, len(e.Segments))
			parallel.For(len(e.Segments), func(i int) {
				c, _ := in.Contents(e.Segments[i])
				senders[i] = map[format.ProcessID]bool{}
				for _, part := range c.Logs {
					for _, h := range part.Heard {
						senders[i][h.Sender] = true
					}
				}
			})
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

// readers returns the processes that may have heard from a sender soon after some time.
func (in *Inspector) readers(sender format.ProcessID, t int64) (readers []format.ProcessID) {
	for _, a := range in.audiences() {
		if a.to >= t && a.from <= t+reach.Microseconds() {
			readers = append(readers, a.readers()[sender]...)
		}
	}
	slices.Sort(readers)
	return slices.Compact(readers)
}
