package roster

import (
	"cmp"
	"slices"
)

// A roster forgets what ended before any time that is still kept. Copies are merged by union, so Horizon says
// which of two copies to believe about an entry that one lacks. A forgotten host that returns enrols as a new one.

// Forget drops the hosts that left or were removed before a time, and the earlier boots and memberships of the others.
// No window from before that may be judged by the result. The first membership stays, since that is when the cluster's
// recording began.
func (r Roster) Forget(before int64) Roster {
	if before <= r.Horizon || before > r.Through || len(r.Members) == 0 {
		return r
	}
	first := slices.MinFunc(r.Members, func(a, b Member) int { return cmp.Compare(a.Since, b.Since) })
	gone := map[string]bool{}
	for _, m := range r.Members { // the last of each host's decides
		gone[m.Host] = m.Host != first.Host && r.removedBefore(m, before) && r.endedBefore(m.Host, before)
	}
	rest := r.without(gone, before).since(r.lastJoins(before))
	rest = rest.withoutIncarnations(func(in Incarnation) bool { return r.spent(in, before) })
	rest = rest.Merge(Roster{Members: []Member{first}, Removals: r.RemovalsOf(first), Horizon: r.Horizon})
	if rest.Height() == r.Height() {
		return r
	}
	rest.Horizon = before
	rest.Dropped += r.Height() - rest.Height() + 1
	return rest
}

// removedBefore reports whether a membership ended in a farewell or a removal before a time.
func (r Roster) removedBefore(m Member, t int64) bool {
	removals := r.RemovalsOf(m)
	n := len(removals)
	return n > 0 && !removals[n-1].Void && removals[n-1].After < t
}

// endedBefore reports whether nothing but its members and removals says anything of a host from a time on.
func (r Roster) endedBefore(host string, t int64) bool {
	return !slices.ContainsFunc(r.Declarations, func(d Declaration) bool { return d.Host == host && (d.Until == 0 || d.Until >= t) }) &&
		!slices.ContainsFunc(r.IncarnationsOf(host), func(in Incarnation) bool { return max(in.Since, in.Until, in.Back) >= t })
}

// spent reports whether an incarnation ended before a time, as did every one that ran beside it.
func (r Roster) spent(in Incarnation, t int64) bool {
	ended := func(in Incarnation) bool { return in.Until != 0 && max(in.Since, in.Until, in.Back) < t }
	return ended(in) && !slices.ContainsFunc(r.IncarnationsOf(in.Host), func(other Incarnation) bool { return in.Overlaps(other) && !ended(other) })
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

// withoutIncarnations drops some incarnations, with their addresses.
func (r Roster) withoutIncarnations(drop func(Incarnation) bool) Roster {
	dropped := map[string]bool{}
	r.Incarnations = slices.DeleteFunc(slices.Clone(r.Incarnations), func(in Incarnation) bool {
		dropped[Key(in.Host, in.ID)] = drop(in)
		return dropped[Key(in.Host, in.ID)]
	})
	r.Addresses = slices.DeleteFunc(slices.Clone(r.Addresses), func(a Address) bool { return dropped[Key(a.Host, a.Incarnation)] })
	return r
}

// lastJoins returns, for each host, when its agent last joined before a time.
func (r Roster) lastJoins(t int64) map[string]int64 {
	joins := map[string]int64{}
	for _, m := range r.Members {
		if m.Since < t && !m.Declared {
			joins[m.Host] = m.Since
		}
	}
	return joins
}

// since drops each host's memberships and removals from before its time in joins.
func (r Roster) since(joins map[string]int64) Roster {
	r.Members = slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool { return m.Since < joins[m.Host] })
	r.Removals = slices.DeleteFunc(slices.Clone(r.Removals), func(removal Removal) bool { return removal.After < joins[removal.Host] })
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
	return r.without(gone, t).since(later.lastJoins(t)).withoutIncarnations(func(in Incarnation) bool {
		_, kept := later.incarnation(in.Host, in.ID)
		return !kept && in.Since < t && len(later.IncarnationsOf(in.Host)) > 0 && (r.Through < t || in.Until != 0 && in.Until < t)
	})
}
