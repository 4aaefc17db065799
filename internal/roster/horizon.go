package roster

import (
	"cmp"
	"slices"
)

// A roster forgets what ended before any time that is still kept. Copies are merged by union, so Horizon says
// which of two copies to believe about an entry that one lacks.

// Forget drops the hosts that left or were removed before a time, and the earlier boots and memberships of the others.
// No window from before that may be judged afterwards. The first membership stays, since that is when the cluster's
// recording began.
func (r Roster) Forget(before int64) Roster {
	if r.Archived || before <= r.Horizon || before > r.Through || len(r.Members) == 0 {
		return r
	}
	first := slices.MinFunc(r.Members, func(a, b Member) int { return cmp.Compare(a.Since, b.Since) })
	gone, buried := map[string]bool{}, map[string]bool{}
	var tombstones []byte
	for i, m := range r.Members {
		if i+1 < len(r.Members) && r.Members[i+1].Host == m.Host {
			continue
		}
		var ended []Incarnation
		if m.Host == first.Host || !r.removedBefore(m, before) || !r.endedBefore(m.Host, before) {
			ended = r.earlierBoots(m.Host, before)
		} else if gone[m.Host] = true; !r.left(m) {
			ended = r.IncarnationsOf(m.Host)
		}
		for _, in := range ended {
			buried[Key(in.Host, in.ID)], tombstones = true, append(tombstones, tombstoneOf(in.Host, in.ID)...)
		}
	}
	rest := r.without(gone, before).since(r.lastJoins(before))
	rest.Incarnations = slices.DeleteFunc(rest.Incarnations, func(in Incarnation) bool { return buried[Key(in.Host, in.ID)] })
	rest.Addresses = slices.DeleteFunc(rest.Addresses, func(a Address) bool { return buried[Key(a.Host, a.Incarnation)] })
	if rest = rest.Merge(Roster{Members: []Member{first}, Removals: r.RemovalsOf(first), Horizon: r.Horizon}); rest.Height() == r.Height() {
		return r
	}
	rest.Horizon, rest.Tombstones = before, r.Tombstones.with(tombstones)
	rest.Dropped += r.Height() - rest.Height() + 1
	return rest
}

// removedBefore reports whether a membership ended in a farewell or a removal before a time, and nothing has voided that.
func (r Roster) removedBefore(m Member, t int64) bool {
	removals := r.RemovalsOf(m)
	n := len(removals)
	return n > 0 && !removals[n-1].Void && removals[n-1].After < t
}

// endedBefore reports whether nothing but its members and removals says anything of a host from a time on.
func (r Roster) endedBefore(host string, t int64) bool {
	return !slices.ContainsFunc(r.addressesOfHost(host), func(a Address) bool { return a.Until == 0 || a.Until >= t }) &&
		!slices.ContainsFunc(r.Declarations, func(d Declaration) bool { return d.Host == host && (d.Until == 0 || d.Until >= t) }) &&
		!slices.ContainsFunc(r.IncarnationsOf(host), func(in Incarnation) bool {
			return max(in.Since, in.Until, in.Back, in.Running) >= t || in.Until == 0 && (in.Fenced != 0 || in.Cloned != 0)
		})
}

// without drops what r says of some hosts before a time.
func (r Roster) without(hosts map[string]bool, t int64) Roster {
	r.Members = slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool { return hosts[m.Host] && m.Since < t })
	r.Incarnations = slices.DeleteFunc(slices.Clone(r.Incarnations), func(in Incarnation) bool { return hosts[in.Host] && in.Since < t })
	r.Removals = slices.DeleteFunc(slices.Clone(r.Removals), func(removal Removal) bool { return hosts[removal.Host] && removal.After < t })
	r.Declarations = slices.DeleteFunc(slices.Clone(r.Declarations), func(d Declaration) bool { return hosts[d.Host] && d.Since < t })
	r.Addresses = slices.DeleteFunc(slices.Clone(r.Addresses), func(a Address) bool { return hosts[a.Host] && a.Since < t })
	return r
}

// following returns r without what a copy with a later Horizon has forgotten. That copy may also
// lack a host because all its recorders lost their disks, so one is kept if r shows that it had not gone.
func (r Roster) following(later Roster) Roster {
	t := later.Horizon
	if t <= r.Horizon {
		return r
	}
	last := map[string]Member{}
	for _, m := range r.Members {
		if m.Since < t {
			last[m.Host] = m
		}
	}
	if len(last) == 0 {
		return r
	}
	for _, m := range later.Members {
		if m.Since < t {
			delete(last, m.Host)
		}
	}
	gone := map[string]bool{}
	for host, m := range last {
		gone[host] = r.Through < t || r.removedBefore(m, t)
	}
	return r.without(gone, t).since(later.lastJoins(t)).withoutBuried(later)
}

// recall puts back the farewell of an applicant that was forgotten, if services have since run in the folder that
// it left. Its join then voids that farewell, and the seals that relied on it. One that has a tombstone is put back likewise.
func (r Roster) recall(a Applicant) Roster {
	t := r.Horizon
	if r = r.unbury(a.Host, a.Incarnation); a.Ran > t {
		r = r.unbury(a.Host, a.Succeeds)
	}
	if a.Idle || a.Succeeds != 0 || a.Ran == 0 || a.Ran >= t || len(r.IncarnationsOf(a.Host)) > 0 {
		return r
	}
	return r.Merge(Roster{
		Members: []Member{{Host: a.Host, Since: t, Until: t}}, Removals: []Removal{{Host: a.Host, After: t, Left: true}},
		Incarnations: []Incarnation{{Host: a.Host, ID: a.Incarnation, Since: t}},
	})
}
