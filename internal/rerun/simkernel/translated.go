package simkernel

import (
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// noteTranslation takes the dialling end of a connection that is carried, in case its server had another address than was dialled.
func (n *network) noteTranslation(o *baseline.Opening) {
	dialled, own := baseline.Address(o.Remote), baseline.Address(o.Peer.Local)
	known := func(server []byte) bool { return baseline.Address(server) == own }
	if own != "" && own != dialled && !slices.ContainsFunc(n.translations[dialled], known) {
		n.translations[dialled] = append(n.translations[dialled], o.Peer.Local)
	}
}

// translate returns the server's own address, if the recorded connections to the one that s dials all passed through address translation.
func (s *socket) translate(address []byte) []byte {
	w, dialled := s.owner.world, baseline.Address(address)
	servers := w.network.translations[dialled]
	if len(servers) == 0 || w.outside[dialled] != nil || len(s.candidates(address, abi.Listening)) > 0 {
		return address
	}
	if len(servers) > 1 {
		s.owner.assume(dialled, "this address leads to several servers, and a new connection was given to the first")
	}
	return servers[0]
}
