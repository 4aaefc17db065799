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
	openings          map[opening]bool
	heard             map[[2]*host]bool        // the first has had traffic that came from an address of the second
	served            map[format.Endpoint]bool // some connection to it, or from it, has a counterpart
	routed            map[*host]bool           // it dialled an address that may lead anywhere, and may be translated to its own on the way
	withheld          bool                     // some process sent a request with no header to an address that may be a proxy's
	relayed           bool                     // some process sent bytes with no header to an address that may pass them on, and they have no counterpart
}

func (v *Verdict) findDoubts() *doubts {
	d := &doubts{
		peerIndex: &v.peers, dialled: map[clientPort]bool{}, accepted: map[clientPort]bool{}, openings: map[opening]bool{},
		heard: map[[2]*host]bool{}, served: map[format.Endpoint]bool{}, routed: map[*host]bool{},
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
		}
	})
	v.eachPeer(func(h *host, _ *format.Summary, p *format.Peer) {
		owners := d.hostsAt(h, p)
		passesOn := p.Port != 0 && len(owners) == 0 && d.mayPassOn(p)
		d.routed[h] = d.routed[h] || passesOn
		for _, c := range p.Connections {
			d.withheld = d.withheld || c.Withheld && d.mayPassOn(p)
			if d.hasCounterpart(h, p, owners, c) {
				d.served[p.Endpoint()] = true
			} else if passesOn && c.Opening != 0 {
				d.relayed = true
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

// hasCounterpart reports whether a recorded process has the opposite end of a connection with the same client port or first bytes.
func (d *doubts) hasCounterpart(h *host, p *format.Peer, owners []*host, c format.Connection) bool {
	switch {
	case d.openings[opening{c.Opening, p.Port == 0}]:
		return true
	case p.Port != 0:
		return d.accepted[clientPort{h, c.ClientPort}]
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
	return d.withheld || d.relayed && !p.Prefix().Addr().IsLoopback()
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
		return d.routed[owner] || c.ClientPort < format.LeastChosenPort && d.heard[[2]*host{owner, h}]
	})
}

// stateOf classifies a peer.
func (d *doubts) stateOf(h *host, s *format.Summary, p *format.Peer) PeerState {
	if !d.accountsFor(h, s, p) {
		return PeerUnknown
	}
	owners := d.hostsAt(h, p)
	isOutside := func(c format.Connection) bool { return !d.explains(h, p, owners, c) }
	if d.isRoute(h, p) || len(p.Connections) > 0 && !slices.ContainsFunc(p.Connections, isOutside) {
		return PeerInside
	}
	return PeerOutside
}

// isRoute reports whether a peer's address was declared as a route, or else has no name and was translated to an enrolled host's.
func (x *peerIndex) isRoute(h *host, p *format.Peer) bool {
	if name := x.names.Find(p.Endpoint(), p.To); name != nil {
		return name.Route
	}
	return slices.ContainsFunc(p.Backends, func(b format.Backend) bool {
		return x.isEnrolled(h, p, b) && x.names.Find(b.Address, p.To) == nil
	})
}
