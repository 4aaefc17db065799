package seal

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/roster"
)

// UnknownHost stands among the absent hosts for that of a sender which no summary names.
const UnknownHost = "unknown"

// Known returns m with all that the fleet remembers of its cluster's hosts.
func (m Manifest) Known(seen Sighting) Manifest {
	// This is not a whole copy, so its horizon must be m's own: with any other, the merge would drop hosts.
	m.Roster = m.Roster.Merge(roster.Roster{Members: m.Forgotten(seen), Removals: seen.Removals, Horizon: m.Roster.Horizon})
	return m
}

// Removal returns the removal that ended a membership, or the zero value if there is none.
func (m Manifest) Removal(member roster.Member) roster.Removal {
	for _, removal := range m.Roster.RemovalsOf(member) {
		if !removal.Void {
			return removal
		}
	}
	return roster.Removal{}
}

// returned is when a removed host next joined, or never.
func (m Manifest) returned(removal roster.Removal) int64 {
	for _, member := range m.Roster.Members {
		if member.Host == removal.Host && member.Since > removal.After {
			return member.Since
		}
	}
	return never
}

// Disproved is the time whose stored seals no longer hold, because the stored logs contradict each other: a running
// machine was cloned, or two clusters disagreed about the time. It also has the time that 0.5 took back for a host
// that had run before it joined or after its removal. No change of membership adds to it now.
func (m Manifest) Disproved() Stretches {
	doubted := slices.Clone(m.Splits)
	for _, member := range m.Roster.Members {
		if member.Early != 0 {
			doubted = append(doubted, Stretch{From: member.Early, To: member.Since})
		}
	}
	for _, removal := range m.Roster.Removals {
		if removal.Void {
			again := m.Removal(roster.Member{Host: removal.Host, Since: removal.After})
			doubted = append(doubted, Stretch{From: removal.After + 1, To: cmp.Or(again.After, m.returned(removal))})
		}
	}
	for _, in := range m.Roster.Incarnations {
		if in.Cloned != 0 {
			latest, _ := m.Roster.Latest(in.Host)
			doubted = append(doubted, Stretch{From: in.Cloned, To: cloneEnd(in, m.Removal(latest))})
		}
	}
	return Stretches{}.With(doubted...)
}

// blockUnpromised is blockUnlessFenced for time of which a host has said nothing. That is no obstacle
// while the host was removed.
func (v *Verdict) blockUnpromised(h *host, from, to int64, o obstacle) {
	for i, removal := range h.removals {
		if removal.After == 0 {
			continue
		}
		v.blockUnlessFenced(h, from, min(to, removal.After), o)
		if i+1 == len(h.members) {
			return
		}
		from = max(from, h.members[i+1].Since+1)
	}
	v.blockUnlessFenced(h, from, to, o)
}

// abandons returns the summary that gives up on whatever the host had not stored by time t. A removal
// does that too, and is returned in the form of a summary.
func (h *host) abandons(t int64) *format.Summary {
	loss := h.lossAfter(t)
	for _, removal := range h.removals {
		if removal.After >= t && (loss == nil || removal.After < loss.Since) {
			return &format.Summary{Since: removal.After, Time: removal.After, Lost: "the host was removed from the roster"}
		}
	}
	return loss
}

// checkRemoved finds the runs that read from a host that was removed, and is running all the same.
func (v *Verdict) checkRemoved(s *segment) {
	for _, run := range s.runs {
		if run.To <= v.firstRemoval {
			continue
		}
		for _, h := range run.Heard {
			o := obstacle{state: Partial, wait: Wait{Host: UnknownHost}}
			sender, silent := v.sender(h.Sender, h.Highest, v.recall(run)), v.silent[h.Sender]
			if sender == nil && silent.host != nil && silent.reported >= v.recall(run) {
				if o = absence(silent.host.ID); h.Highest < silent.next || !silent.host.removedBy(run.To) {
					continue
				}
			} else if sender == nil { // or else it died before the horizon
				o.earlier = v.hides(v.recall(run)) && !v.awaitsAllAfter(run.To) && silent.host == nil
			} else if missing := sender.parts[sender.find(h.Highest)].missing; missing != nil && sender.host.removedBy(run.To) {
				o = absence(sender.HostID())
				o.earlier = missing.earlier // the write may be stored, before the horizon
			} else {
				continue
			}
			v.block(max(run.From, v.firstRemoval+1), run.To, o)
		}
	}
}

// removedBy reports whether the host's last membership had been removed by a time.
func (h *host) removedBy(t int64) bool {
	last := h.removals[len(h.removals)-1]
	return last.After != 0 && last.After < t
}

// tileIncarnations keeps one machine's promises from standing for another's of the same name.
func (v *Verdict) tileIncarnations(h *host) {
	if len(h.incarnations) < 2 {
		return
	}
	for _, in := range h.incarnations {
		if in.Until != 0 && in.Until < v.horizon {
			continue
		}
		stored := h.chains[roster.Key(h.Name, in.ID)]
		own := slices.DeleteFunc(slices.Clone(h.summaries), func(s *format.Summary) bool { return s.Incarnation != in.ID || s.Time > stored })
		if in.Back != 0 { // it owes no promise for the time in which it was not enrolled
			own = append(own, &format.Summary{Since: in.Missed, Time: in.Back})
		}
		from := v.blockGaps(h, own, in.Since) + 1
		absent := absence(h.ID)
		switch {
		case in.Until != 0 && h.hasTwin(in.ID):
			v.blockUnpromised(h, from, in.Until, absent)
		case in.Until != 0: // its successor has accounted for its end
		case in.Fenced != 0:
			v.blockUnpromised(h, from, in.Fenced, h.awaited(""))
			v.blockUnpromised(h, max(from, in.Fenced+1), never, absent)
		default:
			v.blockUnpromised(h, from, never, h.awaited(""))
		}
	}
}

// blockClones blocks the time in which two machines ran as one incarnation. Their processes have the
// same ids and event numbers, so neither's logs can be told from the other's.
func (v *Verdict) blockClones(h *host) {
	for _, in := range h.incarnations {
		if in.Cloned == 0 {
			continue
		}
		until := cloneEnd(in, h.removals[len(h.removals)-1])
		v.block(in.Cloned, until, obstacle{state: Broken, taints: true, hole: Hole{
			Process: format.Process{Host: h.Name, Cluster: h.Cluster},
			Hole:    format.Hole{From: in.Cloned, To: until, Cause: format.MachineCopied},
		}})
	}
}

// cloneEnd is when a cloned incarnation was replaced, or its host's last membership was removed.
func cloneEnd(in roster.Incarnation, last roster.Removal) int64 {
	return min(cmp.Or(in.Until, never), cmp.Or(last.After, never))
}

// hasTwin reports whether another incarnation of the host ran at the same time as this one.
func (h *host) hasTwin(id uint64) bool {
	i := slices.IndexFunc(h.incarnations, func(in roster.Incarnation) bool { return in.ID == id })
	return i >= 0 && slices.ContainsFunc(h.incarnations, h.incarnations[i].Overlaps)
}

// before returns the summary that the same machine made before s, or nil if the evidence has none.
func (h *host) before(s *format.Summary) *format.Summary {
	twinned := h.hasTwin(s.Incarnation)
	for _, earlier := range slices.Backward(h.summaries[:slices.Index(h.summaries, s)]) {
		if !twinned || earlier.Incarnation == s.Incarnation {
			return earlier
		}
	}
	return nil
}

// splitLead is how far another cluster's cut must be ahead to show a split, in µs. Up to twice that, a
// process that reads such a stamp waits for it, in a hole of its own.
const splitLead = 15_000_000

// NoteCut adds to Leaps if the cluster's next cut is far beyond its last.
func (m *Manifest) NoteCut(next int64) {
	if last := m.Roster.Through; last != 0 && next-last > splitLead {
		m.Leaps = m.Leaps.With(Stretch{From: last + 1, To: next})
	}
}

// NoteSplit adds to Splits if another cluster's cut is far beyond this cluster's present. It must be
// called before that cut is merged into Others. Leaps are that cluster's.
func (m *Manifest) NoteSplit(cluster string, cut, now int64, leaps ...Stretch) {
	if cut-now <= splitLead {
		return
	}
	from := now
	if last := m.Others[cluster].Through; last != 0 && now-last > splitLead {
		// Their processes may have talked since, though their recorders could not. A sighting lags by less than
		// splitLead, so time up to then may have been closed by exchanges, and sealed.
		from = last + splitLead + 1
		// If one leap explains the lead, the cuts before it were right, and a reader may have sealed by them.
		if i := slices.IndexFunc(leaps, func(l Stretch) bool { return l.To > last }); i >= 0 && cut-now <= leaps[i].To-leaps[i].From {
			from = min(max(from, leaps[i].From), now)
		}
	}
	m.Splits = m.Splits.With(Stretch{From: from, To: cut + splitLead/3})
}

// blockSplits blocks the time in which a cluster saw another's clock far ahead of its own. Processes
// do not follow such tags, so events of that time may be stamped before their causes.
func (v *Verdict) blockSplits(m Manifest) {
	for _, s := range m.Splits {
		v.block(s.From, s.To, obstacle{state: Broken, hole: Hole{
			Process: format.Process{Host: m.Cluster, Cluster: m.Cluster},
			Hole:    format.Hole{From: s.From, To: s.To, Cause: "another cluster's clocks were far ahead of this one's", Code: format.CodeClocksSplit},
		}})
	}
}
