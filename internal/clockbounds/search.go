package clockbounds

import "reprise.dev/reprise/internal/hostid"

// Closing the cuts of some time takes a prover for each instant at which a clock comes or ceases to be awaited, so a large
// fleet in trouble needs hundreds. They differ in a host or two, and so try nearly the same pivots.
//
// Invariant: a Search only remembers. Its provers answer as a new one of the same graph and hosts would.

// mostSeen is how many pivots of one clock are remembered. A prover tries about 25.
const mostSeen = 48

// A Search makes provers of one graph that share their work. Its hosts must all come of one Evidence, which does not
// change. Neither it nor its provers may be used by two goroutines at once.
type Search struct {
	graph  *Graph
	stamps map[role]*hostStamps
	lines  []*line // one for each recorder
}

// A role is a clock, and all that a cut can change of it.
type role struct {
	of            hostid.ID
	id            ID
	ended, absent bool
}

// Search begins one.
func (g *Graph) Search() *Search {
	return &Search{graph: g, stamps: map[role]*hostStamps{}, lines: linesOf(g, g.pivots)}
}

// Prover prepares to find the watermarks of the events on some hosts.
func (g *Graph) Prover(hosts []Host) *Prover { return g.Search().Prover(hosts) }

// Prover is as for a Graph.
func (s *Search) Prover(hosts []Host) *Prover {
	p := &Prover{search: s, graph: s.graph, hosts: make([]*hostStamps, len(hosts))}
	for i, h := range hosts {
		key := role{h.Of, h.ID, h.Ended, h.Absent}
		if p.hosts[i] = s.stamps[key]; p.hosts[i] == nil {
			p.hosts[i] = newHostStamps(h, len(s.stamps))
			s.stamps[key] = p.hosts[i]
		}
	}
	return p
}

// Walks returns how often its provers have followed the chains of a recorder's pivot, which is most of their work.
func (s *Search) Walks() (walks int) {
	for _, l := range s.lines {
		walks += l.walks
	}
	return walks
}

// A line is the pivots on one vertex's clock, in order. One goroutine works on it at a time.
type line struct {
	graph  *Graph
	pivots []pivot
	seen   map[int]*outlook
	walks  int
}

// An outlook is what is known so far of one pivot's watermarks.
type outlook struct {
	pivot
	line         *line
	past, future side
}

// A side is the chains to a pivot or from it, and the bound that they give on each role's stamps.
type side struct {
	reached
	bounds []stampBound // by hostStamps.number
}

type stampBound struct {
	stamp int64
	known bool
}

func (l *line) outlook(i int) *outlook {
	if l.seen[i] == nil {
		if len(l.seen) >= mostSeen {
			clear(l.seen)
		}
		l.seen[i] = &outlook{pivot: l.pivots[i], line: l}
	}
	return l.seen[i]
}

// slot readies a side, and returns its place for a role's bound.
func (o *outlook) slot(s *side, h *hostStamps) *stampBound {
	if s.readings == nil {
		s.reached = o.line.graph.reach(o.pivot, s == &o.future)
		o.line.walks++
	}
	if lacking := h.number + 1 - len(s.bounds); lacking > 0 {
		s.bounds = append(s.bounds, make([]stampBound, lacking)...)
	}
	return &s.bounds[h.number]
}

// before returns the Before of the pivot's watermark for one host.
func (o *outlook) before(h *hostStamps) int64 {
	b := o.slot(&o.past, h)
	if !b.known {
		*b = stampBound{h.stampedBefore(o.past.of(h.ID)), true}
		if h.Absent || h.Ended && o.at >= o.line.graph.lastHeard[h.ID] {
			b.stamp = max(b.stamp, h.stampedNextAfter(o.at-LongestTail))
		}
	}
	return b.stamp
}

// after returns its After.
func (o *outlook) after(h *hostStamps) int64 {
	b := o.slot(&o.future, h)
	if !b.known {
		*b = stampBound{h.stampedAfter(o.future.of(h.ID)), true}
	}
	return b.stamp
}
