package seal

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
)

// A Closure is a set of segments that need no others. For each, it has the last instant through which
// the segment can be replayed from these alone.
type Closure map[segmentID]int64

type segmentID struct {
	process    format.ProcessID
	checkpoint uint64
}

// Holds reports whether c holds the segment that begins at a process's Checkpoint or Fallback event.
func (c Closure) Holds(process format.ProcessID, checkpoint uint64) bool {
	_, held := c[segmentID{process, checkpoint}]
	return held
}

// Through returns the last instant of such a segment that c holds.
func (c Closure) Through(process format.ProcessID, checkpoint uint64) int64 {
	return c[segmentID{process, checkpoint}]
}

// Add extends c by the closure of another time.
func (c Closure) Add(other Closure) {
	for id, through := range other {
		c[id] = max(c[id], through)
	}
}

// recentEpochs is how many epochs before a window's own are held whole, if it needs any of them. Of an older
// one it holds only what it needs, or one process with no recent checkpoint would bring in the whole fleet's past.
const recentEpochs = 2

// epochAt returns the latest epoch in which any process had taken a checkpoint by a time.
func (v *Verdict) epochAt(t int64) (epoch int64) {
	for _, s := range v.segments {
		if s.from <= t {
			epoch = max(epoch, s.epoch)
		}
	}
	return epoch
}

// Closure returns the segments of a window from one time through another: all that the selected processes
// did then which is not in one of the Gaps, and what that needs.
func (v *Verdict) Closure(from, to int64) Closure {
	held := Closure{}
	oldest, recent := int64(never), v.epochAt(from)-recentEpochs
	var hold func(s *segment)
	hold = func(s *segment) {
		id := segmentID{s.log.ID, s.checkpoint}
		if _, known := held[id]; known {
			return
		}
		held[id] = min(to, s.invalidFrom[awaited].since-1)
		if s.epoch >= recent {
			oldest = min(oldest, s.epoch)
		}
		for _, n := range cmp.Or(s.origin, s).needs {
			if n.since <= held[id] {
				hold(n.of)
			}
		}
	}
	sound := func(s *segment) bool {
		return s.from <= to && s.invalidFrom[awaited].since > max(from, s.from) && v.selection.Has(s.log.Name)
	}

	for _, s := range v.segments {
		active := slices.ContainsFunc(s.runs, func(r run) bool { return r.From <= to && r.To >= from })
		if idle := s.runs[len(s.runs)-1].until >= from; sound(s) && (active || idle) {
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

// OriginSummaries returns the summaries from before the horizon that tell of the segments in a closure.
func (v *Verdict) OriginSummaries(c Closure) (all []*format.Summary) {
	held := func(r format.Report) bool {
		return slices.ContainsFunc(r.Runs, func(run format.Run) bool { return c.Holds(r.ID, max(run.Segment, 1)) }) ||
			slices.ContainsFunc(r.Images, func(image format.Image) bool { return c.Holds(r.ID, image.Seq) })
	}
	for _, origin := range inOrder(v.evidence.Origins) {
		if origin == nil {
			continue
		}
		for _, s := range origin.Summaries() {
			if s.Time < v.horizon && (slices.ContainsFunc(s.Reports, held) || len(s.Uploads)+len(s.Clocks.Exchanges) > 0) {
				all = append(all, s)
			}
		}
	}
	return all
}
