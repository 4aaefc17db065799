package roster

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sort"
)

// An incarnation that was removed or replaced may run on for any time. If a roster drops one, it keeps a
// few bytes by which to know it again, so that its return still voids the seals that lack it.

// Tombstones are short hashes of the Keys of such incarnations, in order.
type Tombstones []byte

const tombstoneSize = 6

func tombstoneOf(host string, id uint64) []byte {
	sum := sha256.Sum256([]byte(Key(host, id)))
	return sum[:tombstoneSize]
}

func (t Tombstones) has(host string, id uint64) bool {
	if len(t) == 0 {
		return false
	}
	wanted := tombstoneOf(host, id)
	_, found := sort.Find(len(t)/tombstoneSize, func(i int) int { return bytes.Compare(wanted, t[i*tombstoneSize:][:tombstoneSize]) })
	return found
}

// with adds hashes, which may be in any order.
func (t Tombstones) with(more []byte) Tombstones {
	if len(more) == 0 || bytes.Equal(t, more) {
		return t
	}
	all := slices.Collect(slices.Chunk(slices.Concat(t[:len(t)-len(t)%tombstoneSize], more[:len(more)-len(more)%tombstoneSize]), tombstoneSize))
	slices.SortFunc(all, func(a, b Tombstones) int { return bytes.Compare(a, b) })
	return slices.Concat(slices.CompactFunc(all, func(a, b Tombstones) bool { return bytes.Equal(a, b) })...)
}

func mergeTombstones(a, b Tombstones) Tombstones {
	if len(a) == 0 {
		return b
	}
	return a.with(b)
}

// unbury puts back an incarnation that has a tombstone, as one that was removed or replaced at the horizon.
func (r Roster) unbury(host string, id uint64) Roster {
	if _, present := r.incarnation(host, id); present || !r.Tombstones.has(host, id) {
		return r
	}
	t := r.Horizon
	if len(r.IncarnationsOf(host)) > 0 {
		return r.Merge(Roster{Incarnations: []Incarnation{{Host: host, ID: id, Since: t, Until: t}}})
	}
	return r.Merge(Roster{
		Members: []Member{{Host: host, Since: t, Until: t}}, Removals: []Removal{{Host: host, After: t}},
		Incarnations: []Incarnation{{Host: host, ID: id, Since: t}},
	})
}

// earlierBoots returns the incarnations of a host that were replaced before a time, and say nothing that the last
// one to begin before then does not: it has all their addresses, and none ran beside another.
func (r Roster) earlierBoots(host string, t int64) []Incarnation {
	own := r.IncarnationsOf(host)
	var last Incarnation
	for _, in := range own {
		if in.Since < t && in.Since > last.Since {
			last = in
		}
	}
	kept := r.AddressesOf(last)
	uncovered := func(a Address) bool {
		return !slices.ContainsFunc(kept, func(k Address) bool {
			return k.Prefix == a.Prefix && k.Since < t && (a.Claimed || !k.Claimed) && (k.Until == 0 || a.Until != 0 && a.Until <= k.Until)
		})
	}
	return slices.DeleteFunc(slices.Clone(own), func(in Incarnation) bool {
		return in.ID == last.ID || in.Until == 0 || max(in.Since, in.Until, in.Back, in.Running) >= t ||
			slices.ContainsFunc(own, in.Overlaps) || slices.ContainsFunc(r.AddressesOf(in), uncovered)
	})
}

// withoutBuried drops the incarnations that another copy has only as tombstones, with their addresses.
func (r Roster) withoutBuried(other Roster) Roster {
	if len(other.Tombstones) == 0 {
		return r
	}
	buried := func(host string, id uint64, since int64) bool {
		if _, present := other.incarnation(host, id); present || since >= other.Horizon {
			return false
		}
		return other.Tombstones.has(host, id)
	}
	r.Incarnations = slices.DeleteFunc(slices.Clone(r.Incarnations), func(in Incarnation) bool { return buried(in.Host, in.ID, in.Since) })
	r.Addresses = slices.DeleteFunc(slices.Clone(r.Addresses), func(a Address) bool { return buried(a.Host, a.Incarnation, a.Since) })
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
