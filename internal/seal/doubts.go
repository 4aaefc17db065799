package seal

import (
	"slices"

	"reprise.dev/reprise/internal/format"
)

// An address that a seal accounts for may still have a recorded process behind it, which must not be called outside.
// The summaries cannot prove who is at the other end of an untagged connection, but they can show that it may be
// a recorded process. Such a doubt changes only what a peer is called. No seal reads this file.

// A clientPort is what the two ends of a connection see alike, unless a translator replaces it.
type clientPort struct {
	host *host
	port uint16
}

// An opening is the digest of a connection's first bytes, as one of its ends saw them.
type opening struct {
	digest  uint32
	dialled bool
}

// doubts is what the whole fleet's untagged connections have in common.
type doubts struct {
	*peerIndex
	dialled, accepted map[clientPort]bool
	unheaded          map[clientPort]bool // those of dialled that may have had a request with no tag in its header
	openings          map[opening]bool
	heard             map[[2]*host]bool        // the first has had traffic that came from an address of the second
	served            map[format.Endpoint]bool // some connection to it, or from it, has a counterpart
	routed            map[*host]*unnamed       // what it sent to addresses that may lead anywhere; that may be masqueraded on the way
	relayed           unnamed                  // what any host sent to such addresses, and has no counterpart
	withheld          bool                     // some process sent a request with no header to an address that may be a proxy's
}

// unnamed says which sorts of connection were dialled whose messages do not name their sender.
type unnamed struct{ raw, http bool }

func (u *unnamed) add(dialled format.Connection) {
	if dialled.Opening != 0 {
		u.raw, u.http = true, u.http || dialled.HTTP
	}
}

// mayInclude reports whether one of them may be an accepted connection. u may be nil.
func (u *unnamed) mayInclude(accepted format.Connection) bool {
	return u != nil && (u.http || u.raw && !accepted.HTTP)
}

func (v *Verdict) findDoubts() *doubts {
	d := &doubts{
		peerIndex: &v.peers, dialled: map[clientPort]bool{}, accepted: map[clientPort]bool{}, openings: map[opening]bool{},
		unheaded: map[clientPort]bool{}, heard: map[[2]*host]bool{}, served: map[format.Endpoint]bool{}, routed: map[*host]*unnamed{},
	}
	v.eachPeer(func(h *host, _ *format.Summary, p *format.Peer) {
		ports, clients := d.dialled, []*host{h}
		if p.Port == 0 {
			ports, clients = d.accepted, d.hostsAt(h, p)
		}
		for _, client := range clients {
			d.heard[[2]*host{h, client}] = d.heard[[2]*host{h, client}] || p.Port == 0
			for _, c := range p.Connections {
				ports[clientPort{client, c.ClientPort}] = c.ClientPort != 0
			}
		}
		for _, c := range p.Connections {
			d.openings[opening{c.Opening, p.Port != 0}] = c.Opening != 0
			if p.Port != 0 && !c.Headed {
				d.unheaded[clientPort{h, c.ClientPort}] = c.ClientPort != 0
			}
		}
	})
	v.eachPeer(func(h *host, _ *format.Summary, p *format.Peer) {
		owners := d.hostsAt(h, p)
		passesOn := p.Port != 0 && len(owners) == 0 && d.mayPassOn(p)
		if passesOn && d.routed[h] == nil {
			d.routed[h] = new(unnamed)
		}
		for _, c := range p.Connections {
			d.withheld = d.withheld || c.Withheld && d.mayPassOn(p)
			if d.hasCounterpart(h, p, owners, c) {
				d.served[p.Endpoint()] = true
			} else if passesOn {
				d.relayed.add(c)
			}
			if passesOn {
				d.routed[h].add(c)
			}
		}
	})
	return d
}

// mayPassOn reports whether a peer's address may be a translator's or a proxy's.
func (d *doubts) mayPassOn(p *format.Peer) bool {
	name := d.names.Find(p.Endpoint(), p.To)
	return !p.Public && (name == nil || !name.IsEndpoint())
}

// answersForItself reports whether a dialled address is declared as an endpoint, and is no enrolled host's. A port that
// one of its connections shares with another is then only a coincidence.
func (d *doubts) answersForItself(p *format.Peer, owners []*host) bool {
	return len(owners) == 0 && !p.Public && !d.mayPassOn(p)
}

// withoutHeaded returns the doubts that are left for a request with no tag in its header.
func (d doubts) withoutHeaded() *doubts {
	d.dialled = d.unheaded
	return &d
}

// hasCounterpart reports whether a recorded process has the opposite end of a connection with the same client port or first bytes.
func (d *doubts) hasCounterpart(h *host, p *format.Peer, owners []*host, c format.Connection) bool {
	switch {
	case d.openings[opening{c.Opening, p.Port == 0}]:
		return true
	case p.Port != 0:
		return d.accepted[clientPort{h, c.ClientPort}] && !d.answersForItself(p, owners)
	}
	return slices.ContainsFunc(owners, func(client *host) bool { return d.dialled[clientPort{client, c.ClientPort}] })
}

// mayBeRecorded reports whether a recorded process may have the other end of one of a host's connections with a peer.
// The peer may be a proxy that passed it on, and is outside itself.
func (d *doubts) mayBeRecorded(h *host, p *format.Peer, owners []*host, c format.Connection) bool {
	switch {
	case d.explains(h, p, owners, c):
		return true
	case p.Port != 0:
		return c.Withheld && d.mayPassOn(p)
	}
	return d.withheld || d.relayed.mayInclude(c) && !p.Prefix().Addr().IsLoopback()
}

// explains reports whether the recorded processes' own traffic may be all that there is to a connection.
func (d *doubts) explains(h *host, p *format.Peer, owners []*host, c format.Connection) bool {
	switch {
	case d.hasCounterpart(h, p, owners, c):
		return true
	case p.Port != 0: // a server that is paused has yet to accept it
		return !c.Read && d.served[p.Endpoint()]
	case p.Prefix().Addr().IsLoopback():
		return false
	}
	// It was masqueraded from another port, or it is a datagram from a server's port.
	return slices.ContainsFunc(owners, func(owner *host) bool {
		return d.routed[owner].mayInclude(c) && d.mayMasquerade(owner, p) || c.ClientPort < format.LeastChosenPort && !c.HTTP && d.heard[[2]*host{owner, h}]
	})
}

// mayMasquerade reports whether a host may give one of its addresses to connections from another. Of a range, it uses only
// the first two itself, and the rest are its pods'.
func (x *peerIndex) mayMasquerade(owner *host, p *format.Peer) bool {
	ip := p.Prefix().Addr()
	return x.owners[ip][owner] != nil || slices.ContainsFunc(x.ranges, func(r hostRange) bool {
		return r.host == owner && (ip == r.prefix.Addr() || ip == r.prefix.Addr().Next())
	})
}

// stateOf classifies a peer.
func (d *doubts) stateOf(h *host, s *format.Summary, p *format.Peer) PeerState {
	if !d.accountsFor(h, s, p) {
		return PeerUnknown
	}
	owners := d.hostsAt(h, p)
	// A call that was masqueraded names its sender in a header, which the summary does not tie to its connection.
	masquerades := func(owner *host) bool { return d.routed[owner] != nil && d.mayMasquerade(owner, p) }
	mayBeMasqueraded := p.Port == 0 && !p.Prefix().Addr().IsLoopback() && slices.ContainsFunc(owners, masquerades)
	isOutside := func(c format.Connection) bool { return !mayBeMasqueraded && !d.explains(h, p, owners, c) }
	if d.isRoute(h, p) || d.isOnSilentHost(h, p, owners) || len(p.Connections) > 0 && !slices.ContainsFunc(p.Connections, isOutside) {
		return PeerInside
	}
	return PeerOutside
}

// isOnSilentHost reports whether a peer has no name, and is on another host that has not said what its processes did then.
func (x *peerIndex) isOnSilentHost(h *host, p *format.Peer, owners []*host) bool {
	silent := func(owner *host) bool { return owner != h && !owner.reportsOn(p.From) }
	return slices.ContainsFunc(owners, silent) && x.names.Find(p.Endpoint(), p.To) == nil
}

// isRoute reports whether a peer's address was declared as a route, or else has no name and was translated to an enrolled host's.
func (x *peerIndex) isRoute(h *host, p *format.Peer) bool {
	if name := x.nameOf(p, p.Untranslated()); name != nil {
		return name.Route
	}
	return slices.ContainsFunc(p.Backends, func(b format.Backend) bool {
		return x.isEnrolled(h, p, b) && x.names.Find(b.Address, p.To) == nil
	})
}
