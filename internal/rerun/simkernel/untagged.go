package simkernel

import (
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// A connection between two recorded processes that never had a tag is modelled as two connections with the outside.
// Each end then reads what it read in the recording, whatever the other writes in the rerun.

// findUntagged tells each end of such a connection which processes may be at the other.
func (w *World) findUntagged() {
	accepted := map[*baseline.Opening][]*socket{} // from the outside, by listener
	byRemote := map[string][]*socket{}
	for _, p := range w.processes {
		for _, o := range p.Openings {
			if s := w.network.sockets[o]; s != nil && s.talk != nil && o.Type == abi.Stream && !o.Dialled() {
				byRemote[baseline.Address(o.Remote)] = append(byRemote[baseline.Address(o.Remote)], s)
				listener := listenerOf(o)
				accepted[listener] = append(accepted[listener], s)
			}
		}
	}
	translated := map[*baseline.Opening][]*process{} // the clients of each listener whose addresses it does not know
	var dials []*baseline.Opening
	ends := map[*baseline.Opening][]*socket{}
	for _, p := range w.processes {
		for _, o := range p.Openings {
			s := w.network.sockets[o]
			if s == nil || s.talk == nil || o.Type != abi.Stream || !o.Dialled() || s.talk.isWired() {
				continue
			}
			listeners, matched := s.candidates(o.Remote, abi.Listening), false
			for _, server := range byRemote[baseline.Address(o.Local)] {
				if baseline.Address(server.local) == baseline.Address(o.Remote) || slices.ContainsFunc(listeners, func(l *socket) bool { return l.owner == server.owner }) {
					s.talk.addPeer(server.owner)
					server.talk.addPeer(p)
					matched = true
					if o.DialSeq != 0 && w.network.mayHaveAccepted(o, server, listeners) {
						ends[o] = append(ends[o], server)
					}
				}
			}
			if len(ends[o]) > 0 {
				dials = append(dials, o)
			}
			if matched {
				continue
			}
			for _, l := range listeners {
				s.talk.addPeer(l.owner)
				if !slices.Contains(translated[l.recorded], p) {
					translated[l.recorded] = append(translated[l.recorded], p)
					for _, server := range accepted[l.recorded] {
						server.talk.addPeer(p)
					}
				}
			}
		}
	}
	w.network.pairUntagged(dials, ends)
}

// listenerOf is the listener that accepted o. If that was before the checkpoint, it is known by its port.
func listenerOf(o *baseline.Opening) *baseline.Opening {
	if o.Listener != nil {
		return o.Listener
	}
	own, _ := baseline.AddrPort(o.Local)
	for _, l := range o.Life.Openings {
		if l.Opened != 0 {
			break
		}
		if at, _ := baseline.AddrPort(l.Local); l.Type == abi.Listening && at.Port() == own.Port() {
			return l
		}
	}
	return nil
}

func (t *talk) addPeer(p *process) { t.addPeerFrom(p, 0) }

// addPeerFrom is for a process of which nothing that is read before a time can have come.
func (t *talk) addPeerFrom(p *process, from int64) {
	if i := slices.Index(t.peers, p); i >= 0 {
		t.peersFrom[i] = min(t.peersFrom[i], from)
	} else {
		t.peers, t.peersFrom = append(t.peers, p), append(t.peersFrom, from)
	}
}

// doubtUntagged lists a read on such a connection, if the change has reached the process that wrote.
func (t *talk) doubtUntagged() {
	p := t.socket.owner
	if len(t.peers) == 0 || !p.world.changed {
		return
	}
	seq, now := p.seq, p.last.Time
	p.deferredOp(now, func() {
		for i, peer := range t.peers {
			if peer.leftLog && t.peersFrom[i] <= now && peer.departure.Time.UnixMicro() <= now {
				p.doubt(seq, peer.Process.Name, "their connection had no tags, or passed through a proxy that is not modelled, so it was read as in the recording, whatever that process wrote in the rerun, and whenever")
			}
		}
	})
}
