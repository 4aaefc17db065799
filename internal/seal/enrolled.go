package seal

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
)

// Time is sealed without a host that has left or was removed, and that is final. If such a host ran on and
// comes back, its logs add processes to that time. What they lack there is listed among the Gaps, and unseals nothing.

// An Absence is a time in which a host, or one of its incarnations, was not enrolled.
type Absence struct {
	Host        hostid.ID
	Incarnation uint64 // or 0
	Stretch
	Returned bool // it joined again as the Stretch ended
}

// Absences lists those with any time from through to, of the hosts that have stored a summary since the absence began.
func Absences(manifests []Manifest, from, to int64) (all []Absence) {
	for _, m := range manifests {
		m = m.Known(Sight(manifests, m.Cluster))
		add := func(host string, incarnation uint64, off Stretch) {
			if off.From <= to && max(from, off.From) <= min(off.To, m.Stored[host]) {
				all = append(all, Absence{hostid.ID{Cluster: m.Cluster, Name: host}, incarnation, off, off.To != never})
			}
		}
		for _, removal := range m.Roster.Removals {
			if !removal.Void && m.Stored[removal.Host] > removal.After {
				add(removal.Host, 0, Stretch{From: removal.After + 1, To: m.returned(removal)})
			}
		}
		for _, in := range m.Roster.Incarnations {
			if in.Back != 0 {
				add(in.Host, in.ID, Stretch{From: in.Missed + 1, To: in.Back})
			}
		}
	}
	return all
}

// ExcusedWaits returns what the excused processes and hosts await from one time through another. It seals nothing, and can close a gap.
func (v *Verdict) ExcusedWaits(from, to int64) (waits []Wait) {
	for _, o := range v.excused {
		if o.state == Open && !o.earlier && o.from <= to && o.to >= from {
			waits = append(waits, o.wait)
		}
	}
	return waits
}

// ExcusesEarlier is WantsEarlier for those.
func (v *Verdict) ExcusesEarlier(from, to int64) bool {
	return slices.ContainsFunc(v.excused, func(o obstacle) bool { return o.earlier && o.from <= to && o.to >= from })
}

// offRoster returns the time in which a host was not enrolled: before it joined, and after it left or was removed.
func (h *host) offRoster() Stretches {
	return h.afterRemovals().With(Stretch{From: forever, To: h.joined(0)})
}

// joined returns when one of a host's memberships began, even if the recorders have lost that.
func (h *host) joined(member int) int64 {
	return cmp.Or(h.members[member].Recalled, h.members[member].Since)
}

// afterRemovals returns the time from each of a host's removals until it next joined.
func (h *host) afterRemovals() Stretches {
	var off []Stretch
	for i, removal := range h.removals {
		if removal.After == 0 {
			continue
		}
		back := int64(never)
		if i+1 < len(h.members) {
			back = h.joined(i + 1)
		}
		off = append(off, Stretch{From: removal.After + 1, To: back})
	}
	return Stretches{}.With(off...)
}

// unenrolled returns the time after its first enrolment in which one of a host's incarnations was not enrolled.
func (h *host) unenrolled(incarnation uint64) Stretches {
	off := h.afterRemovals()
	for _, in := range h.incarnations {
		if in.ID == incarnation && in.Back != 0 {
			off = off.With(Stretch{From: in.Missed + 1, To: in.Back})
		}
	}
	return off
}

// endOf returns when one of a host's incarnations ended, or never.
func (h *host) endOf(incarnation uint64) int64 {
	for _, in := range h.incarnations {
		if in.ID == incarnation && in.Until != 0 {
			return in.Until
		}
	}
	return never
}

// excuseUnenrolled sets aside the obstacles of each process, for the time in which its host was not enrolled, and
// all those of a process that is listed as unable to replay. Disorder stays, since it may have reached other processes.
func (v *Verdict) excuseUnenrolled() {
	off := map[format.Process]Stretches{}
	for _, l := range v.logs {
		if unenrolled := l.host.unenrolled(l.reports[0].in.Incarnation).With(l.takenOver()...); len(unenrolled) > 0 {
			off[l.Process] = unenrolled
		}
		if l.isUnreplayable() {
			off[l.Process] = Stretches{{From: forever, To: never}}
		}
	}
	all := v.obstacles
	v.obstacles = make([]obstacle, 0, len(all))
	for _, o := range all {
		whole := Stretches{{From: o.from, To: o.to}}
		counted := whole
		if o.extent() != reachAll && !o.disorders() {
			counted = whole.Without(off[o.subject()])
		}
		for _, s := range counted {
			v.block(s.From, s.To, o)
		}
		for _, s := range whole.Without(counted) {
			o.from, o.to = s.From, s.To
			v.excused = append(v.excused, o)
		}
	}
	for _, h := range v.hosts {
		v.excuseUnshipped(h)
	}
}

// excuseUnshipped notes the rest of a host's time off the roster, while its summaries of that time are arriving.
func (v *Verdict) excuseUnshipped(h *host) {
	if len(h.summaries) == 0 {
		return
	}
	last := h.summaries[len(h.summaries)-1].Time
	off := h.afterRemovals()
	if i := slices.IndexFunc(off, func(s Stretch) bool { return s.From <= last && last < s.To }); i >= 0 {
		o := h.awaited("")
		o.from, o.to = last+1, off[i].To
		v.excused = append(v.excused, o)
	}
}
