package simkernel

import (
	"net/netip"
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// noteTranslation takes the dialling end of a connection that is carried, in case its server had another address than was dialled.
func (n *network) noteTranslation(o *baseline.Opening) {
	dialled, own := baseline.Address(o.Remote), baseline.Address(o.Peer.Local)
	known := func(server *baseline.Opening) bool { return baseline.Address(server.Local) == own }
	if own != "" && own != dialled && !slices.ContainsFunc(n.translations[dialled], known) {
		n.translations[dialled] = append(n.translations[dialled], o.Peer)
	}
}

// translate returns the server's own address, if the recorded connections to the one that s dials all passed through address translation.
// If they all reached one server, a new one may still reach any other process of its service.
func (s *socket) translate(address []byte) []byte {
	p, dialled := s.owner, baseline.Address(address)
	servers := p.world.network.translations[dialled]
	if len(servers) == 0 || p.world.outside[dialled] != nil || len(s.candidates(address, abi.Listening)) > 0 {
		return address
	}
	if len(servers) > 1 {
		p.assume(dialled, "this address leads to several servers, and a new connection was given to the first")
		return servers[0].Local
	}
	server := p.chooseReplica(dialled, p.seq, "connection", servers[0], p.world.otherListeners(servers[0], map[string]bool{}))
	at, _ := baseline.AddrPort(server.Local)
	if !at.Addr().IsUnspecified() {
		return server.Local
	}
	var known []netip.Addr
	for ip, host := range p.world.network.hosts {
		if host == server.Life.Process.Host && s.fit(p.world.network.sockets[server], baseline.Sockaddr(s.family, netip.AddrPortFrom(ip, at.Port()))) > 0 {
			known = append(known, ip)
		}
	}
	if len(known) == 0 {
		p.assume(dialled, "this address may lead to another replica, whose own address the recording does not show")
		return servers[0].Local
	}
	return baseline.Sockaddr(s.family, netip.AddrPortFrom(slices.MinFunc(known, netip.Addr.Compare), at.Port()))
}
