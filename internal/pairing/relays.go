package pairing

import "net/netip"

// A server that sees its client's address and port, and was dialled at another address, is usually behind DNAT. But a TCP
// proxy that calls from its client's address looks the same, if it happens to take the port of another of that client's
// connections. The connection that it really passed on is then matched by no address. So the client's address counts
// only if no unmatched connection from that host could have given the server its bytes.

// maxAlike is how many unmatched connections that begin alike are compared with a server's. Beyond that, it is ambiguous.
const maxAlike = 8

// mayBeRelayed returns the connections, of those that rest on sameClient, whose server could as well have another client.
func mayBeRelayed(all []*process, ask asker, connections []*connection) map[*connection]bool {
	unmatched := indexUnmatched(all, connections)
	ambiguous, challenged := map[*connection]bool{}, map[*connection]*connection{}
	var trials []*connection
	for _, c := range connections {
		client, server := c.ends[0], c.ends[1]
		if c.evidence != sameClient || client.remote == server.local {
			continue
		}
		rivals, tooMany := unmatched.rivals(client, server)
		ambiguous[c] = tooMany
		for _, rival := range rivals {
			trial := &connection{ends: [2]*end{rival, server}, evidence: sameContents}
			trials, challenged[trial] = append(trials, trial), c
		}
	}
	compare(all, ask, trials)
	for _, trial := range trials {
		c := challenged[trial]
		if trial.plausible() && trial.streams[1].confirmed >= c.streams[1].confirmed {
			ambiguous[c] = true
		}
	}
	return ambiguous
}

// unmatchedClients are the ends that dialled, and that neither a number nor an address joins to a server.
type unmatchedClients map[clientKey][]*end

// A clientKey has a host, and either a first write or a dialled address. The second is for connections whose start is in no log.
type clientKey struct {
	host    string
	first   sample
	dialled netip.AddrPort
}

func keyOfClient(e *end) clientKey {
	if e.inherited {
		return clientKey{host: e.process.Host, dialled: e.remote}
	}
	return clientKey{host: e.process.Host, first: e.probes[0]}
}

func indexUnmatched(all []*process, connections []*connection) unmatchedClients {
	matched, index := map[*end]bool{}, unmatchedClients{}
	for _, c := range connections {
		matched[c.ends[0]] = c.evidence != sameContents
	}
	for _, p := range all {
		for _, e := range p.ends {
			if e.conn != 0 && e.dialled && !matched[e] {
				index[keyOfClient(e)] = append(index[keyOfClient(e)], e)
			}
		}
	}
	return index
}

// rivals returns the ends that are like a client, were open at the right time, and moved enough bytes to be a server's.
func (index unmatchedClients) rivals(client, server *end) (rivals []*end, tooMany bool) {
	most := maxAlike
	if client.inherited {
		most = maxRivals
	}
	for _, e := range index[keyOfClient(client)] {
		if e.sent < min(client.sent, server.received) || !e.mayMeet(server) {
			continue
		}
		if len(rivals) == most {
			return nil, true
		}
		rivals = append(rivals, e)
	}
	return rivals, false
}
