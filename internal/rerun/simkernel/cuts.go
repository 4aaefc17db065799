package simkernel

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// The recording shows a link only where bytes crossed it. A message that is new, or has moved, borrows its latency from others.
//
// Invariant: such a message is a guess if nothing shows how far apart its clusters are, if it borrows the latency of one that a
// cut held up, or if it is sent while the link may have been down.

// A latencySource says what a latency rests on.
type latencySource uint8

const (
	measured   latencySource = iota // its own connection, at about that time
	borrowed                        // another time, or other connections
	unmeasured                      // nothing
)

// shortestCut is how long a message must have been held up to show one, in µs. No link on Earth is that slow, and
// shorter waits are usually a starved reader's, which a rerun repeats by itself.
const shortestCut = 500_000

// A cut is a time in which a link held up some bytes, and is not seen to have passed any others.
type cut struct{ from, to int64 }

// cutsOf returns those of a link, given its trips both ways. Each may have begun just after the last trip that was not held up.
func cutsOf(trips baseline.Trips) (all []cut) {
	trips.Sort()
	var lastPassed int64
	for i, held := range trips {
		if held.Latency < shortestCut {
			lastPassed = held.Sent
			continue
		}
		ends := held.Sent + held.Latency
		passed := isOvertaken(held, trips[i+1:], shortestCut/2)
		if n := len(all); !passed && n > 0 && all[n-1].from == lastPassed {
			all[n-1].to = max(all[n-1].to, ends)
		} else if !passed {
			all = append(all, cut{lastPassed, ends})
		}
	}
	return all
}

// isOvertaken reports whether one of some later trips, which are in order, ends at least some µs before one that is held up.
func isOvertaken(held baseline.Trip, later baseline.Trips, by int64) bool {
	ends := held.Sent + held.Latency
	for _, t := range later {
		if t.Sent >= ends {
			break
		}
		if t.Sent+t.Latency < ends-by {
			return true
		}
	}
	return false
}

// linksBetween names the links that bytes cross between two lives, in either direction: that of their hosts, and of their clusters.
func linksBetween(a, b *baseline.Life) (links []route) {
	add := func(x, y string, clusters bool) {
		if x != y {
			links = append(links, route{min(x, y), max(x, y), clusters})
		}
	}
	add(a.Process.Host, b.Process.Host, false)
	add(a.Process.Cluster, b.Process.Cluster, true)
	return links
}

// endOfTrip returns where a write went, or nil, and when it was read. One that is still held up as the window ends is never read.
func endOfTrip(write *baseline.Write) (to *baseline.Opening, read int64) {
	if write.From == nil {
		return nil, 0
	}
	if write.To != nil {
		return write.To, write.ReadAt
	}
	to = write.From.Peer
	isReading := to != nil && (to.HasRead || !to.Dialled()) // a server may have waited since before the window
	if !isReading || cmp.Or(to.ClosedAt, max(to.Life.LastAt, to.Life.SilentUntil))-write.Time < shortestCut {
		return nil, 0
	}
	return to, never
}

func (w *World) findCuts() map[route][]cut {
	trips, cuts := map[route]baseline.Trips{}, map[route][]cut{}
	for _, p := range w.processes {
		for _, write := range p.Writes {
			if to, read := endOfTrip(write); to != nil {
				for _, link := range linksBetween(p.Life, to.Life) {
					trips[link] = append(trips[link], baseline.Trip{Sent: write.Time, Latency: read - write.Time})
				}
			}
		}
	}
	for link, all := range trips {
		cuts[link] = cutsOf(all)
	}
	return cuts
}

// arrivalOf returns when the bytes that s is sending reach another socket, and notes a guess if that is one.
func (s *socket) arrivalOf(to *socket, write *abi.Record, b []byte) int64 {
	p, sent := s.owner, write.Time
	latency, source := s.estimateLatency(to, sent)
	if p.world.script != nil && source == unmeasured && isPlainMessage(write, b) {
		return sent + max(latency, p.distanceTo(to.owner, sent))
	}
	links := linksBetween(p.Life, to.owner.Life)
	if source == measured || len(links) == 0 || !p.leftLog || p.world.script != nil {
		return sent + latency
	}
	isDown := func(link route) bool {
		return slices.ContainsFunc(p.world.network.cuts[link], func(o cut) bool { return o.from < sent && sent+latency+longWait < o.to })
	}
	var why string
	switch {
	case source == unmeasured && p.Process.Cluster != to.owner.Process.Cluster:
		why = "a message went to a cluster whose distance the recording does not show, and took no time"
	case latency >= shortestCut:
		why = "a message took as long as one that was held up at another time, and the link may have been working"
	case slices.ContainsFunc(links, isDown):
		why = "a message passed at its usual speed while the link may have been down, since the recording shows others held up then"
	default:
		return sent + latency
	}
	d := p.doubt(p.seq, to.owner.Process.Name, why)
	d.Remedy = cmp.Or(d.Remedy, "apply the change live, or rerun a window that has more traffic between them")
	return sent + latency
}
