package publisher

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/roster"
)

// A copy of a running machine has its incarnation, and its agent's memory. It says so once it finds that the other is ahead of
// it. Two that keep pace may both ship a summary first, as an agent of 0.7 always does. Both agents go on numbering their
// summaries from where the original was, each by its own clock. One run of one agent never gives a number
// twice, nor a higher number to an earlier promise, so either shows a copy. If one of the agents is
// restarted first, the copy shows as two runs at once, which the host folder's lock rules out on one machine.
type clones struct {
	runs  map[string][]agentRun // by roster.Key, the latest heard last
	since map[string]int64      // likewise: from when an incarnation is known to have had a copy
}

const (
	maxRuns = 8 // of one incarnation
	// longestOverlap is how far the promises of consecutive runs may overlap, in µs. It is well beyond
	// the lead at which a host stops shipping, should its clock be set back between the two.
	longestOverlap = 60_000_000
)

// An agentRun is the little that is kept of one run's summaries.
type agentRun struct {
	agent uint64
	first int64 // the Time of its first new promise, or 0
	// These are of the summary with the highest number.
	serial      uint64
	since, time int64
}

// noteClone compares a summary with the others of its incarnation.
func (p *publisher) noteClone(s *format.Summary) {
	c, key := &p.clones, roster.Key(s.Host, s.Incarnation)
	if c.runs == nil {
		c.runs, c.since = map[string][]agentRun{}, map[string]int64{}
	}
	found := func(from int64) { c.since[key] = min(cmp.Or(c.since[key], from), from) }
	if s.Copied != 0 {
		found(s.Copied)
	}
	if s.Agent == 0 {
		return
	}

	runs, run := c.runs[key], agentRun{agent: s.Agent}
	if i := slices.IndexFunc(runs, func(r agentRun) bool { return r.agent == s.Agent }); i >= 0 {
		run = runs[i]
		runs = slices.Delete(runs, i, i+1)
		if s.Time != run.time && cmp.Compare(s.Serial, run.serial) != cmp.Compare(s.Time, run.time) {
			found(min(run.since, s.Since) + 1)
		}
	}
	if s.Serial > run.serial {
		run.serial, run.since, run.time = s.Serial, s.Since, s.Time
	}
	if run.first == 0 && s.Since < s.Time {
		run.first = s.Time
	}
	for _, other := range runs {
		if from := max(run.first, other.first); run.first != 0 && other.first != 0 && min(run.time, other.time)-from > longestOverlap {
			found(from)
		}
	}
	c.runs[key] = append(runs[max(0, len(runs)+1-maxRuns):], run)
}

// markClones notes on a roster the incarnations that have been found to have a copy.
func (p *publisher) markClones(r roster.Roster) roster.Roster {
	if len(p.clones.since) == 0 {
		return r
	}
	var marked []roster.Incarnation
	for _, in := range r.Incarnations {
		if since := p.clones.since[roster.Key(in.Host, in.ID)]; since != 0 && in.Cloned == 0 {
			p.log.Warn("a running machine was cloned or rolled back; restart every copy of it", "host", in.Host)
			in.Cloned = max(since, in.Since) // summaries may give any time
			marked = append(marked, in)
		}
	}
	return r.Merge(roster.Roster{Incarnations: marked})
}
