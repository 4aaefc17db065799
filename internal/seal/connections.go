package seal

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
)

// A dialled address that no host has, such as a load balancer's, is recorded only if a recorded process accepted each
// connection to it. Translation hides that address from the server, and a host uses one client port for many
// connections. So the two ends must also agree in protocol, in when they were opened and in when they had traffic,
// and no other dialled end may explain the accepted one as well. See journal/bugs/J4-busy-host-hides-a-peer.md.

// skew is how far the stamps of a connection's two ends may differ, in µs.
const skew = pairing.MaxSkew

// A clientPort is what the two ends of a connection see alike.
type clientPort struct {
	host *host
	port uint16
}

// An endID identifies one end of a connection across summaries.
type endID struct {
	host     *host
	peer     format.Endpoint
	port     uint16
	protocol format.Protocol
	opened   int64 // 0 if it is not known
}

// An end is all that the evidence says of one end of a connection.
type end struct {
	endID
	openBy   int64     // as in a format.Connection
	opening  uint32    // likewise
	active   Stretches // when it may have had traffic
	answered bool      // it has read
	dialler  *end      // of an accepted end, if that was traced to a pod which has ended
	owners   []*host   // the enrolled hosts that had its peer's address
	paired   bool      // some of its traffic has an accepted end
}

// connections pairs the ends of the fleet's untagged connections.
type connections struct {
	// reach bounds how far from some traffic the evidence on it may be, in µs. With no bound, the verdict
	// on an instant would depend on how many summaries were read around it.
	reach             int64
	ends              map[endID]*end
	dialled, accepted map[clientPort][]*end
	served            map[format.Endpoint]Stretches // when each dialled address is known to have led to a recorded process
	settled           map[*format.Peer]bool         // the peers whose calls are all matched
	unexplained       map[*host]*unexplained        // by client
	tallies           map[format.Endpoint][]tally
}

func newConnections(reach int64) connections {
	return connections{
		reach: reach, ends: map[endID]*end{}, served: map[format.Endpoint]Stretches{}, settled: map[*format.Peer]bool{},
		tallies: map[format.Endpoint][]tally{},
		dialled: map[clientPort][]*end{}, accepted: map[clientPort][]*end{},
	}
}

// add notes the connections of a host's peer. Owners are the hosts that had its address.
func (x *connections) add(h *host, p *format.Peer, owners []*host) {
	address, byPort, clients := p.Endpoint(), x.dialled, []*host{h}
	if p.Port == 0 {
		byPort, clients = x.accepted, owners
	}
	for _, c := range p.Connections {
		id := endID{h, address, c.ClientPort, c.Protocol, c.Opened}
		e, known := x.ends[id]
		if !known {
			e = &end{endID: id, owners: owners}
			x.ends[id] = e
		}
		e.openBy, e.opening, e.answered = max(e.openBy, c.OpenBy), cmp.Or(e.opening, c.Opening), e.answered || c.Read
		e.active = append(e.active, Stretch{From: p.From, To: p.To})
		for _, client := range clients {
			if key := (clientPort{client, c.ClientPort}); c.ClientPort != 0 && !(known && slices.Contains(byPort[key], e)) {
				byPort[key] = append(byPort[key], e)
			}
		}
	}
}

// finish must be called after the last add.
func (x *connections) finish() {
	for _, e := range x.ends {
		if len(e.active) > 1 {
			e.active = e.active.With()
		}
	}
	x.findUnexplained()
}

// A call is one summary's traffic on a dialled connection.
type call struct {
	*end
	read  bool
	other Stretch // the time in which the accepted end must have had traffic
}

// callsOf returns the calls that a host made to a peer, if it dialled that.
func (x *connections) callsOf(h *host, p *format.Peer) (calls []call) {
	if p.Port == 0 {
		return nil
	}
	address := p.Endpoint()
	for _, c := range p.Connections {
		other := Stretch{From: p.From - skew, To: p.To + x.reach} // a server that is paused reads late
		if c.Read {
			since := c.Waited
			if c.Protocol == format.ProtocolDatagram { // a server's writes are not listed, so only the request shows
				since = c.Opened
			}
			other = Stretch{From: max(min(since, p.From)-skew, p.From-x.reach), To: p.To + skew}
		}
		calls = append(calls, call{x.ends[endID{h, address, c.ClientPort, c.Protocol, c.Opened}], c.Read, other})
	}
	return calls
}

// A match says how well an accepted end is known to be a call's.
type match uint8

const (
	unmatched match = iota
	contested       // there is one, and it may be that of a connection to another address
	matched
)

func (x *connections) match(c call) match {
	key := clientPort{c.host, c.port}
	var rivals []*end
	candidates := 0
	for _, accepted := range x.accepted[key] {
		if !c.mayReach(accepted) || slices.ContainsFunc(x.dialled[key], func(rival *end) bool { return rival.excludes(c.end, accepted) }) {
			continue
		}
		traffic := accepted.active.touching(c.other.From, c.other.To)
		for _, s := range traffic {
			found := false
			for _, rival := range x.dialled[key] {
				if rival.contests(c.end, accepted, s) {
					found = true
					if !slices.Contains(rivals, rival) {
						rivals = append(rivals, rival)
					}
				}
			}
			if !found {
				return matched
			}
		}
		candidates += min(len(traffic), 1)
	}
	switch {
	case candidates == 0:
		return unmatched
	case candidates > len(rivals): // there is one for each
		return matched
	}
	return contested
}

// pair matches a host's calls to a peer, and reports whether any has an accepted end. Served is left unsorted.
func (x *connections) pair(h *host, p *format.Peer) bool {
	paired, count := 0, tally{at: p.From, calls: len(p.Connections)}
	for _, c := range x.callsOf(h, p) {
		if x.match(c) == matched {
			c.paired = true
			paired++
			if slices.ContainsFunc(x.accepted[clientPort{c.host, c.port}], c.coincides) {
				count.exact++
			}
		}
	}
	x.tallies[p.Endpoint()] = append(x.tallies[p.Endpoint()], count)
	if paired > 0 {
		x.served[p.Endpoint()] = append(x.served[p.Endpoint()], Stretch{From: p.From, To: p.To})
		x.settled[p] = paired == len(p.Connections)
	}
	return paired > 0
}

// mayReach reports whether a dialled end and an accepted one, which have the same client port, may be of one connection.
func (d *end) mayReach(a *end) bool {
	switch {
	case d.protocol != a.protocol && d.protocol != format.ProtocolUnknown && a.protocol != format.ProtocolUnknown:
		return false
	case a.openBy != 0 && a.openBy+skew < d.opened:
		return false
	case a.dialler == d || d.openBy == 0 || a.opened <= d.openBy+skew:
		return true
	}
	// Only a reply bounds how long a connection waited to be accepted. Without one, a late end must have
	// the same first bytes, or last too long to be one of a busy host's short connections.
	return !d.answered && (d.opening != 0 && d.opening == a.opening || a.active[len(a.active)-1].To > a.opened+2*skew)
}

// contests reports whether d explains some traffic of an accepted end at least as well as another dialled end does.
func (d *end) contests(other, a *end, traffic Stretch) bool {
	return d.peer != other.peer && d.distance(a) <= other.distance(a) && d.mayReach(a) && len(d.active.touching(traffic.From-skew, traffic.To+skew)) > 0
}

// excludes reports whether an accepted end is plainly d's, and not that of another dialled end.
func (d *end) excludes(other, a *end) bool {
	if d.opening != 0 && d.opening == a.opening && other.opening != a.opening && d.peer != other.peer && d.mayReach(a) {
		return !other.opensWith(a)
	}
	return (d.opening == 0 || d.opening == a.opening) && d.opensWith(a) && other.opened != 0 && !other.opensWith(a)
}

// distance is the time between the opening of two ends, or never if that is not known.
func (d *end) distance(a *end) int64 {
	if d.opened == 0 || a.opened == 0 {
		return never
	}
	return max(d.opened-a.opened, a.opened-d.opened)
}

// isServed reports whether a peer's address led to a recorded process around the time of its traffic.
func (x *connections) isServed(p *format.Peer) bool {
	return len(x.served[p.Endpoint()].touching(p.From-x.reach, p.To+x.reach)) > 0
}

// unpaired returns a host's calls to a peer that are not known to have a recorded process at their other end. If the
// address led to one around that time, less will do: a contested end, one with another port, or for a write none at all,
// since it may never be read.
func (x *connections) unpaired(h *host, p *format.Peer) []call {
	if x.settled[p] {
		return nil
	}
	served := x.isServed(p)
	often := served && x.isOftenServed(p)
	return slices.DeleteFunc(x.callsOf(h, p), func(c call) bool {
		m := x.match(c)
		return m == matched || served && (m == contested || !c.read || often && x.mayHaveAnotherPort(c))
	})
}

// wanted returns the time whose summaries could still show that a host's connections with a peer are recorded.
func (x *connections) wanted(h *host, p *format.Peer) Stretch {
	traffic := Stretch{From: p.From, To: p.To}
	wanted := traffic
	if p.Port == 0 && len(p.Connections) > 0 { // see findFormerClients
		wanted.From -= x.reach
	}
	for _, c := range x.unpaired(h, p) {
		switch {
		case c.read && x.match(c) == unmatched && !x.isServed(p):
			wanted.From = min(wanted.From, c.other.From)
		case !c.read && c.answered && !c.paired:
			return traffic
		default:
			wanted = Stretch{From: p.From - x.reach, To: p.To + x.reach}
		}
	}
	return wanted
}
