package seal

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
)

// A window needs the logs of just after its end, which may hold writes that were read before it. A watermark proves
// how much of those is enough, and so closes the cut.
//
// Invariant: closer.close alone decides whether a cut is closed, from the summaries around that instant. The seal
// asks it of every instant, and a pull asks it of the window's end, so the two cannot disagree. No time-out stands in
// for a watermark: a cut inside a silence is closed by the first exchanges after it, however late they come.

// A closer has what the summaries say of the hosts' clocks.
type closer struct {
	evidence clockbounds.Evidence
	search   *clockbounds.Search
	horizon  int64           // nothing is asked of any earlier cut
	heard    map[*host]int64 // the Time of each host's latest summary, the later ones included
}

func newCloser(hosts []*host, horizon int64) *closer {
	c := &closer{horizon: horizon, heard: map[*host]int64{}}
	for _, h := range hosts {
		for _, s := range h.summaries {
			c.add(h, s)
		}
	}
	c.search = c.evidence.Graph().Search()
	return c
}

func (c *closer) add(h *host, s *format.Summary) {
	s.AddClocksTo(&c.evidence)
	c.heard[h] = max(c.heard[h], s.Time)
}

// isGone reports whether a host is fenced or removed, and the closer has all that it had promised by then.
func (c *closer) isGone(h *host) bool {
	return h.lastPromise() <= c.heard[h]
}

// lastPromise returns how far a host that is fenced or removed has accounted for itself, or never for any other.
// Its membership's Until will not do: a host that is removed before it is fenced counts as fenced all along.
func (h *host) lastPromise() int64 {
	last := len(h.members) - 1
	if h.members[last].Until == 0 {
		return never
	}
	return max(h.members[last].Until, min(h.stored, cmp.Or(h.removals[last].After, never)))
}

// returnedAfter reports whether a host was removed throughout some time, and has joined again. That time was closed without it.
func (h *host) returnedAfter(time Stretch) bool {
	return slices.ContainsFunc(h.afterRemovals(), func(s Stretch) bool { return s.From <= time.From && time.To <= s.To && s.To != never })
}

// An openCut is time whose cuts cannot be closed without more of a host's summaries.
type openCut struct {
	Stretch
	host *host
	gone bool // none will come
}

// close seeks the watermarks of some hosts, for a time within which no clock ceases to be awaited. It returns the
// openCuts, and the prover of the time's last instant with the hosts that it does without. Stricter is as
// clockbounds.Evidence.Changes gives it.
func (c *closer) close(hosts []*host, time Stretch, stricter []int64) (openCuts []openCut, _ *clockbounds.Prover, absent map[*host]bool) {
	absent = map[*host]bool{}
	for _, h := range hosts {
		absent[h] = c.isGone(h) && h.lastPromise() < time.From || h.returnedAfter(time)
	}
	for { // each repetition has one more absent host
		var clocks []clockbounds.Host
		for _, h := range hosts {
			clocks = append(clocks, c.evidence.Hosts(h.ID, time.To, absent[h])...)
		}
		prover := c.search.Prover(clocks)
		closed := prover.Closed()
		if closed >= time.To {
			return openCuts, prover, absent
		}
		time.From = max(time.From, closed+1)
		// The instants before a clock came to be awaited may be closed without it.
		if i, _ := slices.BinarySearch(stricter, time.To); i > 0 && stricter[i-1] >= time.From {
			openCuts = append(openCuts, c.open(hosts, Stretch{From: time.From, To: stricter[i-1]}, stricter)...)
			time.From = stricter[i-1] + 1
		}
		awaited, more := map[hostid.ID]bool{}, false
		for _, id := range prover.Awaited(time.From) {
			awaited[id] = true
		}
		for _, h := range hosts {
			if !absent[h] && awaited[h.ID] {
				absent[h] = c.isGone(h)
				openCuts, more = append(openCuts, openCut{time, h, absent[h]}), more || absent[h]
			}
		}
		if !more {
			return openCuts, prover, absent
		}
	}
}

// open returns the openCuts of close. It passes over time before the horizon, where the evidence of one host after another
// begins, and each would seem to have joined.
func (c *closer) open(hosts []*host, time Stretch, stricter []int64) (openCuts []openCut) {
	if time.To >= c.horizon {
		openCuts, _, _ = c.close(hosts, time, stricter)
	}
	return openCuts
}

// joinOpen makes one of those of a host that touch and agree. They are in order of time.
func joinOpen(openCuts []openCut) (all []openCut) {
	latest := map[*host]int{}
	for _, open := range openCuts {
		if i, ok := latest[open.host]; ok && all[i].gone == open.gone && all[i].From <= open.From && open.From <= all[i].To+1 {
			all[i].To = max(all[i].To, open.To)
		} else {
			latest[open.host], all = len(all), append(all, open)
		}
	}
	return all
}

// selectedHosts returns the hosts whose cut the verdict is about: all, or those that ran a selected process.
func (v *Verdict) selectedHosts() []*host {
	return slices.DeleteFunc(slices.Clone(v.hosts), func(h *host) bool { return !v.RanSelected(h.ID) })
}

// blockUnclosed blocks the time that the selected hosts have promised, and that no watermark closes. What only a host
// that is gone could close is partial. A stored seal stands, though the summaries that closed it may have expired.
func (v *Verdict) blockUnclosed() {
	isClosing := func(o obstacle) bool { return o.closing }
	v.obstacles, v.others, v.openCuts = slices.DeleteFunc(v.obstacles, isClosing), slices.DeleteFunc(v.others, isClosing), nil
	hosts, through := v.selectedHosts(), int64(never)
	for _, h := range hosts {
		if n := len(h.summaries); n > 0 && !v.closer.isGone(h) {
			through = min(through, h.summaries[n-1].Time) // later time awaits this host anyway
		}
	}
	looser, stricter := v.closer.evidence.Changes(through)
	from := int64(forever)
	for _, to := range withReturns(looser, hosts) {
		v.openCuts, from = append(v.openCuts, v.closer.open(hosts, Stretch{From: from, To: to}, stricter)...), to+1
	}
	v.openCuts = joinOpen(v.openCuts)
	for _, open := range v.openCuts {
		o := open.host.awaited("")
		if open.gone {
			o = absence(open.host.ID)
		}
		o.closing = true
		for _, s := range v.evidence.Sealed.touching(open.From, open.To).Around(open.From, open.To) {
			v.block(s.From, s.To, o)
		}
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

// Unclosed returns the hosts whose later summaries some cut from one time through another awaits.
func (v *Verdict) Unclosed(from, to int64) (hosts []hostid.ID) {
	for _, open := range v.openCuts {
		if !open.gone && open.From <= to && open.To >= from {
			hosts = append(hosts, open.host.ID)
		}
	}
	return hosts
}

// Vouched returns those of some summaries from after the evidence that a manifest vouches for.
func (v *Verdict) Vouched(later []*format.Summary) []*format.Summary {
	return slices.DeleteFunc(slices.Clone(later), func(s *format.Summary) bool { return v.voucher(s) == nil })
}

// voucher returns the host of a summary that is vouched for, or nil.
func (v *Verdict) voucher(s *format.Summary) *host {
	i, known := slices.BinarySearchFunc(v.hosts, s.HostID(), func(h *host, id hostid.ID) int { return hostid.Compare(h.ID, id) })
	if known && sensible(s) && Vouches(v.hosts[i].stored, s) {
		return v.hosts[i]
	}
	return nil
}

// CloseWith takes in summaries from after the evidence, for their clocks alone.
// They need not be consecutive, since any later exchange closes a cut. An End is exact only once they are.
func (v *Verdict) CloseWith(later []*format.Summary) {
	for _, s := range later {
		if h := v.voucher(s); h != nil {
			v.closer.add(h, s)
		}
	}
	v.closer.search = v.closer.evidence.Graph().Search()
	v.blockUnclosed()
}

// Ending returns a verdict that keeps no summary in memory, and answers only Blocks, End and what closes a cut. It spoils v.
func (v *Verdict) Ending() *Verdict {
	e := &Verdict{
		Began: v.Began, horizon: v.horizon, hosts: v.hosts, selection: v.selection, places: v.places, closer: v.closer, openCuts: v.openCuts,
		evidence: Evidence{Sealed: v.evidence.Sealed},
	}
	for _, h := range v.hosts {
		if n := len(h.summaries); n > 0 {
			h.summaries = []*format.Summary{h.summaries[n-1].OnlyClocks()}
		}
	}
	for _, s := range v.segments {
		e.segments = append(e.segments, &segment{log: &log{Process: s.log.Process, host: s.log.host}, checkpoint: s.checkpoint})
	}
	for _, o := range v.obstacles {
		e.obstacles = append(e.obstacles, *o.detached())
	}
	return e
}

// End returns the cut of a window that ends at an instant, and holds some segments. Those of a selection may be on other
// hosts than its own. If the cut is not closed for these too, the result awaits them. Its Through then closes the
// selection's own cut, and allows for the greatest skew of the others.
func (v *Verdict) End(t int64, held Closure) clockbounds.Cut {
	holding := map[*host]bool{}
	for _, s := range v.segments {
		holding[s.log.host] = holding[s.log.host] || held.Holds(s.log.ID, s.checkpoint)
	}
	own := v.selectedHosts()
	all := slices.DeleteFunc(slices.Clone(v.hosts), func(h *host) bool { return !holding[h] && !v.RanSelected(h.ID) })
	cut := v.closer.cut(all, t)
	if cut.Through == clockbounds.Never && len(own) < len(all) {
		cut.Through = max(v.closer.cut(own, t).Through, t+clockbounds.LongestTail)
	}
	return cut
}

// cut closes the cut of some hosts at one instant.
func (c *closer) cut(hosts []*host, t int64) clockbounds.Cut {
	openCuts, prover, absent := c.close(hosts, Stretch{From: t, To: t}, nil)
	cut := clockbounds.Cut{Through: prover.Watermarks(t, t).Latest(t)}
	var joined []clockbounds.Host
	for _, h := range hosts {
		joined = append(joined, c.evidence.Joined(h.ID, t)...)
	}
	if len(joined) > 0 {
		if through := prover.With(joined).Watermarks(t, t).Latest(t); through != clockbounds.Never {
			cut.Through = max(cut.Through, through)
		}
	}
	for _, open := range openCuts {
		cut.Awaited = append(cut.Awaited, open.host.ID)
	}
	for _, h := range hosts {
		if absent[h] {
			cut.Absent = append(cut.Absent, h.ID)
		}
	}
	return cut
}
