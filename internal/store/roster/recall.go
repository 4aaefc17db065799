package roster

import (
	"cmp"
	"slices"
)

// Recorders that have all lost their disks, or were all restored from a backup, lack hosts that may still be
// running. So each agent remembers the memberships that are awaited, and names them whenever it joins.

// A Membership names a Member.
type Membership struct {
	Host  string
	Since int64 // 0 if it is not known, as with an agent of 0.6
}

// latestMembers returns each host's latest membership.
func (r Roster) latestMembers() (latest []Member) {
	for i, m := range r.Members {
		if i+1 == len(r.Members) || r.Members[i+1].Host != m.Host {
			latest = append(latest, m)
		}
	}
	return latest
}

// Awaited lists the latest membership of each host that is active, fenced or expected.
func (r Roster) Awaited() (awaited []Membership) {
	for _, m := range r.latestMembers() {
		if r.Awaits(m.Host) {
			awaited = append(awaited, Membership{Host: m.Host, Since: m.Since})
		}
	}
	return awaited
}

// Lost reports whether the roster has lost a membership that it once had. One that has ended, or that
// may be beyond the horizon, is not lost.
func (r Roster) Lost(m Membership) bool {
	if m.Since == 0 {
		return r.IsWhole() && !r.Knows(m.Host)
	}
	latest, _ := r.Latest(m.Host)
	return m.Since > latest.Since && !r.HasForgotten(m.Since) && m.Since > r.LastRemoval(m.Host) && !r.Awaits(m.Host)
}

// mostDepartures bounds the hosts in an Outline that have left or were removed.
const mostDepartures = 256

// Outline returns as much of r as agents need for Awaited, Lost and Servers. It takes a host that left long ago to be lost.
func (r Roster) Outline() Roster {
	outline := Roster{Horizon: r.Horizon, Gaps: r.Gaps, PeerNames: r.Servers()}
	var departed []Member
	for _, m := range r.latestMembers() {
		if m = (Member{Host: m.Host, Since: m.Since}); r.Awaits(m.Host) {
			outline.Members = append(outline.Members, m)
		} else {
			departed = append(departed, m)
		}
	}
	slices.SortStableFunc(departed, func(a, b Member) int { return cmp.Compare(r.RemovalsOf(b)[0].After, r.RemovalsOf(a)[0].After) })
	for _, m := range departed[:min(len(departed), mostDepartures)] {
		outline.Members, outline.Removals = append(outline.Members, m), append(outline.Removals, r.RemovalsOf(m)...)
	}
	return outline.Merge(Roster{})
}

// recall returns a new membership, from some time on, for each lost one that an applicant remembers.
func (r Roster) recall(a Applicant, since int64) (members []Member) {
	allowed := r.allowanceOf(a.Host)
	for _, m := range a.Peers {
		switch {
		case m.Since >= since || !r.Lost(m):
		case m.Host == a.Host:
			members = append(members, Member{Host: m.Host, Since: since, Recalled: m.Since})
		case allowed.take(m.Host):
			members = append(members, Member{Host: m.Host, Since: since, Recalled: m.Since, NamedBy: a.Host})
		}
	}
	return members
}
