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
