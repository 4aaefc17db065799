package seal

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
)

// A Gap is a time in which less than everything is known of a process.
type Gap struct {
	// Process has only its Host if the gap is of whatever ran there, and only its Cluster likewise.
	Process format.Process
	Stretch
	Level format.Level
	Cause string
}

// Gaps lists what is not exact from one time through another, of any process, selected or not. Every event of that
// time is in a gap of its process or of its place, or else in the Closure if its process is selected.
func (v *Verdict) Gaps(from, to int64) []Gap {
	var gaps []Gap
	for i, o := range slices.Concat(v.obstacles, v.others, v.excused) {
		// Nobody looks for the earlier evidence of a process that is not selected.
		unselected := len(v.obstacles) <= i && i < len(v.obstacles)+len(v.others)
		if o.from > to || o.to < from || o.reach == reachCut || o.earlier && o.reach != reachNobody && unselected {
			continue
		}
		gap := Gap{Process: o.subject(), Stretch: Stretch{max(from, o.from), min(to, o.to)}, Level: format.LevelMissing, Cause: o.describe()}
		if o.hole.Messages {
			gap.Level = format.LevelMessages
		}
		gaps = append(gaps, gap)
		if r := v.places[gap.Process.HostID()]; r != nil && gap.Process.Name == "" && o.reach != reachNobody && o.reach != reachUnlisted {
			gaps = append(gaps, r.share(gap)...)
		}
	}
	for _, c := range v.fencedClusters { // hosts may have joined it that no other cluster has seen
		if c.after < to {
			gaps = append(gaps, Gap{format.Process{Cluster: c.name}, Stretch{max(from, c.after+1), to}, format.LevelMissing, "its cluster was silent, and was fenced"})
		}
	}
	return JoinGaps(gaps)
}

// share returns the part of a place's gap that falls to each process known to be there.
func (r *residents) share(whole Gap) (gaps []Gap) {
	for _, l := range r.lives {
		if l.From <= whole.To && l.To >= whole.From {
			gaps = append(gaps, Gap{l.Process, Stretch{max(l.From, whole.From), min(l.To, whole.To)}, whole.Level, whole.Cause})
		}
	}
	return gaps
}

// describe gives the cause of an obstacle's gap.
func (o *obstacle) describe() string {
	switch {
	case o.cause != "":
		return o.cause
	case o.state == Broken || o.hole.Messages:
		return o.hole.Cause
	case o.state == Open && o.of != nil && o.wait.Host != o.of.Host:
		return "a replay needs writes that are not stored yet; waiting for " + o.wait.String()
	case o.state == Open:
		return format.Awaited + o.wait.String()
	}
	return "host " + o.wait.Host + " is absent"
}

// JoinGaps puts gaps in order of name and time, and makes one of those that touch and agree.
func JoinGaps(gaps []Gap) []Gap {
	whose := func(a, b Gap) int {
		p, q := a.Process, b.Process
		return cmp.Or(cmp.Compare(p.Host, q.Host), cmp.Compare(p.Name, q.Name), cmp.Compare(p.ID, q.ID))
	}
	kind := func(a, b Gap) int {
		return cmp.Or(whose(a, b), cmp.Compare(a.Level, b.Level), cmp.Compare(a.Cause, b.Cause), cmp.Compare(a.Process.Cluster, b.Process.Cluster))
	}
	var joined []Gap
	for _, g := range slices.SortedFunc(slices.Values(gaps), func(a, b Gap) int { return cmp.Or(kind(a, b), cmp.Compare(a.From, b.From)) }) {
		if n := len(joined) - 1; n >= 0 && kind(joined[n], g) == 0 && g.From <= joined[n].To+1 {
			joined[n].To = max(joined[n].To, g.To)
		} else {
			joined = append(joined, g)
		}
	}
	slices.SortStableFunc(joined, func(a, b Gap) int { return cmp.Or(whose(a, b), cmp.Compare(a.From, b.From)) })
	return joined
}
