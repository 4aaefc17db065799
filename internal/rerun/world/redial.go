package world

import (
	"slices"

	"reprise.dev/reprise/internal/rerun/past"
	"reprise.dev/reprise/internal/shim/abi"
)

// A listener takes an untagged connection for an outside client's, which comes on schedule. But once its client has left its log,
// that makes its own connections. So the recorded ones that it had yet to dial are withdrawn, or each request would be served twice.

// noteUntagged takes an accepted connection that has the address of a recorded dial. A port may be used again, so the first after the dial is kept.
func (n *network) noteUntagged(dial *past.Opening, server *socket, listeners []*socket) {
	o, known := server.recorded, n.untagged[dial]
	if o.Listener != nil && slices.Contains(listeners, n.sockets[o.Listener]) && o.OpenedAt > dial.OpenedAt-clockError &&
		(known == nil || o.OpenedAt < known.recorded.OpenedAt) {
		n.untagged[dial] = server
	}
}

// withdrawDials takes back the untagged connections that a process made live after the event at which it left its log.
func (n *network) withdrawDials(p *process) {
	listeners := map[*socket]bool{}
	for _, o := range p.Openings {
		s := n.sockets[o]
		if s == nil || !o.Outside() || o.Type != abi.Stream || o.Refused || o.DialSeq == 0 || o.DialSeq < p.leftAt {
			continue
		}
		server := n.untagged[o]
		if server != nil && server.descriptors == 0 && !server.closed {
			server.withdrawn, listeners[n.sockets[server.recorded.Listener]] = true, true
			continue
		}
		accepts := func(l *socket) bool { return l.recorded != nil && s.mayBeAcceptedBy(l.recorded, o.OpenedAt-clockError) }
		if server != nil || !p.unwithdrawn[past.Address(o.Remote)] && slices.ContainsFunc(s.candidates(o.Remote, abi.Listening), accepts) {
			p.unwithdrawn[past.Address(o.Remote)] = true
		}
	}
	for l := range listeners {
		for ; l != nil; l = l.successor {
			l.backlog = slices.DeleteFunc(l.backlog, func(c call) bool { return c.socket.withdrawn })
		}
	}
}

// chooseListener returns the listener that takes a connection which the model makes. Where several share an address, it is
// the one that accepted the recorded twin, if that is open.
func (s *socket) chooseListener(first *socket) *socket {
	p, n := s.owner, &s.owner.world.network
	if address := past.Address(s.remote); p.unwithdrawn[address] {
		p.assume(address, "it may serve a request twice, since a recorded connection to it had no tags, and could not be told from an outside client's")
	}
	if server := n.untagged[s.twin]; server != nil {
		if l := n.sockets[server.recorded.Listener]; l.descriptors > 0 {
			return l
		}
	}
	return first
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
