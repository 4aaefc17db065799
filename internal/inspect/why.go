package inspect

import (
	"iter"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// DefaultUncertainty is how far apart two hosts' readings of the fleet's time are taken to be, at
// most. Agents keep them much closer, but too small a bound could deny a cause, while too large a
// one only says unknown more often. It is widened where the logs show clocks that disagree by more.
const DefaultUncertainty = 250 * time.Millisecond

// An Explanation says how one event stands to another, and shows why.
type Explanation struct {
	Relation causal.Relation `json:"relation"`
	// Chain leads from the earlier event to the later, both included, through the sending and
	// the delivery of each message on the way. It is empty unless one happened before the other.
	Chain []Event `json:"chain"`

	// If the relation is unknown, a cause may have left the record at one event and returned at
	// another. Either is nil where it cannot be named.
	Left     *Event `json:"left,omitempty"`
	Returned *Event `json:"returned,omitempty"`
}

// Why says how a stands to b.
func (in *Inspector) Why(a, b Event, uncertainty time.Duration) (*Explanation, error) {
	l := &logs{in: in, whole: in.From}
	if len(in.Absent) > 0 || in.Whole() != nil { // then no time is known completely
		l.whole = math.MaxInt64
	}
	history := causal.History{Logs: l, From: l.whole, Through: in.To, Uncertainty: uncertainty.Microseconds()}
	answer := history.Relate(a.Stamp(), b.Stamp())
	if answer.Relation == causal.Concurrent && uncertainty == DefaultUncertainty {
		var lasted int64 // if either is a call that was held
		for _, e := range []*Event{&a, &b} {
			t := e.Record.Time
			wider, err := in.uncertaintyIn(t, t)
			l.fail(err)
			history.Uncertainty = max(history.Uncertainty, wider)
			held, err := in.heldCallsOf(e.Segment.Process, t, t-1)
			if l.fail(err); len(held) > 0 {
				lasted = max(lasted, held[0].ended-held[0].began)
			}
		}
		history.Uncertainty += lasted
		if history.Uncertainty > uncertainty.Microseconds() {
			answer = history.Relate(a.Stamp(), b.Stamp())
		}
	}
	if err := l.failure(); err != nil {
		return nil, err
	}

	x := &Explanation{Relation: answer.Relation, Chain: []Event{}}
	var err error
	switch answer.Relation {
	case causal.Before:
		x.Chain, err = in.chain(a, b, answer.Chain)
	case causal.After:
		x.Chain, err = in.chain(b, a, answer.Chain)
	case causal.Unknown:
		x.Returned, err = in.at(answer.Detour.Returned.ID)
		if left := answer.Detour.Left; left != nil && err == nil {
			x.Left, err = in.at(left.ID)
		}
	case causal.Concurrent:
		if a.Process == b.Process { // two lives: whatever began the one may have seen the other end
			x.Relation = causal.Unknown
		}
	}
	return x, err
}

func (in *Inspector) holds(id causal.ID) bool {
	p := in.Process(format.ProcessID(id.Process))
	return p != nil && p.Segment(id.Seq) != nil
}

func (in *Inspector) at(id causal.ID) (*Event, error) {
	e, err := in.Event(in.Process(format.ProcessID(id.Process)).Event(id.Seq))
	return &e, err
}

// A chain of whole messages is sought among all processes for the first of these times after a
// cause, and among those of the proof for the second.
const widely, narrowly = 500 * time.Millisecond, 20 * time.Second

// chain returns the events by which a reaches b. The proof is in reads and writes, but one of
// those may be a ping, or hold ten RPCs; so a chain of whole messages is shown if one is near.
func (in *Inspector) chain(a, b Event, proof []causal.Step) ([]Event, error) {
	scan := &Scan{Window: in.Window, Processes: []*window.Process{a.Segment.Process}, Keep: func(_ *window.Segment, r *abi.Record) bool {
		return r.Kind == abi.Send || format.IsDelivery(r)
	}}
	for _, hop := range proof {
		if p := in.Process(format.ProcessID(hop.Process)); !slices.Contains(scan.Processes, p) {
			scan.Processes = append(scan.Processes, p)
		}
	}
	for _, within := range []time.Duration{narrowly, widely} {
		until := min(b.Record.Time, a.Record.Time+within.Microseconds())
		if hops, ok := causal.Chain(in.hearings(scan.Records(a.Record.Time, until)), a.Stamp().ID, b.Stamp().ID); ok {
			proof = hops
			break
		}
		scan.Processes = in.Processes
	}
	chain := []Event{a}
	for _, hop := range proof {
		for _, id := range []causal.ID{hop.From, hop.ID} {
			if id == a.Stamp().ID || id == b.Stamp().ID || !in.holds(id) {
				continue
			}
			e, err := in.at(id)
			if err != nil {
				return nil, err
			}
			chain = append(chain, *e)
		}
	}
	return append(chain, b), scan.Err
}

// hearings turns deliveries into steps that hear their sends.
func (in *Inspector) hearings(records iter.Seq2[*window.Segment, *abi.Record]) iter.Seq[causal.Step] {
	return func(yield func(causal.Step) bool) {
		inFlight := map[end]causal.ID{}
		for s, r := range records {
			write, known := in.writeOf(s, r)
			step := causal.Step{Stamp: stamp(s, r), Kind: causal.Hear, From: write}
			k := end{conn: in.connOf(s, r), stream: r.Stream, reply: r.Flags&abi.Reply != 0}
			switch r.Kind {
			case abi.Send:
				if r.Conn != 0 {
					inFlight[k] = step.ID
				}
				continue
			case abi.Deliver:
				step.From, known = inFlight[k]
				delete(inFlight, k)
			}
			if known && !yield(step) {
				return
			}
		}
	}
}
