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
	// Void says that the host was still running: it joined again without having restarted and
	// may have run services, or its logs go on beyond After.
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

// relayLag is how long, in µs, a host that has never joined is taken to have had traffic before another
// passed on its start notice. Its agent says exactly once it joins.
const relayLag = 500_000

// Started notes that a service is starting on a host whose agent said farewell at a time, and has not been
// back. The host is absent from now, until its agent joins or it is removed. It may be called repeatedly.
// A farewell of 0 says that the agent has never joined.
func (r Roster) Started(host string, farewell, now int64) Roster {
	latest, known := r.Latest(host)
	rejoined := slices.ContainsFunc(r.Members, func(m Member) bool { return m.Host == host && !m.Declared && m.Since > farewell })
	switch {
	case !known && farewell > r.Horizon || rejoined:
		return r
	case !known || slices.ContainsFunc(r.RemovalsOf(latest), func(removal Removal) bool { return !removal.Void }):
		since := max(now, r.Through, latest.Until, r.lastRemoval(host)) + 1
		absent := Member{Host: host, Since: since, Until: since, Declared: true}
		if farewell == 0 {
			absent.Early = max(1, since-relayLag)
		}
		return r.Merge(Roster{Members: []Member{absent}})
	case latest.Declared:
		return r
	}
	// It has yet to leave. A void removal uses up the farewell, even if a recorder is acting on it just now.
	return r.Fence(host, farewell).Merge(Roster{Removals: []Removal{{Host: host, After: farewell, Left: true, Void: true}}})
}

// ReplacedAt returns the incarnation that had an address at the time of a farewell, if another machine has
// since run under its host's name.
func (r Roster) ReplacedAt(host, address string, farewell int64) (old Incarnation, found bool) {
	prefix, err := ParseAddress(address)
	if err != nil {
		return old, false
	}
	other := false
	for _, in := range r.IncarnationsOf(host) {
		switch has := slices.ContainsFunc(r.AddressesOf(in), func(a Address) bool { return a.Prefix == prefix }); {
		case !has:
			other = other || in.Until == 0
		case in.Since <= farewell && in.Since > old.Since:
			old, found = in, true
		case in.Since > farewell && in.Until == 0: // the machine is awaited already
			return old, false
		}
	}
	return old, found && other
}

// StartedAt is Started for a machine that ReplacedAt finds. The other machine's promises do not cover it, so
// it becomes an incarnation that is fenced from the start. It may be called repeatedly.
func (r Roster) StartedAt(host, address string, farewell, now int64) Roster {
	if _, found := r.ReplacedAt(host, address, farewell); !found {
		return r
	}
	if latest, _ := r.Latest(host); latest.Declared || slices.ContainsFunc(r.RemovalsOf(latest), func(removal Removal) bool { return !removal.Void }) {
		return r.Started(host, latest.Since, now) // the other machine has gone too
	}
	since := max(now, r.Through) + 1
	absent := Incarnation{Host: host, ID: uint64(since), Since: since, Fenced: since}
	return r.Merge(Roster{Incarnations: []Incarnation{absent}}).addAddresses(Applicant{Host: host, Incarnation: absent.ID, Address: address}, now)
}

// RemovalsOf returns the removals of a membership, in order. There are several if two recorders decided
// at once, or if the host was heard from after the first. The result must not be changed.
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

// voidedAt returns, made void, the removals that had a host off the roster at a time when it was running.
func (r Roster) voidedAt(host string, ran int64) (void []Removal) {
	for _, m := range slices.Backward(r.Members) {
		if m.Host != host || m.Since >= ran {
			continue
		}
		for _, removal := range r.RemovalsOf(m) {
			removal.Void = removal.After < ran
			void = append(void, removal)
		}
		break
	}
	return void
}

func (r Roster) left(m Member) bool {
	return slices.ContainsFunc(r.RemovalsOf(m), func(removal Removal) bool { return removal.Left && !removal.Void })
}

// lastRemoval returns the After of a host's latest removal, or 0.
func (r Roster) lastRemoval(host string) int64 {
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
