package seal

import (
	"cmp"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/roster"
)

// A host's promise covers the processes that it has rings of. Whether those are all that should have been recorded is
// known only to its inventory. So time that a host has promised is sealed only once a statement of its inventory covers
// that time, and names no life as missing. Summaries from before 0.8 have no statements, and need none.

// AwaitedInventory is the Wait.For of time that a host has promised, and its inventory has yet to state.
const AwaitedInventory = "its inventory to say what ran, or a listed service to begin recording"

// blockUninventoried blocks the time that the hosts' statements do not clear.
func (v *Verdict) blockUninventoried() {
	for _, h := range v.hosts {
		byIncarnation := map[uint64][]*format.Summary{}
		for _, s := range h.summaries {
			if s.Statement.Inventory != "" {
				byIncarnation[s.Incarnation] = append(byIncarnation[s.Incarnation], s)
			}
		}
		for _, id := range slices.Sorted(maps.Keys(byIncarnation)) {
			// A stored seal was made with the statements that it needed, which may be in much later summaries.
			settled := h.unenrolled(id).With(v.evidence.Sealed...)
			v.blockUnstated(h, id, byIncarnation[id], settled)
			v.blockMissingLives(h, byIncarnation[id], settled)
		}
	}
}

func (v *Verdict) blockUnstated(h *host, incarnation uint64, summaries []*format.Summary, settled Stretches) {
	var promised, stated []Stretch
	for _, s := range summaries {
		promised = append(promised, Stretch{From: s.Since + 1, To: s.Time})
		stated = append(stated, Stretch{From: s.Statement.Since + 1, To: s.Statement.Through})
	}
	for _, s := range (Stretches{}).With(promised...).Without(settled.With(stated...)) {
		o := obstacle{state: Open, reach: reachUnlisted, wait: Wait{Cluster: h.Cluster, Host: h.Name, For: AwaitedInventory}}
		if loss := h.abandons(s.To); loss != nil {
			o = unlisted(h, s, "what its inventory listed is not known: "+loss.Lost)
		} else if h.isFenced(incarnation) {
			o = absence(h.ID)
			o.reach = reachNobody
		}
		v.block(s.From, s.To, o)
	}
}

// isFenced reports whether nobody waits for one of a host's incarnations any more.
func (h *host) isFenced(incarnation uint64) bool {
	return h.members[len(h.members)-1].Until != 0 || slices.ContainsFunc(h.incarnations, func(in roster.Incarnation) bool {
		return in.ID == incarnation && cmp.Or(in.Fenced, in.Until) != 0
	})
}

// unlisted returns the obstacle of a time for which it will never be known what a host's inventory listed.
func unlisted(h *host, time Stretch, cause string) obstacle {
	return unnamedProcess(time, Broken, format.Process{Host: h.Name, Cluster: h.Cluster}, cause)
}

func (v *Verdict) blockMissingLives(h *host, summaries []*format.Summary, settled Stretches) {
	var order []format.MissingLife // without their times
	times := map[format.MissingLife][]Stretch{}
	for _, s := range summaries {
		for _, life := range s.Statement.Missing {
			time := Stretch{From: life.From, To: life.To}
			life.From, life.To = 0, 0
			if times[life] == nil {
				order = append(order, life)
			}
			times[life] = append(times[life], time)
		}
	}
	for _, life := range order {
		for _, s := range (Stretches{}).With(times[life]...).Without(settled) {
			o := unlisted(h, s, life.Cause)
			if life.Name != "" {
				o.reach, o.hole.Process = reachSubject, format.Process{Name: life.Name, Service: life.Service, Host: cmp.Or(life.Host, h.Name), Cluster: h.Cluster}
			}
			v.block(s.From, s.To, o)
		}
	}
}

// isUnreplayable reports whether its host's inventory lists a process as unable to replay. What such a process lacks
// is among the Gaps, and keeps no time from being sealed.
func (l *log) isUnreplayable() bool {
	for _, r := range l.reports {
		if slices.ContainsFunc(r.in.Statement.Unreplayable, func(u format.Unreplayable) bool { return u.ID == l.ID }) {
			return true
		}
	}
	return false
}
