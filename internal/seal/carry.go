package seal

import (
	"slices"

	"reprise.dev/reprise/internal/format"
)

// A verdict must read back to each process's checkpoint, which is up to an epoch of every host's summaries. One who judges
// the present over and over can instead pass each verdict's findings to the next, which then needs only Margin.

// A Carry is what a verdict has settled of each process's latest segment.
type Carry struct {
	// Through is the instant up to which that is. The next verdict's horizon must be Margin before it, or earlier.
	Through  int64
	segments map[format.ProcessID]carried
}

// A carried segment can be replayed up to an event, or is lost.
type carried struct {
	checkpoint, next uint64 // its events from the one and before the other were checked
	level            format.Level
	from             int64
	// until is when it, or one that it needs, may become too old. It is judged afresh from then on.
	until int64
	lost  *obstacle // if not nil, why it cannot be replayed
}

// Carry returns the findings up to an instant. It leaves out each segment of which more evidence may change them.
func (v *Verdict) Carry(through int64) *Carry {
	c := &Carry{Through: through, segments: map[format.ProcessID]carried{}}
	if earlier := v.evidence.Carry; earlier != nil {
		for _, l := range v.logs {
			if old, known := earlier.segments[l.ID]; known && v.isSoleLog(l) { // it may have been idle since
				c.segments[l.ID] = old
			}
		}
	}
	oldest := v.oldestNeeded()
	for _, s := range v.segments {
		checked := slices.IndexFunc(s.runs, func(r run) bool { return r.To > through })
		if checked < 0 {
			checked = len(s.runs)
		}
		if checked == 0 || !v.isSoleLog(s.log) {
			continue
		}
		entry := carried{s.checkpoint, s.runs[checked-1].Last + 1, s.level, s.from, oldest[s], nil}
		if s.invalidFrom[lost].since <= through {
			entry.lost = s.invalidFrom[lost].cause.detached()
		}
		if entry.lost != nil || min(s.invalidFrom[doubted].since, s.unchecked) > through {
			c.segments[s.log.ID] = entry
		} else {
			delete(c.segments, s.log.ID)
		}
	}
	return c
}

// isSoleLog reports whether no other host reports l's process.
func (v *Verdict) isSoleLog(l *log) bool { return len(v.logsOf[l.ID]) == 1 }

// oldestNeeded returns, for each segment, the first instant at which it or any that it needs may be too old.
func (v *Verdict) oldestNeeded() map[*segment]int64 {
	until := make(map[*segment]int64, len(v.segments))
	own := func(s *segment) int64 { return min(s.from+v.runUp, s.carriedUntil) }
	for _, oldest := range slices.SortedFunc(slices.Values(v.segments), func(a, b *segment) int { return int(own(a) - own(b)) }) {
		for queue := []*segment{oldest}; len(queue) > 0; queue = queue[1:] {
			if s := queue[0]; until[s] == 0 {
				until[s] = own(oldest)
				for _, n := range s.neededBy {
					queue = append(queue, n.by)
				}
			}
		}
	}
	return until
}

// detached returns a copy that does not keep its verdict in memory.
func (o obstacle) detached() *obstacle {
	o.of = nil
	return &o
}

// carriedOf returns what the last verdict settled of a process, if the evidence takes up where that left off, and
// nothing has been learned since that could spoil its past.
func (v *Verdict) carriedOf(l *log, disorder []obstacle) (c carried, ok bool) {
	if v.evidence.Carry == nil || !v.isSoleLog(l) {
		return c, false
	}
	c, ok = v.evidence.Carry.segments[l.ID]
	since := func(from, to int64) bool { return to >= c.until-v.runUp && from <= v.evidence.Carry.Through }
	ok = ok && l.parts[0].missing != nil && l.parts[0].missing.earlier && l.parts[0].last < c.next
	return c, ok && !slices.ContainsFunc(v.noted, func(d Stretch) bool { return since(d.From, d.To) }) &&
		!slices.ContainsFunc(disorder, func(o obstacle) bool { return since(o.from, o.to) })
}

// takeCarry gives each log what was settled of it.
func (v *Verdict) takeCarry(disorder []obstacle) {
	for _, l := range v.logs {
		if c, ok := v.carriedOf(l, disorder); ok {
			l.carried = &c
		}
	}
}

// isCarried reports whether the last verdict settled the segment's beginning.
func (s *segment) isCarried() bool {
	return s.log.carried != nil && s.log.carried.checkpoint == s.checkpoint
}

// isSettled reports whether it did so up to an event.
func (s *segment) isSettled(seq uint64) bool { return s.isCarried() && seq < s.log.carried.next }

// relyOn notes that a segment is, or from some time on needs, one that was carried.
func (v *Verdict) relyOn(s *segment, c *carried, since int64) {
	if c.lost != nil {
		s.invalidate(lost, since, *c.lost)
	}
	s.carriedUntil = min(s.carriedUntil, c.until)
	s.await(max(since, c.until), s.log.earlierLog())
}
