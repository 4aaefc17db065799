package seal

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/store/roster"
)

// A machine that should be recorded and has not enrolled looks like any other stranger. So time is sealed as a whole only
// if each private address with which a process exchanged untagged bytes is accounted for: it was an enrolled host's, or
// it has been declared, or the client's kernel says that it led only to such addresses. Ports, times of opening and equal
// bytes never account for one, since a stranger can have the same. See journal/peers.md.

// A PeerState classifies a peer. Where several apply to one address, the greatest counts.
type PeerState uint8

// The states.
const (
	PeerInside  PeerState = iota // it is accounted for, and a recorded process may have the other end of each connection
	PeerOutside                  // it is public, or named, or on an enrolled host and not meant to be recorded
	PeerUnknown                  // it is not accounted for
)

func (s PeerState) String() string { return [...]string{"inside", "outside", "unknown"}[s] }

// MarshalText writes s as String does.
func (s PeerState) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// A Peer is an address with which processes exchanged bytes that had no tags.
type Peer struct {
	Address format.Endpoint
	Name    string // the operator's, if any
	State   PeerState
	Seen    int64 // the time of its latest traffic, or 0
}

// addressReach is how far from a summary's own time its addresses count, in µs. It allows for stamps that
// differ between the two ends, and for a listener that is slow to accept.
const addressReach = 10_000_000

// peerIndex is what the evidence says of who had each address.
type peerIndex struct {
	names  format.PeerNames
	owners map[netip.Addr]map[*host]Stretches // when each address was that of an enrolled host
	ranges []hostRange
}

// A hostRange is a range of addresses that an operator gave to a host.
type hostRange struct {
	host   *host
	prefix netip.Prefix
	held   Stretches
}

// PeerNames returns the names that any cluster has stored. A withdrawal in one cluster ends the earlier statements
// of that name in all, since a cluster that was retired or rebuilt can no longer end its own. But each cluster has its own
// Services, which may be named alike, so another ends one of those only if its cluster is retired, and by its address.
func PeerNames(manifests []Manifest) format.PeerNames {
	var all roster.Roster
	byCluster, isListed := map[string]format.PeerNames{}, map[string]bool{}
	note := func(cluster string, names format.PeerNames) {
		all = all.Merge(roster.Roster{PeerNames: names})
		byCluster[cluster] = append(byCluster[cluster], names...)
	}
	for _, m := range manifests {
		isListed[m.Cluster] = true
		note(m.Cluster, m.Roster.PeerNames)
		for cluster, seen := range m.Others {
			note(cluster, seen.PeerNames)
		}
	}
	clusterOf := map[format.PeerName]string{} // by a statement without its end
	unended := func(n format.PeerName) format.PeerName {
		return format.PeerName{Name: n.Name, Address: n.Address, Added: n.Added}
	}
	for _, cluster := range slices.Sorted(maps.Keys(byCluster)) {
		for _, n := range byCluster[cluster] {
			clusterOf[unended(n)] = cluster
		}
	}
	mayEnd := func(ended, n format.PeerName) bool {
		cluster := clusterOf[unended(n)]
		return !strings.HasPrefix(n.Name, format.ServicePrefix) || cluster == clusterOf[unended(ended)] || !isListed[cluster] && n.Address == ended.Address
	}
	names := slices.Clone(all.PeerNames)
	for i, n := range all.PeerNames {
		for _, ended := range all.PeerNames {
			if n.Until == 0 && ended.Until != 0 && ended.Until >= n.Added && ended.Name == n.Name && mayEnd(ended, n) {
				names[i].Until = min(cmp.Or(names[i].Until, never), ended.Until)
			}
		}
	}
	return names
}

func (v *Verdict) indexPeers(manifests []Manifest) {
	v.peers = peerIndex{names: PeerNames(manifests), owners: map[netip.Addr]map[*host]Stretches{}}
	for _, h := range v.hosts {
		v.peers.addAddresses(h)
	}
}

// eachPeer visits the peers that had untagged traffic.
func (v *Verdict) eachPeer(visit func(*host, *format.Summary, *format.Peer)) {
	for _, h := range v.hosts {
		h.eachPeer(visit)
	}
}

func (h *host) eachPeer(visit func(*host, *format.Summary, *format.Peer)) {
	for _, s := range h.summaries {
		for i := range s.Peers {
			if s.Peers[i].Outside {
				visit(h, s, &s.Peers[i])
			}
		}
	}
}

// addAddresses notes when a host had each of its addresses. Its summaries say so. For time of which none does,
// as while the host is silent, it keeps the addresses that it last listed and those that it enrolled with.
func (x *peerIndex) addAddresses(h *host) {
	held := map[string][]Stretch{}
	var described []Stretch
	latest := map[uint64][]string{} // by incarnation
	for _, s := range h.summaries {
		if !s.ListsAddresses {
			continue
		}
		described = append(described, Stretch{From: s.Since + 1, To: s.Time})
		latest[s.Incarnation] = s.Addresses
		for _, address := range s.Addresses {
			held[address] = append(held[address], Stretch{From: s.Since - addressReach, To: s.Time + addressReach})
		}
	}
	silent := Stretches{}.With(described...).Around(forever, never)
	for _, addresses := range latest {
		for _, address := range addresses {
			held[address] = append(held[address], silent...)
		}
	}
	away := h.offRoster()
	for _, a := range h.addresses {
		enrolled := Stretches{{From: a.Since, To: cmp.Or(a.Until, h.endOf(a.Incarnation))}}
		if a.Incarnation == 0 {
			x.ranges = append(x.ranges, hostRange{host: h, prefix: a.Prefix, held: enrolled.Without(away)})
			continue
		}
		address := a.Prefix.Addr().String()
		held[address] = append(held[address], enrolled.Without(Stretches{}.With(described...))...)
	}
	for address, stretches := range held {
		ip, err := netip.ParseAddr(address)
		if err != nil {
			continue
		}
		if x.owners[ip] == nil {
			x.owners[ip] = map[*host]Stretches{}
		}
		x.owners[ip][h] = Stretches{}.With(stretches...).Without(away)
	}
}

// hostsAt returns the enrolled hosts that had a peer's address throughout its traffic with a host.
func (x *peerIndex) hostsAt(h *host, p *format.Peer) []*host {
	return x.hostsDuring(h, p.Prefix(), p.From, p.To)
}

// hostsDuring returns the enrolled hosts that had some addresses, as h sees them, from one time through another.
func (x *peerIndex) hostsDuring(h *host, prefix netip.Prefix, from, to int64) (hosts []*host) {
	if prefix.Addr().IsLoopback() && prefix.Bits() >= 8 {
		return []*host{h}
	}
	if prefix.IsSingleIP() {
		for owner, held := range x.owners[prefix.Addr()] {
			if held.covers(from, to) {
				hosts = append(hosts, owner)
			}
		}
	}
	for _, r := range x.ranges {
		if r.prefix.Bits() <= prefix.Bits() && r.prefix.Overlaps(prefix) && r.held.covers(from, to) {
			hosts = append(hosts, r.host)
		}
	}
	return hosts
}

// covers reports whether s has every instant from one time through another.
func (s Stretches) covers(from, to int64) bool {
	return slices.ContainsFunc(s, func(in Stretch) bool { return in.From <= from && to <= in.To })
}

// isEnrolled reports whether the far end of some traffic with a peer was on an enrolled host.
func (x *peerIndex) isEnrolled(h *host, p *format.Peer, far format.Backend) bool {
	if len(x.hostsDuring(h, far.Address.Prefix, p.From, p.To)) > 0 {
		return true
	}
	// A TCP connection stays with the machine that had the address when it was made, as when a pod's last bytes are read late.
	// Writes to a host that has been removed since are lost. But if that answers, it still runs, and nothing accounts for it.
	return far.OpenBy != 0 && slices.ContainsFunc(x.hostsDuring(h, far.Address.Prefix, far.OpenBy, far.OpenBy), func(owner *host) bool {
		return !far.Read || len(owner.offRoster().touching(p.From, p.To)) == 0
	})
}

// accountsFor reports whether a peer's traffic may be sealed.
func (x *peerIndex) accountsFor(h *host, s *format.Summary, p *format.Peer) bool {
	if p.Public || !s.ListsAddresses { // an agent before 0.6 gives no evidence, and its time is sealed as it was then
		return true
	}
	return x.isKnown(h, p, p.Untranslated()) || len(p.Backends) > 0 && x.unknownBackend(h, p) == nil
}

// isKnown is isEnrolled, but a name will do too.
func (x *peerIndex) isKnown(h *host, p *format.Peer, far format.Backend) bool {
	return x.isEnrolled(h, p, far) || x.nameOf(p, far) != nil
}

// nameOf returns the statement that applies to the far end of some traffic, or nil. A TCP connection through a Service
// outlives that Service, and still leads where it did.
func (x *peerIndex) nameOf(p *format.Peer, far format.Backend) *format.PeerName {
	if name := x.names.Find(far.Address, p.To); name != nil || far.OpenBy == 0 {
		return name
	}
	if earlier := x.names.Find(far.Address, far.OpenBy); earlier != nil && strings.HasPrefix(earlier.Name, format.ServicePrefix) {
		return earlier
	}
	return nil
}

// unknownBackend returns a private address to which a peer's was translated, and that is not known; or nil.
func (x *peerIndex) unknownBackend(h *host, p *format.Peer) *format.Backend {
	for i, b := range p.Backends {
		if !format.IsPublic(b.Address.Prefix.Addr()) && !x.isKnown(h, p, b) {
			return &p.Backends[i]
		}
	}
	return nil
}

// blockUnknownPeers blocks the time of each unknown peer's traffic.
func (v *Verdict) blockUnknownPeers() {
	hosts := v.hosts
	hasAny := make([]bool, len(hosts))
	parallel.For(len(hosts), func(i int) {
		hosts[i].eachPeer(func(h *host, s *format.Summary, p *format.Peer) {
			hasAny[i] = hasAny[i] || !v.peers.accountsFor(h, s, p)
		})
	})
	for i, h := range hosts {
		if hasAny[i] {
			v.blockUnknownPeersOf(h)
		}
	}
}

func (v *Verdict) blockUnknownPeersOf(h *host) {
	h.eachPeer(func(h *host, s *format.Summary, p *format.Peer) {
		if v.peers.accountsFor(h, s, p) {
			return
		}
		unknown := Stretches{{From: p.From, To: p.To}}.Without(h.unenrolled(s.Incarnation)).Without(v.evidence.Sealed.touching(p.From, p.To))
		// Part of the traffic may be from when the address was an enrolled host's, or had a name.
		for _, held := range v.peers.owners[p.Prefix().Addr()] {
			if p.Prefix().IsSingleIP() {
				unknown = unknown.Without(held)
			}
		}
		for _, n := range v.peers.names {
			if n.Address.Covers(p.Endpoint()) {
				unknown = unknown.Without(Stretches{{From: forever, To: n.Until}})
			}
		}
		for _, part := range unknown {
			o := unnamedProcess(part, Partial, format.Process{Host: p.Endpoint().String()}, v.peers.describeUnknown(h, p))
			o.later = p.Port != 0 // a server that is slow to accept has yet to show its address
			v.block(part.From, part.To, o)
		}
	})
}

// describeUnknown says why a peer is not accounted for, and what to do.
func (x *peerIndex) describeUnknown(h *host, p *format.Peer) string {
	if b := x.unknownBackend(h, p); b != nil {
		return "it is an unknown peer, and led to " + b.Address.String() + "; enrol that host, or name it with `reprise peers add`"
	}
	return "it is an unknown peer; enrol its host, or name it with `reprise peers add`, with --route if it leads to recorded services"
}

// PeerReach returns how long after a time some host's summaries may show that an unknown peer of that time had
// an address of that host, in µs. It is 0 if none can.
func (v *Verdict) PeerReach(from, to int64) int64 {
	if slices.ContainsFunc(v.obstacles, func(o obstacle) bool { return o.later && o.from <= to && o.to >= from }) {
		return addressReach
	}
	return 0
}

// blockUnrecorded blocks the time in which an enrolled host had a process that was told to record, and could not.
func (v *Verdict) blockUnrecorded() {
	for _, h := range v.hosts {
		unrecorded := map[string][]Stretch{} // by cause
		for _, s := range h.summaries {
			if s.Unrecorded != "" {
				unrecorded[s.Unrecorded] = append(unrecorded[s.Unrecorded], Stretches{{From: s.Since + 1, To: s.Time}}.Without(h.unenrolled(s.Incarnation))...)
			}
		}
		for _, cause := range slices.Sorted(maps.Keys(unrecorded)) {
			for _, s := range (Stretches{}).With(unrecorded[cause]...) {
				v.block(s.From, s.To, unnamedProcess(s, Broken, format.Process{Host: h.Name, Cluster: h.Cluster}, cause))
			}
		}
	}
}

// unnamedProcess returns an obstacle that keeps some time from being sealed as a whole, for want of a process that the
// record does not name.
func unnamedProcess(time Stretch, state State, where format.Process, cause string) obstacle {
	return obstacle{
		state: state, reach: reachNobody, cause: cause, wait: Wait{Host: where.Host},
		hole: Hole{Process: where, Hole: format.Hole{From: time.From, To: time.To, Cause: cause}},
	}
}

// Peers lists the peers that had untagged traffic between two times, in order of address.
func (v *Verdict) Peers(from, to int64) (peers []Peer) {
	d := v.findDoubts()
	v.eachPeer(func(h *host, s *format.Summary, p *format.Peer) {
		if p.From > to || p.To < from || !p.Prefix().IsValid() {
			return
		}
		peers = append(peers, Peer{Address: p.Endpoint(), Name: v.peers.names.Lookup(p.Endpoint(), p.To), State: d.stateOf(h, s, p), Seen: p.To})
	})
	return MergePeers(peers)
}

// NamedPeer describes an address by the statement that applies to it, whatever its traffic.
func NamedPeer(address format.Endpoint, statement *format.PeerName) Peer {
	if statement.Route {
		return Peer{Address: address, Name: statement.Name, State: PeerInside}
	}
	return Peer{Address: address, Name: statement.Name, State: PeerOutside}
}

// MergePeers returns one entry for each address, in order.
func MergePeers(peers []Peer) []Peer {
	found := map[format.Endpoint]Peer{}
	for _, p := range peers {
		before := found[p.Address]
		found[p.Address] = Peer{Address: p.Address, Name: cmp.Or(p.Name, before.Name), State: max(p.State, before.State), Seen: max(p.Seen, before.Seen)}
	}
	return slices.SortedFunc(maps.Values(found), func(a, b Peer) int { return a.Address.Compare(b.Address) })
}
