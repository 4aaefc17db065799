// Package roster says which hosts belong to a cluster, and from what time.
//
// A seal must account for every host that could have recorded anything, so it needs to know
// that no host will turn up later with events from before its cut. A roster gives that promise
// by being closed through a time: a host that joins afterwards begins above it, and makes its
// services stamp above that.
//
// This package is the pure part. Package etcd orders the changes.
package roster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/format"
)

// A Roster is a value: its methods return changed copies. Times are the fleet's, in µs.
type Roster struct {
	Through int64    `json:"through"` // no host can still join at or before this time
	Members []Member `json:"members"` // by host, then time; a host that was fenced and came back has several

	Incarnations []Incarnation `json:"incarnations,omitempty"` // by host, then id
	Removals     []Removal     `json:"removals,omitempty"`     // by host, then time
	Declarations []Declaration `json:"declarations,omitempty"` // by host, then time
	Addresses    Addresses     `json:"addresses,omitempty"`    // by host, then time

	// PeerNames are the operator's statements of which peers are outside the record, by address and then time.
	PeerNames format.PeerNames `json:"peer_names,omitempty"`

	// Horizon, if not 0, says that hosts which left before this time may have been dropped; see Forget.
	Horizon int64 `json:"horizon,omitempty"`
	Gaps    []Gap `json:"gaps,omitempty"`    // later times of which the same holds, in order
	Dropped int64 `json:"dropped,omitempty"` // what those have taken from Height
	// Archived says that a recorder has had an archive in its config. A host may then be dropped only once that has it.
	Archived bool `json:"archived,omitempty"`
}

// A Member is one stretch of time for which a host must account: after Since, through Until.
type Member struct {
	Host  string `json:"host"`
	Since int64  `json:"since"`
	Until int64  `json:"until,omitempty"` // if not 0, the host was fenced, and is absent after this
	// Early, if not 0, is since when the host told 0.5 that its services had run. Nothing sets it now.
	Early int64 `json:"early,omitempty"`
	// Declared says that an operator added the host, and not its agent. Until is then Since.
	Declared bool `json:"declared,omitempty"`
	// Presumed, if not 0, says that up to this time it was declared only in case the recorders had been restored, and had forgotten it.
	// A seal that was stored before such a restore knows better.
	Presumed int64 `json:"presumed,omitempty"`
	// NamedBy is the other host on whose word this one was added, if any.
	NamedBy string `json:"named_by,omitempty"`
	// Recalled, if not 0, is the Since of an earlier membership that the recorders had lost, and an agent remembered.
	Recalled int64 `json:"recalled,omitempty"`
}

// Latest returns a host's latest membership.
func (r Roster) Latest(host string) (Member, bool) {
	end := sort.Search(len(r.Members), func(i int) bool { return r.Members[i].Host > host })
	if end == 0 || r.Members[end-1].Host != host {
		return Member{}, false
	}
	return r.Members[end-1], true
}

// Fenced lists the hosts that were fenced, and have neither joined again nor left.
func (r Roster) Fenced() []string {
	var hosts []string
	for _, m := range r.latestMembers() {
		if m.Until != 0 && !r.left(m) {
			hosts = append(hosts, m.Host)
		}
	}
	return hosts
}

// Join adds a host, unless it is a member already.
func (r Roster) Join(host string, now int64) Roster {
	latest, known := r.Latest(host)
	if known && latest.Until == 0 {
		return r
	}
	return r.Merge(Roster{Members: []Member{{Host: host, Since: max(now, r.Through, latest.Until, r.LastRemoval(host)) + 1}}})
}

// Close promises that no host will join at or before a time.
func (r Roster) Close(through int64) Roster {
	r.Through = max(r.Through, through)
	return r
}

// Fence ends a silent host's membership. The first decision stands.
func (r Roster) Fence(host string, after int64) Roster {
	latest, known := r.Latest(host)
	if !known || latest.Until != 0 {
		return r
	}
	latest.Until = max(after, latest.Since)
	return r.Merge(Roster{Members: []Member{latest}})
}

// Merge returns all that either roster knows. But for Forget a roster only grows, so copies can be merged
// in any order, and a store that lost its latest state is mended by merging in a newer copy.
func (r Roster) Merge(other Roster) Roster {
	r, other = r.following(other).followingGaps(other), other.following(r).followingGaps(r)
	members := slices.Concat(r.Members, other.Members)
	slices.SortFunc(members, func(a, b Member) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Since, b.Since), cmp.Compare(b.Until, a.Until),
			cmp.Compare(b.NamedBy, a.NamedBy), cmp.Compare(b.Recalled, a.Recalled), cmp.Compare(b.Presumed, a.Presumed))
	})
	same := func(a, b Member) bool { return a.Host == b.Host && a.Since == b.Since }
	for i := len(members) - 1; i > 0; i-- {
		if kept, next := &members[i-1], members[i]; same(*kept, next) && next.Early != 0 {
			kept.Early = min(cmp.Or(kept.Early, next.Early), next.Early)
		}
	}
	members = slices.CompactFunc(members, same)
	return Roster{
		Through: max(r.Through, other.Through), Members: members, Horizon: max(r.Horizon, other.Horizon), Dropped: max(r.Dropped, other.Dropped),
		Archived: r.Archived || other.Archived, Gaps: mergeGaps(r.Gaps, other.Gaps, max(r.Horizon, other.Horizon)),
		Incarnations: mergeIncarnations(r.Incarnations, other.Incarnations), Removals: mergeRemovals(r.Removals, other.Removals),
		Declarations: mergeDeclarations(r.Declarations, other.Declarations), Addresses: mergeAddresses(r.Addresses, other.Addresses),
		PeerNames: mergePeerNames(r.PeerNames, other.PeerNames),
	}
}

// Height orders the rosters of one cluster: every change raises it. It is close to Through.
func (r Roster) Height() int64 {
	height := r.Through + r.Dropped + int64(len(r.Members))
	if r.Archived {
		height++
	}
	for _, m := range r.Members {
		if m.Until != 0 {
			height++
		}
		if m.Early != 0 {
			height++
		}
	}
	for _, in := range r.Incarnations {
		height += in.changes()
	}
	for _, removal := range r.Removals {
		height += removal.changes()
	}
	for _, d := range r.Declarations {
		height += 1 + min(d.Until, 1)
	}
	for _, a := range r.Addresses {
		height += 1 + min(a.Until, 1)
	}
	for _, n := range r.PeerNames {
		height += 1 + min(n.Until, 1)
	}
	return height
}

// Encode returns the stored form. Equal rosters have equal forms.
func (r Roster) Encode() []byte {
	b, err := json.Marshal(r.Merge(Roster{}))
	if err != nil {
		panic(err) // strings and integers always encode
	}
	return b
}

// Decode is the inverse of Encode. No bytes at all are the empty roster.
func Decode(b []byte) (Roster, error) {
	var r Roster
	if len(b) > 0 {
		if err := json.Unmarshal(b, &r); err != nil {
			return Roster{}, fmt.Errorf("damaged roster: %w", err)
		}
	}
	return r.Merge(Roster{}), nil
}
