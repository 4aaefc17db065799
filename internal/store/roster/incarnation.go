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
// An incarnation ends only by a statement: its own farewell, an operator's removal, or the enrolment of a later boot
// of its machine that names it. Silence, a name or an address ends nothing.
type Incarnation struct {
	Host  string `json:"host"`
	ID    uint64 `json:"id,string"`
	Since int64  `json:"since"`
	// Fenced, if not 0, says that it fell silent while another ran on, and is absent after this time.
	Fenced int64 `json:"fenced,omitempty"`
	// Until, if not 0, says that it has ended. Nothing is expected of it after this time.
	Until int64 `json:"until,omitempty"`
	// Returns counts the times that it joined again, each of which cleared Fenced and Until.
	Returns int64 `json:"returns,omitempty"`
	// Missed and Back, if not 0, are the latest Until that a return cleared, and the time of that return. It was
	// not enrolled between them.
	Missed int64 `json:"missed,omitempty"`
	Back   int64 `json:"back,omitempty"`
	// Resumed, if not 0, is when it last joined after a farewell. That farewell no longer lets its host leave.
	Resumed int64 `json:"resumed,omitempty"`
	// Cloned, if not 0, says that two machines have run as this incarnation since this time.
	Cloned int64 `json:"cloned,omitempty"`
}

// Key names an incarnation of a host.
func Key(host string, id uint64) string { return fmt.Sprintf("%s %x", host, id) }

// An Applicant is an agent that asks to be on the roster.
type Applicant struct {
	Host        string
	Incarnation uint64
	Asked       int64        // when it made the request
	Peers       []Membership // those that were awaited when it last saw the roster
	Addresses   []string     // those of its machine
	Farewell    int64        // if not 0, its last summary was a farewell at this time
	// Predecessors are the earlier incarnations of its machine, which it states to have ended.
	Predecessors []uint64
}

// Admit enrols an agent's host and its incarnation, from a time after the roster's cut.
func (r Roster) Admit(a Applicant, now int64) Roster {
	own := r.IncarnationsOf(a.Host)
	if slices.ContainsFunc(own, func(in Incarnation) bool { return in.ID != a.Incarnation && in.Since >= a.Asked }) {
		return r // the request was delayed, and its sender may have ended since
	}
	_, enrolled := r.incarnation(a.Host, a.Incarnation)
	removals := r.removalsSinceJoin(a.Host)
	if enrolled && slices.ContainsFunc(removals, func(removal Removal) bool { return removal.Left && a.Asked <= removal.After }) {
		return r // the request was delayed, and its sender has said farewell since
	}
	since := max(now, r.Through) + 1
	news := Roster{Members: r.recall(a, since)}
	if a.Incarnation != 0 { // an agent of 0.1 has none
		news.Incarnations = []Incarnation{r.enrol(a, since)}
	}
	removed := slices.ContainsFunc(removals, func(removal Removal) bool { return !removal.Void })
	for _, in := range own {
		if in.ID != a.Incarnation && in.Until == 0 && (removed || slices.Contains(a.Predecessors, in.ID)) {
			in.Until = since
			news.Incarnations = append(news.Incarnations, in)
		}
	}
	return r.Merge(news).EndUnknown(a.Host, a.Predecessors, now).Join(a.Host, now).addAddresses(a, now)
}

// enrol returns an applicant's incarnation as it is once it has joined.
func (r Roster) enrol(a Applicant, since int64) Incarnation {
	in, enrolled := r.incarnation(a.Host, a.Incarnation)
	if !enrolled {
		return Incarnation{Host: a.Host, ID: a.Incarnation, Since: since}
	}
	resumes := a.Farewell != 0 && in.Resumed <= a.Farewell
	if in.Current() && !resumes {
		return in
	}
	if resumes {
		in.Resumed = max(since, a.Farewell+1)
	}
	if in.Until != 0 {
		in.Missed, in.Back = in.Until, since
	}
	in.Returns++
	in.Fenced, in.Until = 0, 0
	return in
}

// JoinedAfter reports whether an incarnation of a host has enrolled, or come back from a farewell, after a time.
func (r Roster) JoinedAfter(host string, t int64) bool {
	return slices.ContainsFunc(r.IncarnationsOf(host), func(in Incarnation) bool { return max(in.Since, in.Resumed) > t })
}

func (r Roster) incarnation(host string, id uint64) (Incarnation, bool) {
	own := r.IncarnationsOf(host)
	if i := slices.IndexFunc(own, func(in Incarnation) bool { return in.ID == id }); i >= 0 {
		return own[i], true
	}
	return Incarnation{}, false
}

// EndSilent ends the incarnations of a host that fell silent while another ran on: those that were fenced, and those
// whose promises are more than lag behind another's. Promised has each one's last promise, by its Key.
func (r Roster) EndSilent(host string, promised map[string]int64, lag, now int64) Roster {
	var ended []Incarnation
	var latest int64
	for _, in := range r.IncarnationsOf(host) {
		latest = max(latest, promised[Key(host, in.ID)])
	}
	for _, in := range r.IncarnationsOf(host) {
		behind := max(in.Since, in.Back, promised[Key(host, in.ID)]) < latest-lag
		if (in.Fenced != 0 || behind) && in.Until == 0 {
			in.Until = max(now, r.Through)
			ended = append(ended, in)
		}
	}
	return r.Merge(Roster{Incarnations: ended})
}

// mostUnknown bounds the incarnations that one request can end without their being on the roster.
const mostUnknown = 64

// EndUnknown ends those of some incarnations that the roster lacks. If the recorders have all lost their disks,
// readers still find such a one in the archive's roster.
func (r Roster) EndUnknown(host string, ids []uint64, now int64) Roster {
	var ended []Incarnation
	for _, id := range ids[:min(len(ids), mostUnknown)] {
		if _, known := r.incarnation(host, id); !known && id != 0 {
			ended = append(ended, Incarnation{Host: host, ID: id, Since: max(now, r.Through), Until: max(now, r.Through)})
		}
	}
	return r.Merge(Roster{Incarnations: ended})
}

// Knows reports whether a host is on the roster, or has been.
func (r Roster) Knows(host string) bool {
	_, known := r.Latest(host)
	return known || r.LastRemoval(host) != 0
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
		last.Since = min(last.Since, next.Since)
		last.Resumed = max(last.Resumed, next.Resumed)
		last.Missed, last.Back = max(last.Missed, next.Missed), max(last.Back, next.Back)
		last.Cloned = min(cmp.Or(last.Cloned, next.Cloned), cmp.Or(next.Cloned, last.Cloned))
		if last.Returns == next.Returns {
			last.Fenced, last.Until = max(last.Fenced, next.Fenced), max(last.Until, next.Until)
		}
	}
	return merged
}
