package window

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
)

// A plan is stored for each epoch, and a quarter of all stories lie across two. Planning those again means reading every host's
// summaries, so the stored plans are joined instead.
//
// Invariant: the joined plan has the segments and the gaps that the summaries of both times would give, and claims nothing of the
// clocks that its halves do not. Where the halves disagree about a segment, there is no joined plan.

// Then returns the plan of m's time and of a later plan's, which begins as m ends. It returns nil if they do not fit. It changes both.
func (m *Manifest) Then(later *Manifest) *Manifest {
	if m.To != later.From || m.Ordered || later.Ordered || len(m.Only)+len(later.Only) > 0 {
		return nil
	}
	j := &Manifest{
		Version: max(m.Version, later.Version), From: m.From, To: later.To, ListsCallers: m.ListsCallers && later.ListsCallers,
		Absent: union(m.Absent, later.Absent), Outside: union(m.Outside, later.Outside), Missing: joinGaps(m.Missing, later.Missing), Holes: m.Holes,
		Inventories: joinInventories(m, later), TagBytes: m.TagBytes + later.TagBytes, TaggedWrites: m.TaggedWrites + later.TaggedWrites,
		Clocks: joinClocks(m, later), scales: m.scales.Then(later.scales, m.To),
	}
	j.Hosts = slices.DeleteFunc(union(m.Hosts, later.Hosts), func(host string) bool { return slices.Contains(j.Absent, host) })
	if m.Peers != nil && later.Peers != nil {
		j.Peers = format.NewPeerTable(later.Peers.Names).Add(later.Peers).Add(m.Peers)
		j.Peers.Outside = nil // a stored plan has none
	}
	earlier, gaps := map[format.ProcessID]*Process{}, indexGaps(later.Missing)
	for _, p := range m.Processes {
		earlier[p.ID] = p
		if last := p.Segments[len(p.Segments)-1]; last.To > m.To && last.limit == 0 { // only the later plan can vouch for the rest
			last.limit = m.To
		}
	}
	for _, p := range later.Processes {
		if before := earlier[p.ID]; before != nil && !p.follow(before) {
			return nil
		}
		delete(earlier, p.ID)
	}
	for _, p := range earlier {
		if p.Vanished == 0 && len(gaps[p.ID]) > 0 {
			p.Vanished = m.To
		}
	}
	j.Processes = slices.AppendSeq(later.Processes, maps.Values(earlier))
	slices.SortFunc(j.Processes, func(a, b *Process) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Segments[0].From, b.Segments[0].From), cmp.Compare(a.ID, b.ID))
	})
	if j.addHoles(later.Holes); j.Whole() != nil {
		return nil
	}
	j.link()
	return j
}

// addHoles takes in those of a later plan's run-up. As in any plan, a gap stands for a hole that is within its own time.
func (m *Manifest) addHoles(holes []Hole) {
	gaps := indexGaps(m.Missing)
	for _, h := range holes {
		whose := format.Process{ID: h.ID, Name: h.Process}
		if i := slices.IndexFunc(m.Processes, func(p *Process) bool { return p.ID == h.ID }); i >= 0 {
			whose = m.Processes[i].Process
		}
		standsFor := func(g Gap) bool {
			return g.Level == format.LevelMissing && g.Overlaps(max(h.From.UnixMicro(), m.From), h.To.UnixMicro())
		}
		if !slices.Contains(m.Holes, h) && (h.To.UnixMicro() < m.From || !slices.ContainsFunc(gaps.of(whose), standsFor)) {
			m.Holes = append(m.Holes, h)
		}
	}
}

// follow gives a process the segments that an earlier plan has of it, and reports whether they fit.
func (p *Process) follow(before *Process) bool {
	var all []*Segment
	for _, s := range before.Segments {
		i := slices.IndexFunc(p.Segments, func(own *Segment) bool { return own.Checkpoint == s.Checkpoint })
		switch {
		case i < 0:
			all = append(all, s)
		case p.Segments[i].Epoch != s.Epoch || p.Segments[i].Level != s.Level || p.Segments[i].Last < s.Last:
			return false
		}
	}
	all = append(all, p.Segments...)
	slices.SortFunc(all, func(a, b *Segment) int { return cmp.Compare(a.First, b.First) })
	for i := 1; i < len(all); i++ {
		if all[i].First <= all[i-1].Last {
			return false
		}
	}
	if p.Segments, p.Callers = all, addCallers(p.Callers, before.Callers); len(p.Executable) == 0 {
		p.Executable = before.Executable
	}
	return true
}

// joinGaps makes one of each two that are alike and touch.
func joinGaps(earlier, later []Gap) []Gap {
	kindOf := func(g Gap) Gap {
		g.From, g.To = time.Time{}, time.Time{}
		return g
	}
	all, latest := slices.Clone(earlier), map[Gap]int{}
	for i, g := range all {
		if last, known := latest[kindOf(g)]; !known || g.To.After(all[last].To) {
			latest[kindOf(g)] = i
		}
	}
	for _, g := range later {
		if i, known := latest[kindOf(g)]; !known || g.From.Sub(all[i].To) > time.Microsecond {
			all = append(all, g)
		} else if g.To.After(all[i].To) {
			all[i].To = g.To
		}
	}
	return all
}

func joinInventories(m, later *Manifest) (all []Inventory) {
	byName, listed := map[string]Inventory{}, [2]map[string]bool{{}, {}}
	for i, half := range [2]*Manifest{m, later} {
		for _, in := range half.Inventories {
			j := byName[in.Name]
			byName[in.Name] = Inventory{
				Name: in.Name, Hosts: union(j.Hosts, in.Hosts), Unreplayable: union(j.Unreplayable, in.Unreplayable), UnreplayableIDs: union(j.UnreplayableIDs, in.UnreplayableIDs),
				Between: slices.Concat(j.Between, in.Between), Unwatched: slices.Concat(j.Unwatched, in.Unwatched),
			}
			for _, host := range in.Hosts {
				listed[i][host] = true
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		in := byName[name]
		for _, host := range in.Hosts {
			if !listed[0][host] {
				in.Unwatched = append(in.Unwatched, Interval{Host: host, From: Time(m.From), To: Time(m.To)})
			} else if !listed[1][host] {
				in.Unwatched = append(in.Unwatched, Interval{Host: host, From: Time(later.From), To: Time(later.To)})
			}
		}
		in.Between, in.Unwatched = joinIntervals(in.Between), joinIntervals(in.Unwatched)
		all = append(all, in)
	}
	return all
}

func joinClocks(m, later *Manifest) Clocks {
	a, b := m.Clocks, later.Clocks
	c := Clocks{
		Unmeasured: union(a.Unmeasured, b.Unmeasured), Resolution: max(a.Resolution, b.Resolution), Blind: slices.Concat(a.Blind, b.Blind),
		Unlogged: a.Unlogged, Overtaken: a.Overtaken, Unclosed: b.Unclosed,
	}
	for _, hosts := range a.Shared {
		for _, others := range b.Shared {
			if both := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return !slices.Contains(others, host) }); len(both) > 1 {
				c.Shared = append(c.Shared, both)
			}
		}
	}
	if len(c.Unmeasured) > 0 {
		return c
	}
	// A half's watermarks prove nothing of a host that only the other has, unless they are further from it than stamps can be wrong.
	var margin int64
	if !slices.Equal(hostsOf(m), hostsOf(later)) {
		margin = 2 * pairing.MaxSkew
	}
	var all clockbounds.Watermarks
	for _, w := range a.Watermarks.Watermarks {
		if margin == 0 || w.After <= m.To-margin {
			all = append(all, w)
		}
	}
	for _, w := range b.Watermarks.Watermarks {
		follows := len(all) == 0 || w.Before > all[len(all)-1].Before && w.After >= all[len(all)-1].After
		if follows && (margin == 0 || w.Before >= later.From+margin) {
			all = append(all, w)
		}
	}
	c.Watermarks.Watermarks, c.ClosedByWatermark = all, b.ClosedByWatermark
	return c
}

func hostsOf(m *Manifest) (hosts []string) {
	for _, p := range m.Processes {
		hosts = append(hosts, p.Cluster+"/"+p.Host)
	}
	return union(hosts, nil)
}
