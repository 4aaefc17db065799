package catalog

import (
	"cmp"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/roster"
)

// A copy of a running machine has its incarnation, and its agent's memory. Both agents go on numbering their
// summaries from where the original was, each by its own clock. One run of one agent never gives a number
// twice, nor a higher number to an earlier promise, so either shows a copy.
type clones struct {
	latest map[agentRun]numbered
	since  map[string]int64 // by roster.Key: from when an incarnation is known to have had a copy
}

type agentRun struct {
	key   string // a roster.Key
	agent uint64
}

// numbered is the little that is kept of a summary.
type numbered struct {
	serial      uint64
	since, time int64
}

// noteClone compares a summary with the one of the same run of its agent that has the highest number.
func (p *publisher) noteClone(s *format.Summary) {
	if s.Agent == 0 {
		return
	}
	c := &p.clones
	if c.latest == nil {
		c.latest, c.since = map[agentRun]numbered{}, map[string]int64{}
	}
	run, next := agentRun{roster.Key(s.Host, s.Incarnation), s.Agent}, numbered{s.Serial, s.Since, s.Time}
	last, known := c.latest[run]
	if known && next.time != last.time && cmp.Compare(next.serial, last.serial) != cmp.Compare(next.time, last.time) {
		from := min(last.since, next.since) + 1
		c.since[run.key] = min(cmp.Or(c.since[run.key], from), from)
	}
	if next.serial > last.serial {
		c.latest[run] = next
	}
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
			in.Cloned = since
			marked = append(marked, in)
		}
	}
	return r.Merge(roster.Roster{Incarnations: marked})
}
