package simkernel

import (
	"slices"
	"sort"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// A connection that the model makes has a new number. Its twin is the recorded connection that it stands for,
// by which a message on it is known for a recorded one.

// findTwin pairs a socket that is being dialled with the recorded dial to that address which was at about
// this time, or failing that with the latest before it that the rerun has not made.
func (s *socket) findTwin(now int64) {
	const near = 20_000 // µs
	p, address := s.owner, s.reaches()
	if p.undialled == nil {
		p.undialled = map[string][]*baseline.Opening{}
		for _, o := range p.Openings {
			if o.Dialled() && !o.Refused && max(o.Opened, o.DialSeq) >= p.leftAt {
				to := baseline.Address(s.resolve(o.Remote))
				p.undialled[to] = append(p.undialled[to], o)
			}
		}
	}
	dials := p.undialled[address]
	i := sort.Search(len(dials), func(i int) bool { return dials[i].OpenedAt > now })
	if i == len(dials) || dials[i].OpenedAt-now > near || i > 0 && now-dials[i-1].OpenedAt < dials[i].OpenedAt-now {
		i--
	}
	if i < 0 || dials[i].Type != s.kind {
		return
	}
	s.setTwin(dials[i])
	p.undialled[address] = slices.Delete(dials, i, i+1)
}

// findServersTwin pairs the accepting end of a new connection with the other end of its client's twin.
func (s *socket) findServersTwin() {
	dial := s.peer.twin
	if dial == nil {
		return
	}
	server := dial.Peer
	if untagged := s.owner.world.network.untagged[dial]; untagged != nil {
		server = untagged.recorded
	}
	if server != nil && server.Life == s.owner.Life {
		s.setTwin(server)
	}
}

func (s *socket) setTwin(o *baseline.Opening) {
	if s.twin = o; s.conn != 0 {
		s.owner.recordedConns[s.conn] = o.Conn
	}
}

// standsFor reports whether the next frame is as many writes into its connection as a recorded read was.
func (s *socket) standsFor(read *abi.Record) bool {
	o, f := s.twin, s.inbox[0]
	if o == nil {
		o = s.recorded
	}
	if o == nil || f.end || f.process != read.Peer || f.process == 0 || f.offset+f.read > 0 {
		return false
	}
	if o.FD != read.FD || read.Seq < o.Opened || read.Seq > o.Closed {
		return false
	}
	begun, _ := slices.BinarySearch(o.Begun, read.Seq+1)
	return begun == s.begun+1
}
