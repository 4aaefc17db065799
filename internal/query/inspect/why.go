package inspect

import (
	"math"
	"slices"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window"
)

// An Explanation says how one event stands to another, and shows why.
type Explanation struct {
	Relation causal.Relation `json:"relation"`
	// Chain leads from the earlier event to the later, both included, through the sending and
	// the delivery of each message on the way. It is empty unless one happened before the other.
	Chain []Event `json:"chain"`

	// Others are the events of Chain that carry some other story than the one that was asked about.
	Others []format.EventID `json:"other_story,omitempty"`

	// If the relation is unknown, a cause may have left the record at one event and returned at a later
	// one. Both are nil if no such path is known, and Left alone if the window may lack it.
	Left     *Event `json:"left,omitempty"`
	Returned *Event `json:"returned,omitempty"`

	// Unread says why only some of the window's processes were read, if the relation is unknown. Messages through the others may join the two.
	Unread string `json:"unread,omitempty"`

	// Intervals are those of the two events.
	Intervals [2]Interval `json:"intervals"`

	detour *causal.Detour
}

// Why says how a stands to b. If it is given the events of a story, its chain keeps to those where it can.
func (in *Inspector) Why(a, b Event, story ...Message) (*Explanation, error) {
	return in.why(a, b, in.uncertaintyIn, story)
}

func (in *Inspector) why(a, b Event, uncertaintyIn func(from, through int64) int64, story []Message) (*Explanation, error) {
	l := &logs{in: in, whole: in.From}
	if in.Partial() || in.Whole() != nil { // then no time is known completely
		l.whole = math.MaxInt64
	}
	first, last := min(a.Record.Time, b.Record.Time), max(a.Record.Time, b.Record.Time)
	history := causal.History{Logs: l, From: l.whole, Through: in.To, Uncertainty: uncertaintyIn(first, last)}
	answer := history.Relate(a.Stamp(), b.Stamp())
	if answer.Relation == causal.Concurrent {
		var lasted int64 // if either is a call that was held
		for _, e := range []*Event{&a, &b} {
			held, err := in.heldCallsOf(e.Segment.Process, e.Record.Time, e.Record.Time-1)
			if l.fail(err); len(held) > 0 {
				lasted = max(lasted, held[0].ended-held[0].began)
			}
		}
		if lasted > 0 {
			history.Uncertainty = uncertaintyIn(first-lasted, last) + lasted
			answer = history.Relate(a.Stamp(), b.Stamp())
		}
	}
	if err := l.failure(); err != nil {
		return nil, err
	}

	x := &Explanation{Relation: answer.Relation, Chain: []Event{}, Intervals: [2]Interval{in.intervalOf(&a), in.intervalOf(&b)}, detour: answer.Detour}
	var err error
	switch answer.Relation {
	case causal.Before:
		err = in.chain(x, a, b, answer.Chain, newPlot(story))
	case causal.After:
		err = in.chain(x, b, a, answer.Chain, newPlot(story))
	case causal.Unknown:
		err = in.showDetour(x, first)
	case causal.Concurrent:
		// Of two lives, whatever began the one may have seen the other end. And a process at
		// the messages level may have passed a cause on by shared memory, which its log does not show.
		// One in a hole of the run-up may have read a write that is stamped in the window.
		isNear := func(h window.Hole) bool { return h.To.UnixMicro() >= first-history.Uncertainty }
		if a.Process == b.Process || len(in.Gaps(first-history.Uncertainty, last+history.Uncertainty)) > 0 || slices.ContainsFunc(in.Holes, isNear) {
			x.Relation = causal.Unknown
		}
	}
	return x, err
}

// showDetour names the ends of x's detour, if all that is known of the clocks puts them in a possible order.
// since is the stamp of the earlier of the two events.
func (in *Inspector) showDetour(x *Explanation, since int64) error {
	d := x.detour
	if d.Returned.Time < since || d.Left != nil && d.Left.Time >= d.Returned.Time {
		return nil
	}
	returned, err := in.at(d.Returned.ID)
	if err != nil || d.Left == nil {
		x.Returned = returned
		return err
	}
	left, err := in.at(d.Left.ID)
	if err != nil {
		return err
	}
	if !in.shareAClock(left, returned) || left.Record.Mono <= returned.Record.Mono {
		x.Left, x.Returned = left, returned
	}
	return nil
}

func (in *Inspector) holds(id causal.ID) bool {
	p := in.Process(format.ProcessID(id.Process))
	return p != nil && p.Segment(id.Seq) != nil
}

func (in *Inspector) at(id causal.ID) (*Event, error) {
	e, err := in.Event(in.Process(format.ProcessID(id.Process)).Event(id.Seq))
	return &e, err
}
