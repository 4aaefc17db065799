// Package causal decides how two events are related. It is pure.
//
// A tag tells a reader only which write it is reading, and the hybrid logical time of that
// write. That is enough to recover happened-before exactly, afterwards: follow reads back to their
// writes, and note for each process its last event that leads to the effect. Time never falls
// along a chain of causes, so only the stretch between the two events is looked at.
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
	Hear     StepKind = iota + 1 // takes in what another recorded event gave out
	Leave                        // tells the outside something: an unrecorded peer, or a file
	Return                       // learns something from the outside
	Unlinked                     // takes in what a recorded event may have given out, and does not know which
)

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
	// Left is in the future of one event. It is nil if the history lacks part of that future, or if
	// Returned is Unlinked.
	Left *Step
	// Returned is in the past of the other.
	Returned Step
}

// Chain returns Hear steps by which a reaches b. It has as few as it can of those that avoid reports, if that is
// not nil, and is otherwise the earliest to reach b's process. It stops reading steps as soon as it knows.
func Chain(steps iter.Seq[Step], a, b ID, avoid func(Step) bool) (chain []Step, ok bool) {
	if a.Process == b.Process {
		return nil, a.Seq <= b.Seq
	}
	// For each process, the steps by which a reached it with fewer avoided ones than before.
	type arrival struct {
		Step
		avoided int
		before  *arrival
	}
	arrivals := map[uint64][]*arrival{a.Process: {{Step: Step{Stamp: Stamp{ID: a}}}}}
	bestBy := func(e ID) *arrival {
		for _, by := range slices.Backward(arrivals[e.Process]) {
			if by.Seq <= e.Seq {
				return by
			}
		}
		return nil
	}
	for s := range steps {
		if s.Process == b.Process && s.Seq > b.Seq {
			break
		}
		before := bestBy(s.From)
		if s.Kind != Hear || before == nil {
			continue
		}
		avoided := before.avoided
		if avoid != nil && avoid(s) {
			avoided++
		}
		if best := bestBy(s.ID); best != nil && best.avoided <= avoided {
			continue
		}
		arrivals[s.Process] = append(arrivals[s.Process], &arrival{s, avoided, before})
		if s.Process == b.Process && avoided == 0 {
			break
		}
	}
	for by := bestBy(b); by != nil && by.before != nil; by = by.before {
		chain = append(chain, by.Step)
	}
	slices.Reverse(chain)
	return chain, len(chain) > 0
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
