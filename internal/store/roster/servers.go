package roster

import (
	"slices"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// Servers returns the operator's statements, now in force, of peers that cannot be proxies to recorded services.
// A tag in a header links nothing there, and a strict server would refuse it.
//
// A proxy also calls services, from other ports. Time is sealed then only if its whole address is accounted for:
// by a name with no port, as a route, as a host's, or by being on loopback. A server is named with its port, and none of those holds.
func (r Roster) Servers() (servers format.PeerNames) {
	for _, n := range r.PeerNames {
		if len(servers) < abi.MaxServers && r.isServer(n) {
			servers = append(servers, n)
		}
	}
	return servers
}

func (r Roster) isServer(n format.PeerName) bool {
	ip := n.Address.Prefix.Addr()
	if n.Until != 0 || !n.IsEndpoint() || strings.HasPrefix(n.Name, format.ServicePrefix) || ip.IsLoopback() {
		return false
	}
	mayPassOn := func(other format.PeerName) bool {
		return other.Until == 0 && (other.Route || other.Address.Port == 0) && other.Address.Covers(n.Address)
	}
	return !slices.ContainsFunc(r.PeerNames, mayPassOn) && !slices.ContainsFunc(r.Addresses, func(a Address) bool { return a.Prefix.Contains(ip) })
}
