package roster

import (
	"cmp"
	"slices"
)

// The Horizon cannot pass a pin. So a roster also forgets what began and ended within the expired time after a pin.

// A Gap is expired time, From through To, in which hosts and boots may have come and gone that the roster lacks.
type Gap struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

func (g Gap) has(t int64) bool { return g.From <= t && t <= g.To }

// HasForgotten reports whether the roster may lack a host of some instant.
func (r Roster) HasForgotten(t int64) bool {
	return t <= r.Horizon || slices.ContainsFunc(r.Gaps, func(g Gap) bool { return g.has(t) })
}

// IsWhole reports whether the roster has never forgotten anything.
func (r Roster) IsWhole() bool { return r.Horizon == 0 && len(r.Gaps) == 0 }

// ForgetWithin drops the memberships and boots that began and ended within a gap. No window in that may be judged by
// the result. The first membership and the first removal stay, since verdicts on all later time go by them.
func (r Roster) ForgetWithin(g Gap) Roster {
	if len(r.Members) == 0 {
		return r
	}
	g.From = max(g.From, 1+slices.MinFunc(r.Members, func(a, b Member) int { return cmp.Compare(a.Since, b.Since) }).Since)
	if g.From >= g.To || g.To > r.Through {
		return r
	}
	spent := r.membersWithin(g)
	rest := r.withoutWithin(g, func(m Member) bool { return spent[m] }, func(in Incarnation) bool {
		return g.holds(in) && !slices.ContainsFunc(r.IncarnationsOf(in.Host), func(other Incarnation) bool { return in.Overlaps(other) && !g.holds(other) })
	})
	if rest.Height() == r.Height() {
		return r
	}
	rest.Gaps = mergeGaps(r.Gaps, []Gap{g}, r.Horizon)
	rest.Dropped += r.Height() - rest.Height() + 1
	return rest
}

// holds reports whether an incarnation began and ended within a gap.
func (g Gap) holds(in Incarnation) bool {
	return in.Until != 0 && g.has(in.Since) && g.has(max(in.Until, in.Back))
}

// membersWithin returns the memberships that a gap makes needless. They go by runs that end in a removal. The first run
// after an earlier membership of the same host stays, since it shows that the host came back.
func (r Roster) membersWithin(g Gap) map[Member]bool {
	firstRemoval := g.To
	for _, removal := range r.Removals {
		if !removal.Void {
			firstRemoval = min(firstRemoval, removal.After)
		}
	}
	declared := map[string]bool{}
	for _, d := range r.Declarations {
		declared[d.Host] = declared[d.Host] || !g.has(d.Since) || !g.has(d.Until)
	}
	spent, start, followsEarlier := map[Member]bool{}, 0, false
	for i, m := range r.Members {
		if i > 0 && r.Members[i-1].Host != m.Host {
			start, followsEarlier = i, false
		}
		if !r.removedBefore(m, g.To) {
			continue
		}
		within := g.has(cmp.Or(r.Members[start].Recalled, r.Members[start].Early, r.Members[start].Since))
		for _, member := range r.Members[start : i+1] {
			spent[member] = within && !followsEarlier && !declared[m.Host] && !r.removedBefore(m, firstRemoval+1)
		}
		start, followsEarlier = i+1, !within
	}
	return spent
}

// withoutWithin drops some of the memberships and incarnations that began within a gap, and all else that the
// roster says of a host which is then left with no membership.
func (r Roster) withoutWithin(g Gap, member func(Member) bool, incarnation func(Incarnation) bool) Roster {
	rest, gone, removals := r, map[string]bool{}, map[Removal]bool{}
	rest.Members = nil
	for _, m := range r.Members {
		if !g.has(m.Since) || !member(m) {
			rest.Members = append(rest.Members, m)
			continue
		}
		gone[m.Host] = true
		for _, removal := range r.RemovalsOf(m) {
			removals[removal] = true
		}
	}
	for _, m := range rest.Members {
		delete(gone, m.Host)
	}
	rest.Removals = slices.DeleteFunc(slices.Clone(r.Removals), func(removal Removal) bool { return removals[removal] })
	return rest.without(gone, g.To).withoutIncarnations(func(in Incarnation) bool { return g.has(in.Since) && incarnation(in) })
}

// followingGaps returns r without what another copy has forgotten in its gaps. As in following, an entry is kept
// if r shows that it outlasted the gap.
func (r Roster) followingGaps(other Roster) Roster {
	for _, g := range other.Gaps {
		if slices.ContainsFunc(r.Gaps, func(own Gap) bool { return own.has(g.From) && own.has(g.To) }) && r.Dropped >= other.Dropped {
			continue
		}
		older, ended := r.Through < g.To, map[string]int64{}
		for _, m := range r.Members {
			if r.removedBefore(m, g.To) {
				ended[m.Host] = m.Since
			}
		}
		r = r.withoutWithin(g, func(m Member) bool {
			_, kept := slices.BinarySearchFunc(other.Members, m, compareMembers)
			return !kept && (older || m.Since <= ended[m.Host])
		}, func(in Incarnation) bool {
			_, kept := other.incarnation(in.Host, in.ID)
			return !kept && len(other.IncarnationsOf(in.Host)) > 0 && (older || g.holds(in) || in.Since <= ended[in.Host])
		})
	}
	return r
}

// mergeGaps returns the union of two lists, without those that a horizon has passed.
func mergeGaps(a, b []Gap, horizon int64) (merged []Gap) {
	for _, next := range slices.SortedFunc(slices.Values(slices.Concat(a, b)), func(a, b Gap) int { return cmp.Compare(a.From, b.From) }) {
		if n := len(merged); n > 0 && next.From <= merged[n-1].To+1 {
			merged[n-1].To = max(merged[n-1].To, next.To)
		} else if next.To > horizon {
			merged = append(merged, next)
		}
	}
	return merged
}
