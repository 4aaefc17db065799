package format

import (
	"slices"

	"reprise.dev/reprise/internal/clockbounds"
)

// clocks codes a summary's Clocks. An exchange names its two clocks only if no earlier one of the summary has both,
// and its numbers are deltas from those of the last exchange between them.
func (c *coder) clocks(s *Summary) {
	r := &s.Clocks
	c.uints(&r.Kernel)
	c.ints(&r.Drained, &r.Events.First, &r.Events.Last, &r.Events.Earliest, &r.Events.Latest, &r.Events.LeastLead, &r.Events.MostLead)
	var last []clockbounds.Exchange // for each pair of clocks
	list(c, &r.Exchanges, func(e *clockbounds.Exchange) {
		pair := 0
		for !c.reading && pair < len(last) && (last[pair].Asker != e.Asker || last[pair].Peer != e.Peer) {
			pair++
		}
		index := c.uint(uint64(pair))
		if index >= uint64(len(last)) {
			index = uint64(len(last))
			last = append(last, clockbounds.Exchange{Asker: clockbounds.ID(c.word(uint64(e.Asker))), Peer: clockbounds.ID(c.word(uint64(e.Peer)))})
		}
		p := &last[index]
		step := c.int(e.Asked - p.Asked)
		p.Asked += step
		p.Answered = p.Asked + c.int(e.Answered-e.Asked)
		p.Read += step + c.int(e.Read-p.Read-step)
		p.At += step + c.int(e.At-p.At-step)
		p.Held = c.int(e.Held)
		p.Local = c.uint(bit(e.Local)) != 0
		set(c, e, *p)
	})
}

// AddClocksTo gives evidence what s says of its host's clock.
func (s *Summary) AddClocksTo(evidence *clockbounds.Evidence) {
	final := s.Farewell || s.Statement.Inventory == "" // the time of earlier releases was sealed on that assumption
	evidence.Add(clockbounds.Promise{Host: s.HostID(), Since: s.Since, Time: s.Time, Idle: s.isIdle(), Final: final}, s.Clocks)
}

func (s *Summary) isIdle() bool {
	return !slices.ContainsFunc(s.Reports, func(r Report) bool { return !r.Exited })
}

// someRunning stands for the Reports of a host that is not idle.
var someRunning = []Report{{}}

// OnlyClocks returns a summary that has only what AddClocksTo needs, so that the rest can be freed.
func (s *Summary) OnlyClocks() *Summary {
	only := &Summary{Host: s.Host, Cluster: s.Cluster, Since: s.Since, Time: s.Time, Farewell: s.Farewell, Clocks: s.Clocks}
	if only.Statement.Inventory = s.Statement.Inventory; !s.isIdle() {
		only.Reports = someRunning
	}
	return only
}
