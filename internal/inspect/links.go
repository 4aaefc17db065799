package inspect

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// Links lead from a message to the events that belong with it. Each is nil if there is none in
// the window: the peer may be outside, or the message may never have arrived or been answered.
type Links struct {
	SentAt      *format.EventID `json:"sent_at,omitempty"`      // of a delivery
	DeliveredAt *format.EventID `json:"delivered_at,omitempty"` // of a send
	RepliedAt   *format.EventID `json:"replied_at,omitempty"`   // of a request: the first reply, in the same process
	RequestedAt *format.EventID `json:"requested_at,omitempty"` // of a reply: the first request, in the same process
	BegunAt     *format.EventID `json:"begun_at,omitempty"`     // of a later part of a body: its message, in the same process
	EndedAt     *format.EventID `json:"ended_at,omitempty"`     // of a message whose body took some time: the last event before its end
}

// reach is how far from a message its links are sought.
const reach = 2 * time.Minute

// nearby is how far they are sought at first. Nearly all are found there.
const nearby = 2 * time.Second

// An end names one end of a message. An RPC's is named by its connection and place in a stream.
// Plain bytes go by the process and number of their write.
type end struct {
	conn, stream uint64
	reply        bool
	kind         abi.Kind
}

func (in *Inspector) endOf(s *window.Segment, r *abi.Record) end {
	switch {
	case r.Kind == abi.Write:
		return end{conn: uint64(s.Process.ID), stream: r.Seq, kind: abi.Write}
	case r.Kind == abi.Read:
		write, _ := in.writeOf(s, r)
		return end{conn: write.Process, stream: write.Seq, kind: abi.Read}
	case r.Conn == 0: // it has no number that a peer shares
		return end{uint64(s.Process.ID) + uint64(r.FD), r.Stream, r.Flags&abi.Reply != 0, r.Kind}
	}
	return end{in.connOf(s, r), r.Stream, r.Flags&abi.Reply != 0, r.Kind}
}

var opposite = map[abi.Kind]abi.Kind{abi.Send: abi.Deliver, abi.Deliver: abi.Send, abi.Write: abi.Read, abi.Read: abi.Write}

func methodOf(r *abi.Record) string {
	if r.Kind == abi.Send || r.Kind == abi.Deliver {
		return string(r.Data)
	}
	return ""
}

// Link returns the links of each event, from the logs of their processes and peers.
func (in *Inspector) Link(events []Event) ([]Links, error) {
	links := make([]Links, len(events))
	if err := in.link(events, links, nearby); err != nil {
		return nil, err
	}
	return links, in.link(events, links, reach)
}

// link seeks the links that are still nil, so far from their events.
func (in *Inspector) link(events []Event, links []Links, within time.Duration) error {
	type seeker struct {
		link   **format.EventID
		from   causal.Stamp
		ahead  bool   // it wants the nearest match after from, rather than before
		method string // that of the event itself, which every link must share
		asked  end    // for a reply from or to the outside: the first request of its call
	}
	// A call with the outside is named by its descriptor. If it is never answered, the next
	// connection's first call may have the same name, and that one's reply is not its own.
	lastAsked := map[end]causal.Stamp{}
	seekers := map[end][]seeker{}
	involved := map[format.ProcessID]*window.Process{}
	var times []int64
	for i := range events {
		e, l, r := &events[i], &links[i], &events[i].Record
		if opposite[r.Kind] == 0 {
			continue
		}
		var asked end
		seek := func(at end, link **format.EventID, ahead bool, among ...format.ProcessID) {
			for _, id := range among {
				if p := in.Process(id); p != nil && *link == nil {
					involved[id], times = p, append(times, r.Time)
					seekers[at] = append(seekers[at], seeker{link, e.Stamp(), ahead, methodOf(r), asked})
				}
			}
		}
		own := e.Segment.Process.ID
		other := in.endOf(e.Segment, r)
		other.kind = opposite[r.Kind]
		if r.Kind == abi.Send || r.Kind == abi.Write {
			seek(other, &l.DeliveredAt, true, in.peers(e.Segment, r)...)
		} else {
			seek(other, &l.SentAt, false, in.peers(e.Segment, r)...)
		}
		if (r.Kind == abi.Send || r.Kind == abi.Deliver) && (r.Conn != 0 || r.FD >= 0) { // a closed socket has no name
			if other.reply, other.stream = !other.reply, other.stream>>32<<32; other.reply {
				if r.Conn == 0 {
					asked = end{other.conn, other.stream, false, r.Kind}
					lastAsked[asked] = causal.Stamp{}
				}
				seek(other, &l.RepliedAt, true, own)
				other.stream |= math.MaxUint32 // the place of a gRPC status, which may be the only reply
				seek(other, &l.RepliedAt, true, own)
			} else {
				seek(other, &l.RequestedAt, false, own)
			}
		}
	}

	scan := Scan{Window: in.Window, Processes: slices.Collect(maps.Values(involved)), Keep: func(s *window.Segment, r *abi.Record) bool {
		if opposite[r.Kind] == 0 {
			return false
		}
		_, asks := lastAsked[in.endOf(s, r)]
		return asks || seekers[in.endOf(s, r)] != nil
	}}
	slices.Sort(times)
	for step := within.Microseconds(); len(times) > 0; {
		// Events that are close together share one pass.
		n := 1
		for n < len(times) && times[n]-times[n-1] <= 2*step {
			n++
		}
		for s, r := range scan.Records(times[0]-step, times[n-1]+step) {
			at := in.endOf(s, r)
			if _, asks := lastAsked[at]; asks {
				lastAsked[at] = stamp(s, r)
			}
			for _, k := range seekers[at] {
				if causal.Compare(lastAsked[k.asked], k.from) > 0 || k.method != methodOf(r) {
					continue
				}
				if ahead := causal.Compare(stamp(s, r), k.from) > 0; ahead == k.ahead && (!ahead || *k.link == nil) {
					*k.link = new(s.Process.Event(r.Seq))
				}
			}
		}
		times = times[n:]
	}
	return scan.Err
}

// Delivery returns the event at which a message arrived, given that or its send.
func (in *Inspector) Delivery(id format.EventID) (Event, error) {
	e, err := in.Event(id)
	switch {
	case err != nil || e.Kind == Deliver || e.Record.Kind == abi.Read:
		return e, err
	case e.Kind != Send && e.Record.Kind != abi.Write:
		return e, fmt.Errorf("%v is not a message but an event of kind %s: `reprise find` and `reprise events --kind deliver` list messages", id, e.Kind)
	}
	links, err := in.Link([]Event{e})
	if err != nil {
		return e, err
	}
	if links[0].DeliveredAt == nil {
		return e, fmt.Errorf("%v was sent to %s, and no recorded process took it within the window", id, e.Peer)
	}
	return in.Event(*links[0].DeliveredAt)
}
