package seal

import (
	"slices"

	"reprise.dev/reprise/internal/clockbounds"
)

// A window needs the logs of just after its end, which may hold writes that were read before it. So an instant is
// sealed only once a watermark proves that those are stored. A pull then finds the same watermark, or a better one.

func (v *Verdict) newCloser() *closer {
	var evidence clockbounds.Evidence
	hosts, through := v.hosts, int64(never)
	for _, h := range hosts {
		for _, s := range h.summaries {
			s.AddClocksTo(&evidence)
		}
		if n := len(h.summaries); n > 0 && !h.isGone() {
			through = min(through, h.summaries[n-1].Time) // later time awaits this host anyway
		}
	}
	looser, stricter := evidence.Changes(through)
	return &closer{v, hosts, &evidence, evidence.Graph(), looser, stricter}
}

// blockUnclosed blocks the time that every host has promised, and that no watermark closes.
func (c *closer) blockUnclosed() {
	from := int64(forever)
	for _, to := range withReturns(c.looser, c.hosts) {
		c.block(Stretch{From: from, To: to})
		from = to + 1
	}
}

// withReturns adds to some cuts, in order, the ends of each earlier time between a host's removal and its return.
func withReturns(cuts []int64, hosts []*host) []int64 {
	if len(cuts) == 0 {
		return nil
	}
	last := cuts[len(cuts)-1]
	for _, h := range hosts {
		for _, away := range h.afterRemovals() {
			if away.To != never {
				cuts = append(cuts, min(away.From-1, last), min(away.To, last))
			}
		}
	}
	slices.Sort(cuts)
	return slices.Compact(cuts)
}

// A closer finds the time that no watermark closes.
type closer struct {
	verdict  *Verdict
	hosts    []*host
	evidence *clockbounds.Evidence
	graph    *clockbounds.Graph

	looser, stricter []int64 // as Evidence.Changes gives them
}

// block does so for a time within which no clock ceases to be awaited. What only a host that is gone could close is partial.
func (c *closer) block(time Stretch) {
	v, hosts := c.verdict, c.hosts
	absent := map[*host]bool{}
	for _, h := range hosts {
		absent[h] = h.isGone() && h.members[len(h.members)-1].Until < time.From || h.returnedAfter(time)
	}
	for more := true; more; { // each repetition has one more absent host
		var clocks []clockbounds.Host
		for _, h := range hosts {
			clocks = append(clocks, c.evidence.Hosts(h.ID, time.To, absent[h])...)
		}
		prover := c.graph.Prover(clocks)
		closed := max(prover.Closed(), prover.LatestTimedOut())
		if closed >= time.To {
			return
		}
		time.From, more = max(time.From, closed+1), false
		// The instants before a clock came to be awaited may be closed without it.
		if i, _ := slices.BinarySearch(c.stricter, time.To); i > 0 && c.stricter[i-1] >= time.From {
			c.block(Stretch{From: time.From, To: c.stricter[i-1]})
			time.From = c.stricter[i-1] + 1
		}
		awaited := prover.Awaited(time.From)
		for _, h := range hosts {
			switch {
			case absent[h] || !slices.Contains(awaited, h.ID):
			case h.isGone():
				v.block(time.From, time.To, absence(h.ID))
				absent[h], more = true, true
			default:
				v.block(time.From, time.To, h.awaited(""))
				v.unclosed = append(v.unclosed, time)
			}
		}
	}
}

// AwaitsClosure reports whether some instant from one time through another awaits a watermark. Any host's
// summaries up to clockbounds.LongestClosure later may then help.
func (v *Verdict) AwaitsClosure(from, to int64) bool {
	return slices.ContainsFunc(v.unclosed, func(s Stretch) bool { return s.From <= to && s.To >= from })
}

// isGone reports whether a host is fenced or removed, and the evidence has all that it had promised by then.
func (h *host) isGone() bool {
	until := h.members[len(h.members)-1].Until
	return until != 0 && len(h.summaries) > 0 && until <= h.summaries[len(h.summaries)-1].Time
}

// returnedAfter reports whether a host was removed throughout some time, and has joined again. That time was closed without it.
func (h *host) returnedAfter(time Stretch) bool {
	return slices.ContainsFunc(h.afterRemovals(), func(s Stretch) bool { return s.From <= time.From && time.To <= s.To && s.To != never })
}
