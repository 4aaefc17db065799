package roster

import (
	"cmp"
	"math"
	"slices"
)

// A Removal is the decision to seal time without a host, from After until the host next joins. It
// needs no Member beside it, so a cluster can remove a host that only its archive remembers.
type Removal struct {
	Host  string `json:"host"`
	After int64  `json:"after"`
	// Left says that the host asked for this, and that it had accounted for all its time.
	Left bool `json:"left,omitempty"`
	// Void says that 0.5 withdrew the removal. Nothing sets it now: a removal is final.
	Void bool `json:"void,omitempty"`
}

// Remove takes a host off the roster after a time.
func (r Roster) Remove(host string, after int64, left bool) Roster {
	latest, _ := r.Latest(host)
	if left {
		r = r.Fence(host, after)
	} else {
		r = r.Fence(host, latest.Since) // its promises count all the same
	}
	return r.Merge(Roster{Removals: []Removal{{Host: host, After: max(after, latest.Since), Left: left}}})
}

// RemovalsOf returns the removals of a membership, in order. There are several if two recorders decided
// at once, or if the first is void. The result must not be changed.
func (r Roster) RemovalsOf(m Member) []Removal {
	next, _ := slices.BinarySearchFunc(r.Members, Member{Host: m.Host, Since: m.Since + 1}, compareMembers)
	back := int64(math.MaxInt64)
	if next < len(r.Members) && r.Members[next].Host == m.Host {
		back = r.Members[next].Since
	}
	first, _ := slices.BinarySearchFunc(r.Removals, Removal{Host: m.Host, After: m.Since}, compareRemovals)
	end, _ := slices.BinarySearchFunc(r.Removals, Removal{Host: m.Host, After: back}, compareRemovals)
	return r.Removals[first:end:end]
}

// removalsSinceJoin returns the removals of a host since its agent last joined.
func (r Roster) removalsSinceJoin(host string) (removals []Removal) {
	for _, m := range slices.Backward(r.Members) {
		if m.Host != host {
			continue
		}
		if removals = append(removals, r.RemovalsOf(m)...); !m.Declared {
			break
		}
	}
	return removals
}

func (r Roster) left(m Member) bool {
	return slices.ContainsFunc(r.RemovalsOf(m), func(removal Removal) bool { return removal.Left && !removal.Void })
}

// LastRemoval returns the After of a host's latest removal, or 0.
func (r Roster) LastRemoval(host string) int64 {
	for _, removal := range slices.Backward(r.Removals) {
		if removal.Host == host {
			return removal.After
		}
	}
	return 0
}

// changes counts the changes of the roster that made r what it is.
func (r Removal) changes() int64 {
	if r.Void {
		return 2
	}
	return 1
}

func compareMembers(a, b Member) int {
	return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Since, b.Since))
}

func compareRemovals(a, b Removal) int {
	return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.After, b.After))
}

func mergeRemovals(a, b []Removal) (merged []Removal) {
	for _, next := range slices.SortedFunc(slices.Values(slices.Concat(a, b)), compareRemovals) {
		if n := len(merged); n > 0 && compareRemovals(merged[n-1], next) == 0 {
			merged[n-1].Left = merged[n-1].Left && next.Left
			merged[n-1].Void = merged[n-1].Void || next.Void
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
