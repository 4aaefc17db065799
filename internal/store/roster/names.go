package roster

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
)

// NamePeer states that the peers at an address are outside the record, or are a route. Repeating it changes nothing.
func (r Roster) NamePeer(name string, address format.Endpoint, route bool, now int64) Roster {
	added, stated := now, false
	for _, n := range r.PeerNames {
		if n.Name == name {
			added = max(added, n.Until+1)
		}
		if n.Address != address {
			continue
		}
		added = max(added, n.Added+1)
		if n.Until == 0 {
			stated = n.Name == name && n.Route == route
		}
	}
	if stated {
		return r
	}
	return r.Merge(Roster{PeerNames: format.PeerNames{{Name: name, Address: address, Added: added, Route: route}}})
}

// WithdrawPeerName ends the statements with a name. They still hold for the time that may have been sealed by them.
func (r Roster) WithdrawPeerName(name string, now int64) Roster {
	var ended format.PeerNames
	for _, n := range r.PeerNames {
		if n.Name == name && n.Until == 0 {
			n.Until = max(now, r.Through, n.Added)
			ended = append(ended, n)
		}
	}
	return r.Merge(Roster{PeerNames: ended})
}

func mergePeerNames(a, b format.PeerNames) format.PeerNames {
	order := func(a, b format.PeerName) int {
		return cmp.Or(a.Address.Prefix.Compare(b.Address.Prefix), cmp.Compare(a.Address.Port, b.Address.Port),
			cmp.Compare(a.Added, b.Added), cmp.Compare(a.Name, b.Name))
	}
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b format.PeerName) int {
		return cmp.Or(order(a, b), cmp.Compare(b.Until, a.Until), routeFirst(a, b))
	})
	return slices.CompactFunc(all, func(a, b format.PeerName) bool { return order(a, b) == 0 })
}

// routeFirst orders two copies of one statement, of which a recorder of 0.7 may have stored one without its Route.
func routeFirst(a, b format.PeerName) int {
	switch {
	case a.Route == b.Route:
		return 0
	case a.Route:
		return -1
	}
	return 1
}
