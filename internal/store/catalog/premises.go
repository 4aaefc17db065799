package catalog

import (
	"encoding/json"
	"net/netip"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/roster"
)

// A verdict is a function of the manifests and of some summaries. Summaries never change, so a stored verdict is out of date only
// if the manifests now say something else of its time, or vouch for summaries that it lacked.
//
// Invariant: the premises of a head have all of that, and nothing that only bears on later time. So a head stands while
// hosts join, are fenced and are removed afterwards. Rosters are copied whole and then dated back, so a new field counts unless it is left out.

// premises identifies what the manifests say that bears on a head.
func (v *view) premises(h *head) format.Hash {
	var said []any
	for _, name := range seal.PeerNames(v.manifests) {
		if slices.ContainsFunc(h.Peers, name.Address.Prefix.Overlaps) {
			said = append(said, name)
		}
	}
	for _, absence := range seal.Absences(v.manifests, h.From, h.To) {
		if v.backlogs[absence] <= h.To {
			said = append(said, absence)
		}
	}
	for _, m := range slices.SortedFunc(slices.Values(v.manifests), func(a, b seal.Manifest) int { return strings.Compare(a.Cluster, b.Cluster) }) {
		m = m.Known(seal.Sight(v.manifests, m.Cluster))
		since := h.From - h.RunUp
		said = append(said, max(h.RunUp, m.LongestRunUp(h.From)), m.Disproved().Within(since, h.Reach), m.Disorder.Within(since, h.Reach))
		for _, host := range h.Uploaders {
			if host.Cluster == m.Cluster {
				said = append(said, m.Uploaded[host.Name])
			}
		}
		for _, host := range hostsOf(m.Roster) {
			// A host that has not accounted for all that was read can still add to it, and so can its fate.
			unsettled := m.Stored[host] < h.To+slack.Microseconds() || slices.Contains(h.Silent, hostid.ID{Cluster: m.Cluster, Name: host})
			if own := historyOf(m, host, h.Reach, unsettled); own != nil && !own.endedBefore(since-h.RunUp) {
				said = append(said, own)
			}
		}
	}
	text, _ := json.Marshal(said) // strings and integers always encode
	return format.Sum(text)
}

// mostPeers bounds the addresses in a head, which every listing of spans reads.
const mostPeers = 512

// enclosing returns in order at most mostPeers ranges that hold all of some others.
func enclosing(ranges []netip.Prefix) []netip.Prefix {
	for shorter := 0; ; shorter = 2 {
		for i, p := range ranges {
			ranges[i] = netip.PrefixFrom(p.Addr(), max(p.Bits()-shorter, 0)).Masked()
		}
		slices.SortFunc(ranges, netip.Prefix.Compare)
		if ranges = slices.Compact(ranges); len(ranges) <= mostPeers {
			return ranges
		}
	}
}

func hostsOf(r roster.Roster) (hosts []string) {
	for _, member := range r.Members {
		hosts = append(hosts, member.Host)
	}
	return slices.Compact(hosts)
}

// A hostHistory is what a manifest says of one host.
type hostHistory struct {
	Members      []roster.Member
	Removals     []roster.Removal
	Incarnations []roster.Incarnation
	Addresses    []roster.Address
	Promises     []int64 // its Stored and its Chains, where those can still matter
}

// historyOf returns a host's history as it was at some time, or all of it if the host is unsettled. It is nil if the host had not joined.
func historyOf(m seal.Manifest, host string, at int64, unsettled bool) *hostHistory {
	var h hostHistory
	hasCome := func(t int64) bool { return t <= at || unsettled && len(h.Members) > 0 }
	dateBack := func(times ...*int64) {
		for _, t := range times {
			if !hasCome(*t) {
				*t = 0
			}
		}
	}
	first, _ := slices.BinarySearchFunc(m.Roster.Members, host, func(member roster.Member, host string) int { return strings.Compare(member.Host, host) })
	for _, member := range m.Roster.Members[first:] {
		if member.Host != host || !hasCome(member.Since) && (member.Recalled == 0 || member.Recalled > at) {
			break
		}
		h.Members = append(h.Members, member)
		own := &h.Members[len(h.Members)-1]
		if removal := m.Removal(member); removal.After != 0 && hasCome(removal.After) {
			h.Removals = append(h.Removals, removal)
		} else if removal.After != 0 && own.Until == own.Since && !own.Declared { // which the removal set
			own.Until = 0
		}
		dateBack(&own.Until)
	}
	if len(h.Members) == 0 {
		return nil
	}
	if unsettled {
		h.Promises = append(h.Promises, m.Stored[host])
	}
	incarnations := m.Roster.IncarnationsOf(host)
	for _, in := range incarnations {
		if !hasCome(in.Since) {
			continue
		}
		if chain := m.Chains[roster.Key(host, in.ID)]; len(incarnations) > 1 && chain < at {
			h.Promises = append(h.Promises, chain)
		} else {
			in.Returns, in.Resumed = 0, 0
			dateBack(&in.Fenced, &in.Until, &in.Missed, &in.Back, &in.Cloned)
		}
		h.Incarnations = append(h.Incarnations, in)
	}
	for _, a := range m.Roster.Addresses {
		if a.Host == host && hasCome(a.Since) {
			dateBack(&a.Until)
			h.Addresses = append(h.Addresses, a)
		}
	}
	return &h
}

// endedBefore reports whether the host was removed before a time, and has not been heard of since. A roster may forget such a host.
func (h *hostHistory) endedBefore(t int64) bool {
	if len(h.Removals) == 0 {
		return false
	}
	last := h.Removals[len(h.Removals)-1].After
	return last < t && h.Members[len(h.Members)-1].Since <= last && !slices.ContainsFunc(h.Promises, func(p int64) bool { return p >= t })
}
