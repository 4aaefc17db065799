package seal

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/store/roster"
)

// A Selection chooses processes by their names, with patterns as for path.Match. An empty one is the whole fleet.
type Selection []string

// Check returns an error if a pattern is malformed.
func (s Selection) Check() error {
	for _, pattern := range s {
		if _, err := path.Match(pattern, ""); err != nil || pattern == "" {
			return fmt.Errorf("%q is not a process's name, or a pattern such as 'booking-*'", pattern)
		}
	}
	return nil
}

// Has reports whether a process is selected.
func (s Selection) Has(name string) bool {
	return len(s) == 0 || slices.ContainsFunc(s, func(pattern string) bool {
		matched, _ := path.Match(pattern, name) // Check reports a malformed one
		return matched || pattern == name
	})
}

// IsAmong reports whether each pattern is just the name of a process that has been found.
func (s Selection) IsAmong(found []Match) bool {
	return !slices.ContainsFunc(s, func(pattern string) bool {
		return strings.ContainsAny(pattern, "*?[") || !slices.ContainsFunc(found, func(m Match) bool { return m.Name == pattern })
	})
}

// A reach says which processes an obstacle costs.
type reach uint8

const (
	reachSubject reach = iota // its subject: one process, or those of a host or of a cluster
	reachAll
	reachNobody   // it stands for something that is not a recorded process, such as an unknown peer
	reachUnlisted // any process may prove to be missing, but none that is recorded lacks anything
	reachCut      // no process lacks anything, but the cut of the whole fleet is not known to be closed
)

// subject returns whose the obstacle is, as closely as that is known.
func (o *obstacle) subject() format.Process {
	switch {
	case o.of != nil:
		return o.of.Process
	case o.state == Broken:
		return o.hole.Process
	}
	return format.Process{Name: o.wait.Process, Host: o.wait.Host, Cluster: o.wait.Cluster}
}

// extent is the obstacle's reach. Disorder, and the unread summaries that may report it, cost every process.
func (o *obstacle) extent() reach {
	if o.reach == reachSubject && o.of == nil && (o.disorders() || o.earlier && o.wait.Host == "") {
		return reachAll
	}
	return o.reach
}

func (o *obstacle) costsAll() bool { return o.extent() == reachAll || o.extent() == reachUnlisted }

// A place is a host, or a whole cluster if it has no Name.
type place = hostid.ID

// residents is what is known of the processes in a place.
type residents struct {
	lives []life
	// unknown says that the place has recorded processes, or may have, and that the evidence names none of them.
	unknown bool
	// earlier has the machines of a host that fell silent before the horizon, though it has others: by the Time of
	// each one's last summary, when that machine ended.
	earlier map[int64]int64
}

// isUnknownFrom reports whether the evidence may lack the name of a process that ran there at an instant or later. r may be nil.
func (r *residents) isUnknownFrom(t int64) bool {
	return r != nil && (r.unknown || slices.ContainsFunc(slices.Collect(maps.Values(r.earlier)), func(ended int64) bool { return ended >= t }))
}

// A life is a process, and a time outside which it did not run.
type life struct {
	format.Process
	Stretch
}

func (v *Verdict) residents(p place) *residents {
	if v.places[p] == nil {
		v.places[p] = new(residents)
	}
	return v.places[p]
}

// gatherPlaces finds which processes each host and each cluster has.
func (v *Verdict) gatherPlaces(manifests []Manifest) {
	v.places = map[place]*residents{}
	for _, m := range manifests {
		unread := m.Roster.Through == 0
		v.residents(place{Cluster: m.Cluster}).unknown = unread
		for _, member := range Sight(manifests, m.Cluster).Members { // one that was removed is absent until then
			v.residents(place{Cluster: m.Cluster, Name: member.Host}).unknown = unread || m.Stored[member.Host] != 0
		}
	}
	for _, s := range v.Summaries() {
		v.residents(s.HostID()).unknown = false
	}
	for _, h := range v.hosts {
		r := v.residents(h.ID)
		for _, in := range h.incarnations {
			last, ended := h.chains[roster.Key(h.Name, in.ID)], cmp.Or(in.Until, never)
			isRead := slices.ContainsFunc(h.summaries, func(s *format.Summary) bool { return s.Incarnation == in.ID })
			if last != 0 && last < v.horizon && ended >= v.horizon && !isRead {
				if r.earlier == nil {
					r.earlier = map[int64]int64{}
				}
				r.earlier[last] = ended
			}
		}
	}
	for _, l := range v.logs {
		known := life{l.Process, Stretch{From: l.parts[0].from, To: never}}
		last := len(l.parts) - 1
		switch {
		case l.parts[last].from == never && last > 0 && l.parts[last-1].run != nil:
			known.To = l.parts[last-1].run.To
		case l.abandoned != nil:
			known.To = max(l.parts[last].from+1, l.abandoned.Since)
		}
		v.addLife(known)
	}
}

func (v *Verdict) addLife(l life) {
	for _, p := range []place{l.HostID(), {Cluster: l.Cluster}} {
		r := v.residents(p)
		r.lives = append(r.lives, l)
	}
}

// A Last is the date of the last summary of a host, or of one of its machines.
type Last struct {
	Host hostid.ID
	Time int64
}

// Unnamed lists those that the evidence lacks, of the hosts that stand in the way between two times.
func (v *Verdict) Unnamed(from, to int64) (lasts []Last) {
	blocking := map[hostid.ID]bool{}
	for _, o := range v.obstacles {
		if subject := o.subject(); subject.Host != "" && o.from <= to && o.to >= from {
			blocking[subject.HostID()] = true
		}
	}
	for _, h := range v.hosts {
		r := v.places[h.ID]
		if !blocking[h.ID] {
			continue
		}
		if _, listed := r.earlier[h.stored]; r.unknown && !listed {
			lasts = append(lasts, Last{h.ID, h.stored})
		}
		for _, time := range slices.Sorted(maps.Keys(r.earlier)) {
			lasts = append(lasts, Last{h.ID, time})
		}
	}
	return lasts
}

// Name tells the verdict which processes such a host ran, by one of those. It changes no state of the whole fleet.
func (v *Verdict) Name(last *format.Summary) {
	known := v.residents(last.HostID())
	known.unknown = false
	delete(known.earlier, last.Time)
	for _, r := range last.Reports {
		if !r.Exited {
			v.addLife(life{r.Process, Stretch{From: forever, To: never}})
		}
	}
}

// A Match is the name of a selected process, and a host that ran one.
type Match struct {
	Name string
	Host hostid.ID
}

// JoinMatches puts some in order, each once.
func JoinMatches(all []Match) []Match {
	slices.SortFunc(all, func(a, b Match) int { return cmp.Or(cmp.Compare(a.Name, b.Name), hostid.Compare(a.Host, b.Host)) })
	return slices.Compact(all)
}

// Selected lists the selected processes that the evidence has.
func (v *Verdict) Selected() (all []Match) {
	for _, r := range v.places {
		for _, l := range r.lives {
			if v.selection.Has(l.Name) {
				all = append(all, Match{l.Name, l.HostID()})
			}
		}
	}
	return JoinMatches(all)
}

// RanSelected reports whether a host is known to have run a selected process. With no selection, every host has.
func (v *Verdict) RanSelected(host hostid.ID) bool {
	r := v.places[host]
	return len(v.selection) == 0 || r != nil && slices.ContainsFunc(r.lives, func(l life) bool { return v.selection.Has(l.Name) })
}

// Only returns the verdict on some processes alone. A host or a cluster stands in their way if it is known to have
// run one of them. If nothing is known of what it runs, it does unless each pattern is the name of a process elsewhere.
// Known has what was Selected in other parts of the same span. It only clears the places that ran none of those.
func (v *Verdict) Only(selection Selection, known ...Match) *Verdict {
	if len(selection) == 0 {
		return v
	}
	only := *v
	only.selection, only.obstacles, only.others = selection, nil, nil
	only.excused = nil
	own := only.Selected()
	byOwn, byAll := v.mayRun(selection, own), v.mayRun(selection, slices.Concat(own, known))
	costs := func(o *obstacle) bool {
		subject := o.subject()
		switch {
		case o.extent() != reachSubject:
			return o.costsAll()
		case subject.Name != "":
			return selection.Has(subject.Name)
		}
		counts := byOwn(subject.HostID(), o.from) && byAll(subject.HostID(), o.from)
		only.lacksNames = only.lacksNames || counts && !only.RanSelected(subject.HostID())
		return counts
	}
	for _, o := range slices.Concat(v.obstacles, v.excused) {
		if costs(&o) {
			only.obstacles = append(only.obstacles, o)
		} else {
			only.others = append(only.others, o)
		}
	}
	only.blockUnclosed()
	return &only
}

// mayRun returns whether a place may run a selected process from an instant on, given those that have been found.
func (v *Verdict) mayRun(selection Selection, found []Match) func(place, int64) bool {
	placed, hosting := selection.IsAmong(found), map[place]bool{}
	for _, m := range found {
		hosting[m.Host], hosting[place{Cluster: m.Host.Cluster}] = true, true
	}
	return func(p place, from int64) bool {
		return hosting[p] || len(found) == 0 || !placed && v.places[p].isUnknownFrom(from)
	}
}

// LacksNames reports whether a host or a cluster stands in the way only because some selected process has not been found.
func (v *Verdict) LacksNames() bool { return v.lacksNames }
