package seal

import (
	"slices"

	"reprise.dev/reprise/internal/format"
)

// A translator keeps the client's port unless it still tracks another connection from that port to the same server,
// as when two addresses lead there. The server then accepts a connection from a port that nobody dialled from.

// unexplained describes the accepted ends from one host that none of its dialled ends explains.
type unexplained struct {
	active, opened Stretches
	lasting        []*end // those that are not short connections
	kept           []*end // the host's dialled ends that are not
	matchings      map[contest]*matching
}

func (x *connections) findUnexplained() {
	x.unexplained = map[*host]*unexplained{}
	for key, ends := range x.accepted {
		for _, a := range ends {
			from, to := a.active[0].From, a.active[len(a.active)-1].To
			lasts := a.openBy != 0 && to > a.opened+2*skew
			explains := func(d *end) bool {
				if d.opened != 0 && a.opened != 0 && !lasts {
					return d.protocol == a.protocol && d.opensWith(a)
				}
				return d.mayReach(a) && len(d.active.touching(from-skew, to+skew)) > 0
			}
			if slices.ContainsFunc(x.dialled[key], explains) {
				continue
			}
			if x.unexplained[key.host] == nil {
				x.unexplained[key.host] = &unexplained{matchings: map[contest]*matching{}}
			}
			u := x.unexplained[key.host]
			u.active, u.opened = append(u.active, a.active...), append(u.opened, Stretch{From: a.opened, To: a.opened})
			if lasts {
				u.lasting = append(u.lasting, a)
			}
		}
	}
	for key, ends := range x.dialled {
		for _, d := range ends {
			if u := x.unexplained[key.host]; u != nil && d.isKept() {
				u.kept = append(u.kept, d)
			}
		}
	}
	for _, u := range x.unexplained {
		u.active, u.opened = u.active.With(), u.opened.With()
	}
}

// mayHaveAnotherPort reports whether an unexplained end may be a call's. The two must have been opened together. Either
// the call's port had just been in use towards a recorded process, or they have both lasted.
func (x *connections) mayHaveAnotherPort(c call) bool {
	u := x.unexplained[c.host]
	if u == nil || c.port == 0 || len(u.active.touching(c.other.From, c.other.To)) == 0 {
		return false
	}
	heldPort := func(a *end) bool { return len(a.active.touching(c.other.To-skew-x.reach, c.other.To)) > 0 }
	together := c.protocol != format.ProtocolStream || len(u.opened.touching(c.opened-usualSkew, c.openBy+usualSkew)) > 0
	return together && slices.ContainsFunc(x.accepted[clientPort{c.host, c.port}], heldPort) || u.hasLastingEnd(c)
}

// usualSkew is how far the stamps of a connection's two ends differ in a healthy fleet, in µs.
const usualSkew = 10_000

// coincides reports whether two ends agree more closely than a busy host's other connections would by chance.
func (d *end) coincides(a *end) bool {
	return d.opening != 0 && d.opening == a.opening || d.opensWith(a)
}

// opensWith reports whether an end was accepted between d's dialling and its first answer.
func (d *end) opensWith(a *end) bool {
	return d.opened != 0 && d.opened-usualSkew <= a.opened && a.opened <= d.openBy+usualSkew
}

// A tally counts one summary's calls to an address, and those whose ends coincide.
type tally struct {
	at           int64
	calls, exact int
}

// isOftenServed reports whether at least a tenth of the calls to a peer's address coincided with an accepted end,
// around the time of its traffic. A client that is not recorded leaves many unexplained ends, and a few chance matches.
func (x *connections) isOftenServed(p *format.Peer) bool {
	var sum tally
	for _, t := range x.tallies[p.Endpoint()] {
		if p.From-x.reach <= t.at && t.at <= p.To+x.reach {
			sum.calls, sum.exact = sum.calls+t.calls, sum.exact+t.exact
		}
	}
	return sum.exact*10 >= sum.calls
}
