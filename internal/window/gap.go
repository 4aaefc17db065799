package window

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
)

// A Gap is a time in which a window knows less than everything about one process.
type Gap struct {
	Host    string           `json:"host"` // empty if the gap is of whatever ran in the cluster
	Cluster string           `json:"cluster,omitempty"`
	Process string           `json:"process"` // its name; empty if the gap is of whatever ran on the host
	ID      format.ProcessID `json:"id,omitzero"`
	From    time.Time        `json:"from"`
	To      time.Time        `json:"to"`
	Level   format.Level     `json:"level"` // LevelMessages or LevelMissing
	Cause   string           `json:"cause"`
}

// NotChosen is the cause of a gap in a process that a pull of other processes left out.
const NotChosen = "it was not asked for"

// NewGap returns the gap of a process, or of the host or cluster that p names, between two hybrid logical times.
func NewGap(p format.Process, from, to int64, level format.Level, cause string) Gap {
	return Gap{Host: p.Host, Cluster: p.Cluster, Process: p.Name, ID: p.ID, From: Time(from), To: Time(to), Level: level, Cause: cause}
}

// Whose names the process, host or cluster.
func (g Gap) Whose() string {
	switch {
	case g.Process != "":
		return g.Process
	case g.Host != "":
		return "whatever ran on " + g.Host
	}
	return "whatever ran in cluster " + g.Cluster
}

func (g Gap) String() string {
	const layout = "15:04:05.000"
	what := g.Whose()
	if g.Level == format.LevelMessages {
		what = "the memory of " + what
	}
	return fmt.Sprintf("%s, from %s to %s: %s", what, g.From.Format(layout), g.To.Format(layout), g.Cause)
}

// Overlaps reports whether the gap has any instant from one time through another.
func (g Gap) Overlaps(from, to int64) bool {
	return g.From.UnixMicro() <= to && g.To.UnixMicro() >= from
}

// Of reports whether the gap is that of a process, or of the place where it ran.
func (g Gap) Of(p format.Process) bool {
	switch {
	case g.ID != 0:
		return g.ID == p.ID
	case g.Process != "":
		return g.Process == p.Name && g.Host == p.Host
	case g.Host != "":
		return g.Host == p.Host && (g.Cluster == p.Cluster || g.Cluster == "" || p.Cluster == "") // 0.6 left it out of an absent host's gaps
	}
	return g.Cluster == p.Cluster
}

// Partial reports whether the window may lack events of its time. One whose only gaps are at the messages level does not.
func (m *Manifest) Partial() bool {
	return len(m.Absent) > 0 || slices.ContainsFunc(m.Missing, func(g Gap) bool { return g.Level == format.LevelMissing })
}

// Complete reports whether every process is exact throughout the window's time.
func (m *Manifest) Complete() bool { return len(m.Absent) == 0 && len(m.Missing) == 0 }

// Lacks reports whether the window says that it may lack events of a process, from one time through another.
func (m *Manifest) Lacks(p *Process, from, to int64) bool {
	for i := range m.Missing {
		g := &m.Missing[i]
		if (g.ID == 0 || g.ID == p.ID) && g.Level == format.LevelMissing && g.Of(p.Process) && g.Overlaps(from, to) {
			return true
		}
	}
	return m.isOnAbsentHost(p)
}

// firstLacked returns when the first of a process's gaps begins, or the end of time. It is 0 if that may be before the start.
func (m *Manifest) firstLacked(p *Process) int64 {
	first := int64(math.MaxInt64)
	for i := range m.Missing {
		if g := &m.Missing[i]; (g.ID == 0 || g.ID == p.ID) && g.Level == format.LevelMissing && g.Of(p.Process) {
			first = min(first, g.From.UnixMicro())
		}
	}
	if first <= m.From || first == math.MaxInt64 && m.isOnAbsentHost(p) { // no gap describes the run-up
		return 0
	}
	return first
}

// isOnAbsentHost reports whether a process ran on one of the Absent hosts. Those are names, and the
// hosts' gaps say of which cluster.
func (m *Manifest) isOnAbsentHost(p *Process) bool {
	if !slices.Contains(m.Absent, p.Host) {
		return false
	}
	hasName := func(g Gap) bool { return g.Process == "" && g.Host == p.Host }
	return !slices.ContainsFunc(m.Missing, hasName) || slices.ContainsFunc(m.Missing, func(g Gap) bool { return hasName(g) && g.Of(p.Process) })
}

// NameOfMissing returns the name of a process that has a gap, or else its id.
func (m *Manifest) NameOfMissing(id format.ProcessID) string {
	for i := range m.Missing {
		if m.Missing[i].ID == id && m.Missing[i].Process != "" {
			return m.Missing[i].Process
		}
	}
	return id.String()
}

// Gaps returns the gaps with any instant from one time through another.
func (m *Manifest) Gaps(from, to int64) []Gap {
	return slices.DeleteFunc(slices.Clone(m.Missing), func(g Gap) bool { return !g.Overlaps(from, to) })
}

// lacksMoreThan reports whether m has a gap, within old's time, that old does not.
func (m *Manifest) lacksMoreThan(old *Manifest) bool {
	before := indexGaps(old.Missing)
	return slices.ContainsFunc(m.Gaps(old.From, old.To), func(g Gap) bool {
		known := slices.DeleteFunc(before.of(format.Process{ID: g.ID, Name: g.Process, Host: g.Host, Cluster: g.Cluster}), func(h Gap) bool { return h.Level < g.Level })
		known = append(known, old.unwatched(g.Host)...)
		excused := old.lacksAllOf(cmp.Or(g.Host, g.Cluster)) || old.saysNothingOf(g.Host)
		return !excused && !cover(known, max(g.From.UnixMicro(), old.From), min(g.To.UnixMicro(), old.To))
	})
}

// saysNothingOf reports whether a window lists its hosts, and neither covers some host nor has anything of it. Such a host
// was off the roster, and may since have returned with a backlog.
func (m *Manifest) saysNothingOf(host string) bool {
	named := slices.Contains(m.Hosts, host) || slices.Contains(m.Absent, host) ||
		slices.ContainsFunc(m.Processes, func(p *Process) bool { return p != nil && p.Host == host }) ||
		slices.ContainsFunc(m.Missing, func(g Gap) bool { return g.Host == host })
	return host != "" && len(m.Hosts) > 0 && !named
}

// unwatched returns as gaps the times in which a host may have run what the window neither has nor names.
func (m *Manifest) unwatched(host string) (times []Gap) {
	for _, in := range m.Inventories {
		for _, i := range in.Unwatched {
			if i.Host == host && i.Process == "" {
				times = append(times, Gap{From: i.From, To: i.To})
			}
		}
	}
	return times
}

// lacksAllOf reports whether a host or a cluster is Absent, with no gap to say for how long.
func (m *Manifest) lacksAllOf(place string) bool {
	return slices.Contains(m.Absent, place) && !slices.ContainsFunc(m.Missing, func(g Gap) bool { return cmp.Or(g.Host, g.Cluster) == place })
}

// cover reports whether some gaps have every instant from one time through another. It sorts them.
func cover(gaps []Gap, from, to int64) bool {
	slices.SortFunc(gaps, func(a, b Gap) int { return a.From.Compare(b.From) })
	for _, g := range gaps {
		if g.From.UnixMicro() <= from {
			from = max(from, g.To.UnixMicro()+1)
		}
	}
	return from > to
}

// A gapIndex has gaps by their process's id, and those of places under 0.
type gapIndex map[format.ProcessID][]Gap

func indexGaps(gaps []Gap) gapIndex {
	index := gapIndex{}
	for _, g := range gaps {
		index[g.ID] = append(index[g.ID], g)
	}
	return index
}

// of returns the gaps of a process and of its place, in a list that is the caller's own.
func (index gapIndex) of(p format.Process) []Gap {
	return slices.DeleteFunc(slices.Concat(index[p.ID], index[0]), func(g Gap) bool { return !g.Of(p) })
}

func (p *planner) isChosen() bool { return p.span.Chosen == nil || p.span.Chosen(p.Name) }

// accountFor reports whether a gap stands for some events that the window lacks. For a process that was not
// chosen, it makes one.
func (p *planner) accountFor(h format.Hole) bool {
	from, to := max(h.From, p.span.From), min(h.To, p.span.To)
	listed := slices.DeleteFunc(slices.Clone(p.listed), func(g Gap) bool { return g.Level != format.LevelMissing })
	if p.isChosen() {
		// Only the seal knows just when events happened that are not stored.
		if slices.ContainsFunc(listed, func(g Gap) bool { return g.Overlaps(from, to) }) {
			return true
		}
		mayLack := p.span.MayLack != nil && p.span.MayLack(p.ID)
		if mayLack {
			p.addGap(from, to, format.LevelMissing, h.Cause, p.time)
		}
		return mayLack
	}
	if !cover(listed, from, to) {
		p.addGap(from, to, format.LevelMissing, NotChosen, p.time)
	}
	return true
}

// addGap lists a gap of the process, or lengthens the last one if that is alike and reaches some earlier time.
func (p *planner) addGap(from, to int64, level format.Level, cause string, reaches int64) {
	gaps := p.manifest.Missing
	if n := len(gaps) - 1; n >= 0 && gaps[n].Level == level && gaps[n].Cause == cause && gaps[n].To.UnixMicro() >= reaches {
		gaps[n].To = Time(max(to, gaps[n].To.UnixMicro()))
		return
	}
	p.manifest.Missing = append(gaps, NewGap(p.Process, from, to, level, cause))
}

// noteMessages lists the segments at the messages level, where there is no seal to do that.
func (p *planner) noteMessages() {
	if p.span.Sealed {
		return
	}
	before := int64(0) // the end of the segment before
	for _, s := range p.process.Segments {
		from, to := max(s.From, p.span.From), min(s.To, p.span.To)
		if !s.IsExact() && from <= to {
			p.addGap(from, to, format.LevelMessages, s.cause, before)
		}
		before = s.To
	}
}
