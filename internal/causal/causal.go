// Package causal decides how two events are related. It is pure.
//
// A tag tells a reader only which write it is reading, and the hybrid logical time of that
// write. That is enough to recover happened-before exactly, afterwards: take the reads in the
// stored order, and note for each process the first event that a cause has reached. Time never
// falls along a chain of causes, so only the stretch between the two events is looked at.
package causal

import (
	"cmp"
	"iter"
	"slices"
)

// An ID names an event.
type ID struct{ Process, Seq uint64 }

// A Stamp is an event and its hybrid logical time, in µs.
type Stamp struct {
	ID
	Time int64
}

// Compare is the stored order: by time, then process, then number. It respects happened-before,
// since time never falls within a process, and a read is stamped later than its write.
func Compare(a, b Stamp) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Process, b.Process), cmp.Compare(a.Seq, b.Seq))
}

// A Step is an event at which a cause can enter or leave a process.
type Step struct {
	Stamp
	Kind StepKind
	From ID // for Hear: the event that is heard
}

// A StepKind says which way a cause passes, and whether it can be followed.
type StepKind uint8

// The kinds of step.
const (
	Hear   StepKind = iota + 1 // takes in what another recorded event gave out
	Leave                      // tells the outside something: an unrecorded peer, or a file
	Return                     // learns something from the outside
)

// A History is what is known of a run.
type History struct {
	// Steps yields those stamped from one time through another, in the stored order.
	Steps func(from, through int64) iter.Seq[Step]
	// Every step stamped From through Through is known. Beyond these, some may be missing;
	// whatever follows on missing steps must then be given as a Return too.
	From, Through int64
	// Uncertainty is how much earlier than its cause an event may be stamped, if no tag joins them.
	Uncertainty int64
}

// A Relation says how a first event stands to a second.
type Relation string

// The relations.
const (
	Same       Relation = "same"
	Before     Relation = "before"
	After      Relation = "after"
	Concurrent Relation = "concurrent"
	Unknown    Relation = "unknown"
)

// An Answer is a relation and its evidence.
type Answer struct {
	Relation Relation
	// Chain, for Before and After, is the Hear steps that lead from the earlier event to the
	// later. It is empty if both are in one process.
	Chain []Step
	// Detour, for Unknown, is one way that a cause may have taken.
	Detour *Detour
}

// A Detour is a possible path through the outside.
type Detour struct {
	// Left is in the future of one event. It is nil if the history lacks part of that future.
	Left *Step
	// Returned is in the past of the other.
	Returned Step
}

// Relate says how a stands to b.
func (h History) Relate(a, b Stamp) Answer {
	if a.ID == b.ID {
		return Answer{Relation: Same}
	}
	relation := Before
	if Compare(a, b) > 0 {
		a, b, relation = b, a, After
	}
	if chain, ok := Chain(h.Steps(a.Time, b.Time), a.ID, b.ID); ok {
		return Answer{Relation: relation, Chain: chain}
	}
	// With no tag to order them, even the event that is stamped later may be the cause.
	for _, pair := range [][2]Stamp{{a, b}, {b, a}} {
		if d := h.detour(pair[0], pair[1]); d != nil {
			return Answer{Relation: Unknown, Detour: d}
		}
	}
	return Answer{Relation: Concurrent}
}

// Chain returns the Hear steps by which a first reaches b's process, if that is in time for b.
// It stops reading steps as soon as it knows.
func Chain(steps iter.Seq[Step], a, b ID) (chain []Step, ok bool) {
	if a.Process == b.Process {
		return nil, a.Seq <= b.Seq
	}
	f := futureOf(a)
	for s := range steps {
		if !f.extend(s) || s.Process != b.Process {
			continue
		}
		if s.Seq > b.Seq {
			break
		}
		for ; s.Process != a.Process; s = f[s.From.Process] {
			chain = append(chain, s)
		}
		slices.Reverse(chain)
		return chain, true
	}
	return nil, false
}

// A future holds, for each process that an event has reached, the step at which it did.
type future map[uint64]Step

func futureOf(a ID) future { return future{a.Process: {Stamp: Stamp{ID: a}}} }

func (f future) holds(e ID) bool {
	first, ok := f[e.Process]
	return ok && first.Seq <= e.Seq
}

// extend reports whether s carries the future into a new process.
func (f future) extend(s Step) bool {
	if _, reached := f[s.Process]; reached || s.Kind != Hear || !f.holds(s.From) {
		return false
	}
	f[s.Process] = s
	return true
}

// detour finds a way from a to b through the outside. The outside is taken to be one peer that
// remembers everything, so it is enough to compare the first way out with the last way back in.
func (h History) detour(a, b Stamp) *Detour {
	left, at := h.firstLeave(a, b.Time+h.Uncertainty)
	if returned, ok := h.lastReturn(b, at-h.Uncertainty); ok {
		return &Detour{Left: left, Returned: returned}
	}
	return nil
}

// firstLeave returns the first Leave in a's future, and a time before which there is none.
func (h History) firstLeave(a Stamp, limit int64) (*Step, int64) {
	if a.Time < h.From {
		return nil, a.Time
	}
	limit = min(limit, h.Through)
	f := futureOf(a.ID)
	for s := range h.Steps(a.Time, limit) {
		if f.extend(s); s.Kind == Leave && f.holds(s.ID) {
			return &s, s.Time
		}
	}
	return nil, limit + 1
}

// lastReturn returns the last Return in b's past, if it is stamped at or after since.
func (h History) lastReturn(b Stamp, since int64) (Step, bool) {
	past := map[uint64]uint64{b.Process: b.Seq} // each process's last event that reaches b
	for _, s := range slices.Backward(slices.Collect(h.Steps(since, b.Time))) {
		if last, ok := past[s.Process]; !ok || s.Seq > last {
			continue
		}
		switch s.Kind {
		case Return:
			return s, true
		case Hear:
			past[s.From.Process] = max(past[s.From.Process], s.From.Seq)
		}
	}
	return Step{}, false
}
