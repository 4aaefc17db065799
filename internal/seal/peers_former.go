package seal

import (
	"slices"

	"reprise.dev/reprise/internal/format"
)

// A pod's address is its host's only while the pod runs, and a server that was paused may read a request after that.
// The address may by then be a stranger's, so it counts for nothing unless each connection can be traced to the pod.

// findFormerClients files a peer's accepted ends under a host that no longer has its address, if that host dialled them all.
func (x *peerIndex) findFormerClients(h *host, p *format.Peer) {
	if p.Port != 0 || len(p.Connections) == 0 {
		return
	}
	address := p.Endpoint()
	if !address.Prefix.IsSingleIP() {
		return
	}
	accepted := func(c format.Connection) *end { return x.ends[endID{h, address, c.ClientPort, c.Protocol, c.Opened}] }
	for client, held := range x.owners[address.Prefix.Addr()] {
		recent := held.touching(p.From-x.reach, p.From)
		if len(recent) == 0 || held.covers(p.From, p.To) {
			continue
		}
		owned := Stretch{From: p.From - x.reach, To: recent[len(recent)-1].To}
		if slices.ContainsFunc(p.Connections, func(c format.Connection) bool { return x.diallerOf(accepted(c), client, owned) == nil }) {
			continue
		}
		x.late[p] = true
		for _, c := range p.Connections {
			accepted(c).dialler = x.diallerOf(accepted(c), client, owned)
			if key := (clientPort{client, c.ClientPort}); !slices.Contains(x.accepted[key], accepted(c)) {
				x.accepted[key] = append(x.accepted[key], accepted(c))
			}
		}
	}
}

// diallerOf returns the dialled end of an accepted one, if a host used that at an earlier time, or else nil. Either the
// two were opened or in use together, or the host's was never answered and is not known to have led anywhere else.
func (x *peerIndex) diallerOf(a *end, client *host, when Stretch) *end {
	key := clientPort{client, a.port}
	i := slices.IndexFunc(x.dialled[key], func(d *end) bool {
		switch {
		case d.protocol != a.protocol || len(d.active.touching(when.From, when.To)) == 0:
			return false
		case d.opensWith(a):
			return true
		case a.protocol == format.ProtocolDatagram && a.port >= leastChosenPort && len(a.active.touching(max(when.From, d.opened-skew), when.To)) > 0:
			return true // a server's socket was not opened for this client, but had read from it
		case d.answered || a.openBy != 0 && a.openBy+skew < d.opened || x.names.Lookup(d.peer, when.To) != "":
			return false
		}
		if servers := x.owners[d.peer.Prefix.Addr()]; d.peer.Prefix.Addr().IsLoopback() || servers != nil && servers[a.host] == nil {
			return false
		}
		return !slices.ContainsFunc(x.accepted[key], func(other *end) bool {
			return other != a && d.mayReach(other) && len(other.active.touching(max(when.From, d.opened-skew), when.To)) > 0
		})
	})
	if i < 0 {
		return nil
	}
	return x.dialled[key][i]
}
