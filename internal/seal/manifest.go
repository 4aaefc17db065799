package seal

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/roster"
)

// A Manifest is one cluster's account of a cut. Each says all that earlier ones did, so a reader
// needs only the latest, and its size depends on the number of hosts and not on uptime.
//
// Manifests state facts that stay true. So any recorder may publish one at any time, and two that
// do so at once do no harm.
type Manifest struct {
	Version int    `json:"version"`
	Cluster string `json:"cluster"`
	// Roster is closed through the cut.
	Roster roster.Roster `json:"roster"`
	// Stored holds, for each host, the Time of a summary that is on a quorum. A host ships in
	// order, so its earlier summaries are too, and all the chunks that they name.
	Stored map[string]int64 `json:"stored"`
	// Chains is Stored for each incarnation, by its roster.Key.
	Chains map[string]int64 `json:"chains,omitempty"`
	// Uploaded holds the Time of each host's last summary with Uploads. No verdict goes by it; it only outdates stored ones.
	Uploaded map[string]int64 `json:"uploaded,omitempty"`
	// Splits is the time in which another cluster was seen to be far ahead of this one.
	Splits Stretches `json:"splits,omitempty"`
	// Leaps is the time that this cluster's cuts passed over in long steps, as after an outage or a wrong restart.
	Leaps Stretches `json:"leaps,omitempty"`
	// Overhangs has an entry, by roster.Key, for each incarnation that has reported disorder beyond its
	// promise: the Time of the last summary that did, and the latest instant that any of them spoils.
	Overhangs map[string]Stretch `json:"overhangs,omitempty"`
	// Disorder has all the time in which any summary said that events may be stamped before their causes.
	Disorder Stretches `json:"disorder,omitempty"`
	// RunUps has each bound on a run-up that the cluster's config has given, in µs, and the latest cut at which it did.
	RunUps map[int64]int64 `json:"run_ups,omitempty"`
	// Groups spans, for each group of recorders but the main one, the Times of the summaries that it has stored.
	Groups map[string]Stretch `json:"groups,omitempty"`
	// Others holds what this cluster last saw of each other one. It matters if one falls silent, or forgets.
	Others map[string]Sighting `json:"others,omitempty"`
}

// Vouches reports whether a host's time in Stored speaks for one of its summaries. Those that
// relieve a backlog repeat the Time of the last promise, and come after it.
func Vouches(stored int64, s *format.Summary) bool { return s.Time <= stored && s.Since < stored }

// A Sighting is what one cluster knows of another.
type Sighting struct {
	// Roster is closed through its latest cut. This copy outlives the loss of all its recorders.
	roster.Roster
	// Fenced is a decision to do without the cluster, since no cut was seen from this time on, for
	// long. It falls if anyone has seen one, so neither a cut link nor one bad observer can fence.
	Fenced int64 `json:"fenced,omitempty"`
	// Listed is the latest cut at which the cluster was in a publisher's config.
	Listed int64 `json:"listed,omitempty"`
}

// Sighting is what another cluster learns from m.
func (m Manifest) Sighting() Sighting {
	m.Roster.Incarnations, m.Roster.Addresses = nil, nil // they are of no use without the cluster's own summaries
	return Sighting{Roster: m.Roster}
}

// Hosts lists every host that the cluster is known to have had, and has not removed.
func (s Sighting) Hosts() (hosts []string) {
	for _, member := range s.Members {
		if len(s.RemovalsOf(member)) == 0 {
			hosts = append(hosts, member.Host)
		}
	}
	return slices.Compact(hosts)
}

// Forgotten lists the members that others have seen, and that m lacks though its cut is past their
// joining. Only a cluster that has lost every disk forgets one. They count as fenced all along, so
// that their time is sealed only by their own promises.
func (m Manifest) Forgotten(seen Sighting) (members []roster.Member) {
	type key struct {
		host  string
		since int64
	}
	known := map[key]bool{}
	for _, member := range m.Roster.Members {
		known[key{member.Host, member.Since}] = true
	}
	for _, member := range seen.Members {
		if member.Since < m.Roster.Through && !known[key{member.Host, member.Since}] {
			member.Until = member.Since
			members = append(members, member)
		}
	}
	return members
}

// Merge returns all that either sighting says.
func (s Sighting) Merge(other Sighting) Sighting {
	return Sighting{Roster: s.Roster.Merge(other.Roster), Fenced: max(s.Fenced, other.Fenced), Listed: max(s.Listed, other.Listed)}
}

// IsFenced reports whether a decision to do without the cluster stands.
func (s Sighting) IsFenced() bool { return s.Fenced > s.Through }

// Sight returns all that the manifests of a fleet say of one of its clusters.
func Sight(manifests []Manifest, cluster string) (s Sighting) {
	for _, m := range manifests {
		if s = s.Merge(m.Others[cluster]); m.Cluster == cluster {
			s = s.Merge(m.Sighting())
		}
	}
	return s
}

// Merge returns all that either of a cluster's manifests says.
func (m Manifest) Merge(other Manifest) Manifest {
	stored, chains, others := map[string]int64{}, map[string]int64{}, map[string]Sighting{}
	both := []Manifest{m, other}
	m.Overhangs, m.RunUps, m.Groups, m.Uploaded = nil, nil, nil, nil
	for _, from := range both {
		for group, held := range from.Groups {
			m.NoteGroup(group, held)
		}
		for runUp, through := range from.RunUps {
			m.addRunUp(runUp, through)
		}
		for key, s := range from.Overhangs {
			m.addOverhang(key, s)
		}
		for host, t := range from.Uploaded {
			m.NoteUpload(host, t)
		}
		for key, t := range from.Chains {
			chains[key] = max(chains[key], t)
		}
		for host, t := range from.Stored {
			stored[host] = max(stored[host], t)
		}
		for cluster, s := range from.Others {
			others[cluster] = others[cluster].Merge(s)
		}
	}
	m.Roster, m.Stored, m.Others = m.Roster.Merge(other.Roster), stored, others
	m.Chains, m.Splits, m.Leaps = chains, m.Splits.With(other.Splits...), m.Leaps.With(other.Leaps...)
	m.NoteDisorder(other.Disorder...)
	m.dropForgotten()
	return m
}

// dropForgotten deletes the promises of the hosts that the roster has forgotten.
func (m Manifest) dropForgotten() {
	if m.Roster.IsWhole() {
		return
	}
	known := map[string]bool{}
	for _, member := range m.Roster.Members {
		known[member.Host] = true
	}
	for _, in := range m.Roster.Incarnations {
		known[roster.Key(in.Host, in.ID)] = true
	}
	forgotten := func(key string, t int64) bool { return !known[key] && m.Roster.HasForgotten(t+1) }
	maps.DeleteFunc(m.Stored, forgotten)
	maps.DeleteFunc(m.Chains, forgotten)
	maps.DeleteFunc(m.Uploaded, forgotten)
	maps.DeleteFunc(m.Overhangs, func(key string, s Stretch) bool { return forgotten(key, s.To) })
}

// Settled is the latest time that the cluster, and each of its hosts that is not fenced, has
// accounted for, if only by saying that it is lost.
func (m Manifest) Settled() int64 {
	t := m.Roster.Through
	for _, member := range m.Roster.Members {
		if member.Until == 0 && len(m.Roster.RemovalsOf(member)) == 0 {
			t = min(t, m.Heard(member))
		}
	}
	return t
}

// NoteGroup records that a group has stored summaries of some Times.
func (m *Manifest) NoteGroup(group string, held Stretch) {
	if m.Groups == nil {
		m.Groups = map[string]Stretch{}
	}
	if old, known := m.Groups[group]; known {
		held = Stretch{From: min(old.From, held.From), To: max(old.To, held.To)}
	}
	m.Groups[group] = held
}

// NoteUpload records that a host's summary of some Time has Uploads.
func (m *Manifest) NoteUpload(host string, time int64) {
	if m.Uploaded == nil {
		m.Uploaded = map[string]int64{}
	}
	m.Uploaded[host] = max(m.Uploaded[host], time)
}

// NoteRunUp records the bound on a run-up that is in force at the cut.
func (m *Manifest) NoteRunUp(runUp int64) { m.addRunUp(runUp, m.Roster.Through) }

func (m *Manifest) addRunUp(runUp, through int64) {
	if m.RunUps == nil {
		m.RunUps = map[int64]int64{}
	}
	m.RunUps[runUp] = max(m.RunUps[runUp], through)
}

// LongestRunUp returns the greatest bound that any time from an instant on may have been sealed under, or 0 if none
// is recorded. A segment that began under one setting can last into the next.
func (m Manifest) LongestRunUp(from int64) (longest int64) {
	for runUp, through := range m.RunUps {
		if from <= through+runUp {
			longest = max(longest, runUp)
		}
	}
	return longest
}

// Heard is the time up to which a member has accounted for itself.
func (m Manifest) Heard(member roster.Member) int64 { return max(m.Stored[member.Host], member.Since) }

// StoredThrough is the time up to which all that a host has recorded is stored. Unlike Heard, it does not move when a
// host that was fenced joins again: that one may still have a spool.
func (m Manifest) StoredThrough(host string) int64 {
	through, owesNothing := m.Stored[host], true
	first := sort.Search(len(m.Roster.Members), func(i int) bool { return m.Roster.Members[i].Host >= host })
	for _, member := range m.Roster.Members[first:] {
		if member.Host != host {
			break
		}
		if owesNothing {
			through = max(through, member.Since)
		}
		owesNothing = m.Removal(member).Left || owesNothing && member.Declared
	}
	return through
}

// Encode returns the stored form. Equal manifests have equal forms.
func (m Manifest) Encode() []byte {
	m.Version = format.Version1
	b, err := json.Marshal(m)
	if err != nil {
		panic(err) // strings and integers always encode
	}
	return b
}

// ParseManifest is the inverse of Encode.
func ParseManifest(b []byte) (Manifest, error) {
	var m Manifest
	if err := json.Unmarshal(b, &m); err != nil {
		return Manifest{}, fmt.Errorf("%w manifest: %v", format.ErrMalformed, err)
	}
	if m.Version != format.Version1 {
		return Manifest{}, fmt.Errorf("manifest of version %d: %w", m.Version, format.ErrVersion)
	}
	return m.Merge(Manifest{}), nil
}
