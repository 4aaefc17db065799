package roster

import (
	"cmp"
	"fmt"
	"slices"
)

// An Incarnation is one host folder on one boot of a machine. A host usually has one at a time. It
// has two if a machine is cloned, or is replaced while it still runs, and each must then account
// for its own time.
//
// A new incarnation is presumed to replace those of its host whose data folder or address it has. One
// that is still running sees that, and joins again, which undoes the replacement.
type Incarnation struct {
	Host  string `json:"host"`
	ID    uint64 `json:"id,string"`
	Since int64  `json:"since"`
	// Fenced, if not 0, says that it fell silent while another ran on, and is absent after this time.
	Fenced int64 `json:"fenced,omitempty"`
	// Until, if not 0, says that it was replaced or removed. Nothing is expected of it after this time.
	Until int64 `json:"until,omitempty"`
	// Returns counts the times that it joined again, each of which cleared Fenced and Until, and those that it set Running.
	Returns int64 `json:"returns,omitempty"`
	// Missed and Back, if not 0, are its first Until and the latest return that cleared one. Time between
	// them may have been sealed without it.
	Missed int64 `json:"missed,omitempty"`
	Back   int64 `json:"back,omitempty"`
	// Cloned, if not 0, says that two machines have run as this incarnation since this time.
	Cloned int64 `json:"cloned,omitempty"`
	// Running, if not 0, is the latest time at which it is known from a notice to have run services.
	Running int64 `json:"running,omitempty"`
}

// Key names an incarnation of a host.
func Key(host string, id uint64) string { return fmt.Sprintf("%s %x", host, id) }

// An Applicant is an agent that asks to be on the roster.
type Applicant struct {
	Host        string
	Incarnation uint64
	Asked       int64    // when it made the request
	Peers       []string // the hosts that it last saw on the roster
	Early       int64    // if not 0, its services have been running since this time
	Idle        bool     // no service has begun on it since its farewell
	Ran         int64    // if not 0, it was running at this time
	Succeeds    uint64   // the incarnation that last used its data folder
	Address     string   // the IP address that the request came from, if that is known
	Claimed     []string // the addresses that it says its machine has

	// Forgotten are hosts that it saw join after ForgottenSince, and that the recorders no longer know.
	Forgotten      []string
	ForgottenSince int64
}

// Admit joins an agent's host and its incarnation.
func (r Roster) Admit(a Applicant, now int64) Roster {
	r = r.recall(a)
	own := r.IncarnationsOf(a.Host)
	if slices.ContainsFunc(own, func(in Incarnation) bool { return in.ID != a.Incarnation && in.Since >= a.Asked }) {
		return r // the request was delayed, and its sender may have been replaced since
	}
	_, known := r.Latest(a.Host)
	i := slices.IndexFunc(own, func(in Incarnation) bool { return in.ID == a.Incarnation })
	news := Roster{Removals: r.voidedAt(a.Host, a.Ran)}
	for _, removal := range r.removalsSinceJoin(a.Host) {
		if removal.Left && i >= 0 && a.Asked <= removal.After {
			return r // the request was delayed, and its sender has said farewell since
		}
		removal.Void = i >= 0 && !a.Idle
		news.Removals = append(news.Removals, removal)
	}
	switch since := max(now, r.Through) + 1; {
	case a.Incarnation == 0: // the agent is of version 0.1
	case i < 0:
		news.Incarnations = []Incarnation{{Host: a.Host, ID: a.Incarnation, Since: since}}
		for _, in := range own {
			if in.Until == 0 && r.replaces(a, in) {
				in.Until = since
				news.Incarnations = append(news.Incarnations, in)
			}
		}
	case !own[i].Current():
		back := Incarnation{Host: a.Host, ID: a.Incarnation, Since: own[i].Since, Returns: own[i].Returns + 1}
		if own[i].Until != 0 {
			back.Missed, back.Back = own[i].Until, since
		}
		news.Incarnations = []Incarnation{back}
	}
	// An agent remembers a roster that lacks it only if every recorder has lost its disk, or beyond
	// the horizon. In the first case the other hosts may still be running, and must be awaited.
	allowed := r.allowanceOf(a.Host)
	for _, peer := range a.Peers {
		if !known && r.Horizon == 0 && peer != a.Host && !r.Knows(peer) && allowed.take(peer, false) {
			news.Members = append(news.Members, Member{Host: peer, Since: max(now, r.Through) + 1, NamedBy: a.Host})
		}
	}
	for _, peer := range a.Forgotten {
		if own, listed := r.Latest(a.Host); listed && !r.Knows(peer) && allowed.take(peer, true) {
			since := max(now, r.Through) + 1
			news.Members = append(news.Members, Member{Host: peer, Since: since, Early: min(max(a.ForgottenSince, own.Since), since), NamedBy: a.Host})
		}
	}
	r = r.Merge(news).Join(a.Host, now).addAddresses(a, now)
	if joined, _ := r.Latest(a.Host); a.Early > 0 && a.Early <= joined.Since && joined.Early == 0 {
		joined.Early = a.Early
		r = r.Merge(Roster{Members: []Member{joined}})
	}
	return r
}

// replaces reports whether a new incarnation is taken to be the successor of an older one. One with
// another data folder and another address is another machine, and the older one may still be running.
func (r Roster) replaces(a Applicant, older Incarnation) bool {
	prefix, err := ParseAddress(a.Address)
	if err != nil || a.Succeeds == older.ID || slices.ContainsFunc(r.removalsSinceJoin(a.Host), func(r Removal) bool { return !r.Void }) {
		return true
	}
	own := r.AddressesOf(older)
	return len(own) == 0 || slices.ContainsFunc(own, func(known Address) bool { return known.Prefix == prefix })
}

// EndFenced ends the incarnations of a host that fell silent while another ran on.
func (r Roster) EndFenced(host string, now int64) Roster {
	var ended []Incarnation
	for _, in := range r.IncarnationsOf(host) {
		if in.Fenced != 0 && in.Until == 0 {
			in.Until = max(now, r.Through)
			ended = append(ended, in)
		}
	}
	return r.Merge(Roster{Incarnations: ended})
}

// Knows reports whether a host is on the roster, or has been.
func (r Roster) Knows(host string) bool {
	_, known := r.Latest(host)
	return known || r.lastRemoval(host) != 0
}

// Current reports whether the incarnation is neither fenced nor ended.
func (in Incarnation) Current() bool { return in.Fenced == 0 && in.Until == 0 }

// Overlaps reports whether two incarnations of a host were on the roster at the same time.
func (in Incarnation) Overlaps(other Incarnation) bool {
	return in.ID != other.ID && (other.Until == 0 || in.Since < other.Until) && (in.Until == 0 || other.Since < in.Until)
}

// IncarnationsOf returns a host's incarnations. The result must not be changed.
func (r Roster) IncarnationsOf(host string) []Incarnation {
	first, _ := slices.BinarySearchFunc(r.Incarnations, host, func(in Incarnation, host string) int { return cmp.Compare(in.Host, host) })
	end := first
	for end < len(r.Incarnations) && r.Incarnations[end].Host == host {
		end++
	}
	return r.Incarnations[first:end:end]
}

// Present returns the Key of each current incarnation of each host that is a member now. A host that
// has none has the incarnation 0.
func (r Roster) Present() (keys []string) {
	for _, m := range r.Members {
		if m.Until != 0 {
			continue
		}
		before := len(keys)
		for _, in := range r.IncarnationsOf(m.Host) {
			if in.Current() {
				keys = append(keys, Key(in.Host, in.ID))
			}
		}
		if len(keys) == before {
			keys = append(keys, Key(m.Host, 0))
		}
	}
	return keys
}

// changes rises with each change to the incarnation.
func (in Incarnation) changes() int64 {
	return 1 + 3*in.Returns + min(max(in.Fenced, 0), 1) + min(max(in.Until, 0), 1) + min(max(in.Cloned, 0), 1)
}

func mergeIncarnations(a, b []Incarnation) (merged []Incarnation) {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b Incarnation) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.ID, b.ID), cmp.Compare(b.Returns, a.Returns))
	})
	for _, next := range all {
		n := len(merged)
		if n == 0 || merged[n-1].Host != next.Host || merged[n-1].ID != next.ID {
			merged = append(merged, next)
			continue
		}
		last := &merged[n-1]
		last.Since, last.Back, last.Running = min(last.Since, next.Since), max(last.Back, next.Back), max(last.Running, next.Running)
		last.Missed = min(cmp.Or(last.Missed, next.Missed), cmp.Or(next.Missed, last.Missed))
		last.Cloned = min(cmp.Or(last.Cloned, next.Cloned), cmp.Or(next.Cloned, last.Cloned))
		if last.Returns == next.Returns {
			last.Fenced, last.Until = max(last.Fenced, next.Fenced), max(last.Until, next.Until)
		}
	}
	return merged
}
