package inspect

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/parallel"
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

	// LinkedBy is the evidence for SentAt or DeliveredAt.
	LinkedBy links.Evidence `json:"linked_by,omitempty"`
	// Via is the address that a caller dialled, if a proxy there passed the message on by another connection.
	Via string `json:"via,omitempty"`
	// Unlinked marks a message to or from a recorded process that has neither.
	Unlinked bool `json:"unlinked,omitempty"`
}

// A call's other messages are sought this near at first, where nearly all are found, and then as far as links.Reach.
const nearby = 2 * time.Second

// An end names an RPC message within one process, by its connection and its place in a stream.
type end struct {
	conn, stream uint64
	reply        bool
	kind         abi.Kind
}

func (in *Inspector) endOf(s *window.Segment, r *abi.Record) end {
	if r.Conn == 0 { // it has no number that a peer shares
		return end{uint64(s.Process.ID) + uint64(r.FD), r.Stream, r.Flags&abi.Reply != 0, r.Kind}
	}
	return end{in.links.Conn(s, r), r.Stream, r.Flags&abi.Reply != 0, r.Kind}
}

var opposite = map[abi.Kind]abi.Kind{abi.Send: abi.Deliver, abi.Deliver: abi.Send}

// Link returns the links of each event, from the logs of their processes and peers.
func (in *Inspector) Link(events []Event) ([]Links, error) {
	all := make([]Links, len(events))
	parallel.For(len(events), func(i int) { all[i] = in.otherEnd(&events[i]) })
	if err := in.linkCalls(events, all, nearby); err != nil {
		return nil, err
	}
	return all, in.linkCalls(events, all, links.Reach*time.Microsecond)
}

// otherEnd links a delivery to its send, and a send to its first delivery.
func (in *Inspector) otherEnd(e *Event) (l Links) {
	var other links.Link
	var at **format.EventID
	switch r := &e.Record; r.Kind {
	case abi.Deliver, abi.Read:
		other, _ = in.links.Sender(e.Segment, r)
		at = &l.SentAt
	case abi.Send, abi.Write:
		other = cmp.Or(in.links.Deliveries(e.Segment, r)...)
		at = &l.DeliveredAt
	default:
		return l
	}
	if in.holds(idOf(other)) {
		*at, l.LinkedBy = new(in.Process(other.Process).Event(other.Seq)), other.Evidence
	}
	if l.LinkedBy == links.ByHeader && in.links.Pair(e.Segment, &e.Record).Peer == 0 {
		if dialled := in.links.Remote(e.Segment, &e.Record); dialled.Port != 0 {
			l.Via = dialled.String()
		}
	}
	l.Unlinked = *at == nil && !e.Outside
	return l
}

// namePeerOfPart gives a later part of a body the peer of its message, whose header may name one beyond the socket's.
func (in *Inspector) namePeerOfPart(part *Message) {
	if !part.Outside && part.Peer != unknownPeer {
		return
	}
	if head, err := in.Event(*part.BegunAt); err == nil { // damage is for the replay to report
		part.Peer, part.Outside, part.PeerAddress = head.Peer, head.Outside, head.PeerAddress
	}
}

// linkCalls seeks the requests and replies that are still nil, so far from their events.
func (in *Inspector) linkCalls(events []Event, all []Links, within time.Duration) error {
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
		e, l, r := &events[i], &all[i], &events[i].Record
		if opposite[r.Kind] == 0 || r.Conn == 0 && r.FD < 0 { // a closed socket has no name
			continue
		}
		var asked end
		seek := func(at end, link **format.EventID, ahead bool) {
			if *link == nil {
				involved[e.Segment.Process.ID], times = e.Segment.Process, append(times, r.Time)
				seekers[at] = append(seekers[at], seeker{link, e.Stamp(), ahead, string(r.Data), asked})
			}
		}
		other := in.endOf(e.Segment, r)
		other.kind, other.reply, other.stream = opposite[r.Kind], !other.reply, other.stream>>32<<32
		if !other.reply {
			seek(other, &l.RequestedAt, false)
			continue
		}
		if r.Conn == 0 {
			asked = end{other.conn, other.stream, false, r.Kind}
			lastAsked[asked] = causal.Stamp{}
		}
		seek(other, &l.RepliedAt, true)
		other.stream |= math.MaxUint32 // the place of a gRPC status, which may be the only reply
		seek(other, &l.RepliedAt, true)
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
				if causal.Compare(lastAsked[k.asked], k.from) > 0 || k.method != string(r.Data) {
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
	at := in.otherEnd(&e).DeliveredAt
	if at == nil {
		return e, fmt.Errorf("%v was sent to %s, and no recorded process took it within the window", id, e.Peer)
	}
	return in.Event(*at)
}
