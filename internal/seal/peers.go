package seal

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/store/roster"
)

// Every peer with which a process exchanged untagged bytes is recorded, outside or unknown. A machine that
// should be recorded and has not enrolled looks like any other stranger, so an unknown peer keeps the fleet's
// time from being sealed as a whole. See journal/membership.md.

// A PeerState classifies a peer. Where several apply to one address, the greatest counts.
type PeerState uint8

// The states.
const (
	PeerRecorded PeerState = iota // a recorded process had the other end of its connections
	PeerOutside                   // it is public, or named, or on an enrolled host and not meant to be recorded
	PeerUnknown
)

func (s PeerState) String() string { return [...]string{"recorded", "outside", "unknown"}[s] }

// MarshalText writes s as String does.
func (s PeerState) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// A Peer is an address that is not recorded.
type Peer struct {
	Address format.Endpoint
	Name    string // the operator's, if any
	State   PeerState
	Seen    int64 // the time of its latest traffic, or 0
}

// addressReach is how far from a summary's own time its addresses count, in µs. It allows for stamps that
// differ between the two ends, and for a listener that is slow to accept.
const addressReach = 10_000_000

// peerIndex is what the evidence says of who had each address and each connection.
type peerIndex struct {
	names  format.PeerNames
	owners map[netip.Addr]map[*host]Stretches // when each address was that of an enrolled host
	ranges []hostRange

	connections
	traced map[datagramsFrom]bool // see traceDatagrams
	calls  map[*host]bool         // the hosts whose recorded processes have called one without tags
	late   map[*format.Peer]bool  // the peers whose connections were all dialled by a former owner of their address
}

// A hostRange is a range of addresses that an operator gave to a host.
type hostRange struct {
	host   *host
	prefix netip.Prefix
	held   Stretches
}

// PeerNames returns the names that any cluster has stored. A withdrawal in one cluster ends the earlier statements
// of that name in all, since a cluster that was retired or rebuilt can no longer end its own.
func PeerNames(manifests []Manifest) format.PeerNames {
	var all roster.Roster
	for _, m := range manifests {
		all = all.Merge(roster.Roster{PeerNames: m.Roster.PeerNames})
		for _, seen := range m.Others {
			all = all.Merge(roster.Roster{PeerNames: seen.PeerNames})
		}
	}
	names := slices.Clone(all.PeerNames)
	for i, n := range all.PeerNames {
		for _, ended := range all.PeerNames {
			if n.Until == 0 && ended.Until != 0 && ended.Until >= n.Added && ended.Name == n.Name {
				names[i].Until = min(cmp.Or(names[i].Until, never), ended.Until)
			}
		}
	}
	return names
}

func (v *Verdict) indexPeers(manifests []Manifest) {
	x := &v.peers
	*x = peerIndex{
		names: PeerNames(manifests), owners: map[netip.Addr]map[*host]Stretches{},
		connections: newConnections(v.runUp / 4), calls: map[*host]bool{}, late: map[*format.Peer]bool{},
	}
	for _, h := range v.hosts {
		x.addAddresses(h)
	}
	v.eachPeer(func(h *host, _ *format.Summary, p *format.Peer) { x.add(h, p, x.hostsAt(h, p)) })
	x.finish()
	x.traced = v.traceDatagrams()
	v.eachPeer(func(h *host, _ *format.Summary, p *format.Peer) { x.findFormerClients(h, p) })
	v.eachPeer(func(h *host, _ *format.Summary, p *format.Peer) {
		if x.pair(h, p) {
			x.calls[h] = true
		}
	})
	for address, times := range x.served {
		x.served[address] = times.With()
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
func (x *peerIndex) hostsAt(h *host, p *format.Peer) (hosts []*host) {
	prefix := p.Prefix()
	if prefix.Addr().IsLoopback() && prefix.Bits() >= 8 {
		return []*host{h}
	}
	if prefix.IsSingleIP() {
		for owner, held := range x.owners[prefix.Addr()] {
			if held.covers(p.From, p.To) {
				hosts = append(hosts, owner)
			}
		}
	}
	for _, r := range x.ranges {
		if r.prefix.Bits() <= prefix.Bits() && r.prefix.Overlaps(prefix) && r.held.covers(p.From, p.To) {
			hosts = append(hosts, r.host)
		}
	}
	return hosts
}

// covers reports whether s has every instant from one time through another.
func (s Stretches) covers(from, to int64) bool {
	return slices.ContainsFunc(s, func(in Stretch) bool { return in.From <= from && to <= in.To })
}

// mayBePaired reports whether a recorded process has the opposite end of some connection with the same client port.
func (x *peerIndex) mayBePaired(h *host, p *format.Peer, owners []*host, c format.Connection) bool {
	if p.Port != 0 {
		return len(x.accepted[clientPort{h, c.ClientPort}]) > 0 || !c.Read && len(x.served[p.Endpoint()]) > 0
	}
	if x.late[p] || c.Protocol == format.ProtocolDatagram && x.traced[datagramsFrom{p, c.ClientPort}] {
		return true
	}
	return slices.ContainsFunc(owners, func(client *host) bool { return len(x.dialled[clientPort{client, c.ClientPort}]) > 0 })
}

// isRecorded reports whether a recorded process has the other end of each of a peer's connections. A peer at an
// enrolled host's address is accounted for either way, so no seal rests on how well that is known.
func (x *peerIndex) isRecorded(h *host, p *format.Peer, owners []*host) bool {
	if len(p.Connections) == 0 {
		return false
	}
	if len(owners) > 0 || p.Port == 0 {
		return !slices.ContainsFunc(p.Connections, func(c format.Connection) bool { return !x.mayBePaired(h, p, owners, c) })
	}
	return len(x.unpaired(h, p)) == 0
}

func (x *peerIndex) classify(h *host, s *format.Summary, p *format.Peer) PeerState {
	if p.Public || !s.ListsAddresses { // an agent before 0.6 gives no evidence, and its time is sealed as it was then
		return PeerOutside
	}
	owners := x.hostsAt(h, p)
	switch {
	case x.isRecorded(h, p, owners):
		return PeerRecorded
	case len(owners) > 0 || x.names.Lookup(p.Endpoint(), p.To) != "":
		return PeerOutside
	}
	return PeerUnknown
}

// blockUnknownPeers blocks the time of each unknown peer's traffic.
func (v *Verdict) blockUnknownPeers() {
	hosts := v.hosts
	hasAny := make([]bool, len(hosts))
	parallel.For(len(hosts), func(i int) {
		hosts[i].eachPeer(func(h *host, s *format.Summary, p *format.Peer) {
			hasAny[i] = hasAny[i] || v.peers.classify(h, s, p) == PeerUnknown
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
		if v.peers.classify(h, s, p) != PeerUnknown {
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
		wanted := v.peers.wanted(h, p)
		for _, part := range unknown {
			o := unnamedProcess(part, Partial, format.Process{Host: p.Endpoint().String()}, "it is an unknown peer; enrol its host, or name it with `reprise peers add`")
			o.earlier, o.later = wanted.From < p.From && v.hides(wanted.From), wanted.To > p.To+skew
			v.block(part.From, part.To, o)
		}
	})
}

// PeerReach returns how long after a time some host's summaries may show that an unknown peer of that time is
// recorded, in µs. It is 0 if none can.
func (v *Verdict) PeerReach(from, to int64) int64 {
	if slices.ContainsFunc(v.obstacles, func(o obstacle) bool { return o.later && o.from <= to && o.to >= from }) {
		return v.peers.reach + skew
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

// Peers lists the peers that are not recorded and had traffic between two times, in order of address.
func (v *Verdict) Peers(from, to int64) (peers []Peer) {
	v.eachPeer(func(h *host, s *format.Summary, p *format.Peer) {
		if p.From > to || p.To < from || !p.Prefix().IsValid() {
			return
		}
		state := v.peers.classify(h, s, p)
		// The other end of the latest traffic may be in a summary that has yet to be stored.
		if state == PeerRecorded || p.To > to-addressReach && v.peers.mayBeRecorded(h, p) {
			return
		}
		peers = append(peers, Peer{Address: p.Endpoint(), Name: v.peers.names.Lookup(p.Endpoint(), p.To), State: state, Seen: p.To})
	})
	return MergePeers(peers)
}

// MergePeers returns one entry for each address, in order.
func MergePeers(peers []Peer) []Peer {
	found := map[format.Endpoint]Peer{}
	for _, p := range peers {
		before := found[p.Address]
		found[p.Address] = Peer{Address: p.Address, Name: cmp.Or(p.Name, before.Name), State: max(p.State, before.State), Seen: max(p.Seen, before.Seen)}
	}
	return slices.SortedFunc(maps.Values(found), func(a, b Peer) int {
		return cmp.Or(a.Address.Prefix.Compare(b.Address.Prefix), cmp.Compare(a.Address.Port, b.Address.Port))
	})
}

// mayBeRecorded reports whether a peer's address has had a recorded process at the other end of some connection.
func (x *peerIndex) mayBeRecorded(h *host, p *format.Peer) bool {
	if p.Port != 0 {
		return len(x.served[p.Endpoint()]) > 0
	}
	return slices.ContainsFunc(x.hostsAt(h, p), func(client *host) bool { return x.calls[client] })
}
