package simkernel

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// A listener takes an untagged connection for an outside client's, which comes on schedule. But once its client has left its log,
// that makes its own connections. So the recorded ones that it had yet to dial are withdrawn, or each request would be served twice.
//
// One that was made earlier cannot be withdrawn. If it is in a pool, the client may now put any request on it or on a new one. So while
// it is open, new connections to that address stay with the outside too, and the server gets each recorded request once.

// mayHaveAccepted reports whether an accepted connection with the address of a recorded dial may be its other end.
func (n *network) mayHaveAccepted(dial *baseline.Opening, server *socket, listeners []*socket) bool {
	o := server.recorded
	return o.Listener != nil && slices.Contains(listeners, n.sockets[o.Listener]) && o.OpenedAt > dial.OpenedAt-clockError
}

// pairUntagged gives each dial one of the connections that may be its other end, and no two the same, since a port may be used again.
// The latest dial chooses first. It takes the first that was accepted after it, or failing that the last before.
func (n *network) pairUntagged(dials []*baseline.Opening, ends map[*baseline.Opening][]*socket) {
	slices.SortStableFunc(dials, func(a, b *baseline.Opening) int { return cmp.Compare(b.OpenedAt, a.OpenedAt) })
	taken := map[*socket]bool{}
	for _, dial := range dials {
		free := slices.DeleteFunc(ends[dial], func(s *socket) bool { return taken[s] })
		slices.SortStableFunc(free, func(a, b *socket) int { return cmp.Compare(a.recorded.OpenedAt, b.recorded.OpenedAt) })
		for _, server := range free {
			n.untagged[dial] = server
			if server.recorded.OpenedAt >= dial.OpenedAt {
				break
			}
		}
		taken[n.untagged[dial]] = true
	}
}

// isPooled reports whether a recorded connection carried more than one request.
func isPooled(o *baseline.Opening) bool {
	requests := 0
	for _, x := range o.Exchanges {
		requests += min(len(x.Asks), 1)
	}
	return requests > 1 || requests == 1 && o.Opened == 0
}

// withdrawDials takes back the untagged connections that a process made live after the event at which it left its log.
func (n *network) withdrawDials(p *process) {
	listeners := map[*socket]bool{}
	pooledUntil := map[string]uint64{} // by address, the event that closed the last pooled connection which is not withdrawn
	for _, o := range p.Openings {
		s := n.sockets[o]
		if s == nil || !o.Outside() || o.Type != abi.Stream || o.Refused || !o.Dialled() {
			continue
		}
		server, address := n.untagged[o], baseline.Address(o.Remote)
		accepts := func(l *socket) bool { return l.recorded != nil && s.mayBeAcceptedBy(l.recorded, o.OpenedAt-clockError) }
		switch made := o.DialSeq == 0 || o.DialSeq < p.leftAt; {
		case made || server != nil && (server.descriptors > 0 || server.closed || o.DialSeq < pooledUntil[address]):
			if isPooled(o) {
				pooledUntil[address] = max(pooledUntil[address], o.Closed)
			}
		case server != nil:
			server.withdrawn, listeners[n.sockets[server.recorded.Listener]] = true, true
		case !p.unwithdrawn[address] && slices.ContainsFunc(s.candidates(o.Remote, abi.Listening), accepts):
			p.unwithdrawn[address] = true
		}
	}
	for l := range listeners {
		for ; l != nil; l = l.successor {
			l.backlog = slices.DeleteFunc(l.backlog, func(c call) bool { return c.socket.withdrawn })
		}
	}
}

// staysOutside reports whether a new connection to a recorded listener's address is to be answered from the recording. It is if its
// twin still comes to that listener, or was answered by an outside server that shares the port. With no twin, it is like the others in its pool.
func (s *socket) staysOutside() bool {
	p, address := s.owner, s.reaches()
	switch server := p.world.network.untagged[s.twin]; {
	case server != nil:
		return !server.withdrawn
	case s.twin != nil:
		return s.twin.Outside() && wasAnswered(s.twin) && !p.unwithdrawn[address]
	}
	return slices.ContainsFunc(p.sockets, func(other *socket) bool {
		t := other.talk
		return t != nil && t.with != nil && t.with.address == address && len(t.peers) > 0 && isPooled(t.script)
	})
}

// chooseListener returns the listener that takes a connection which the model makes. Where several share an address, it is
// the one that accepted the recorded twin, if that is open.
func (s *socket) chooseListener(first *socket) *socket {
	p, n := s.owner, &s.owner.world.network
	if address := s.reaches(); p.unwithdrawn[address] {
		p.assume(address, "it may serve a request twice, since a recorded connection to it had no tags, and could not be told from an outside client's")
	}
	if server := n.untagged[s.twin]; server != nil {
		if l := n.sockets[server.recorded.Listener]; l.descriptors > 0 {
			return l
		}
	}
	if twin := s.twin; twin != nil && twin.Peer != nil {
		if l := n.sockets[twin.Peer.Listener]; l != nil && l.descriptors > 0 && slices.Contains(s.candidates(s.remote, abi.Listening), l) {
			return l
		}
	}
	return s.sharePort(first)
}

// untaggedLatency is that of a connection whose recorded twin had no tags, and so shows only how long its handshake took. Otherwise it is 0.
func (s *socket) untaggedLatency() int64 {
	if !s.dialled && s.peer != nil {
		s = s.peer
	}
	if o := s.twin; s.owner.world.network.untagged[o] != nil && o.Connected != 0 {
		return max((o.Connected-o.OpenedAt)/2, 1)
	}
	return 0
}
