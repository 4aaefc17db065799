package seal

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
)

// blockMessages blocks the time in which each process was at the messages level.
func (v *Verdict) blockMessages() {
	for _, l := range v.logs {
		for _, h := range l.atMessagesLevel() {
			v.block(h.From, h.To, obstacle{state: Partial, of: l, hole: Hole{Process: l.Process, Hole: h, Messages: true}})
		}
	}
}

// atMessagesLevel returns those times, in order, each with its events and its cause. Reports give the level
// of a process that is idle, so the times do not depend on how far back its last run was looked for.
func (l *log) atMessagesLevel() []format.Hole {
	var times []format.Hole
	for i, p := range l.parts {
		if s := p.segment; s != nil && s.level == format.LevelMessages {
			to := p.run.To
			next := l.parts[i+1]
			if s.lostStart != "" && next.from != never { // no report gives this level, so it lingers as a flaw does
				to = max(to, min(next.from-1, to+linger))
			} else if next.run != nil { // the level lasts until that begins
				to = max(to, next.from-1)
			}
			times = append(times, format.Hole{First: p.first, Last: p.last, From: p.from, To: min(to, s.invalidFrom[awaited].since-1), Cause: cmp.Or(s.lostStart, p.run.Cause)})
		}
	}
	for _, r := range l.reports {
		if next := l.parts[l.find(r.Next)]; r.Level == format.LevelMessages && r.Next > 0 && next.from != never {
			times = append(times, format.Hole{First: r.Next - 1, Last: r.Next - 1, From: r.Latest, To: next.from - 1, Cause: r.Cause})
		}
	}
	times = slices.DeleteFunc(times, func(h format.Hole) bool { return h.From > h.To })
	slices.SortFunc(times, func(a, b format.Hole) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.First, b.First)) })
	var joined []format.Hole
	for _, h := range times {
		if n := len(joined) - 1; n >= 0 && h.From <= joined[n].To+1 && h.Cause == joined[n].Cause {
			joined[n].Last, joined[n].To = max(joined[n].Last, h.Last), max(joined[n].To, h.To)
		} else {
			joined = append(joined, h)
		}
	}
	return joined
}
