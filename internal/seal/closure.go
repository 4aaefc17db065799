package seal

import (
	"slices"

	"reprise.dev/reprise/internal/format"
)

// A Closure is a set of segments that need no others.
type Closure map[segmentID]bool

type segmentID struct {
	process    format.ProcessID
	checkpoint uint64
}

// Holds reports whether c holds the segment that begins at a process's Checkpoint event.
func (c Closure) Holds(process format.ProcessID, checkpoint uint64) bool {
	return c[segmentID{process, checkpoint}]
}

// Closure returns the segments of the window from one time through another, which must be
// Sealed or Partial. Each can be replayed up to its end or to the cut, from these alone.
func (v *Verdict) Closure(from, to int64) Closure {
	held := Closure{}
	oldest := int64(never)
	var hold func(s *segment)
	hold = func(s *segment) {
		id := segmentID{s.log.ID, s.checkpoint}
		if held[id] {
			return
		}
		held[id], oldest = true, min(oldest, s.epoch)
		for _, n := range s.needs {
			if n.since <= to {
				hold(n.of)
			}
		}
	}
	// What has no event in the window is held only if it comes at no risk.
	sound := func(s *segment) bool { return s.from <= to && s.spoiled[Open].since > from }

	for _, s := range v.segments {
		active := slices.ContainsFunc(s.runs, func(r run) bool { return r.From <= to && r.To >= from })
		if idle := s.runs[len(s.runs)-1].until >= from && sound(s); active || idle {
			hold(s)
		}
	}
	// The rest of the run-up's epochs hold the checkpoints that close its segments, so that a
	// replay can verify their state, and they leave no gap in any process's history.
	for first := int64(never); first != oldest; {
		first = oldest
		for _, s := range v.segments {
			if s.epoch >= first && sound(s) {
				hold(s)
			}
		}
	}
	return held
}
