package clockbounds

import (
	"cmp"
	"maps"
	"slices"
)

// A pivot is an instant on one vertex's clock. What chains of messages lead from precedes it, and what they lead
// to follows it.
type pivot struct {
	vertex  int
	reading int64
	at      int64 // roughly the fleet's time
}

// A pivotSet has pivots at fixed readings, so that all windows have the same ones. It holds
// the At of each, by its vertex and its reading over pivotEvery.
type pivotSet map[int]map[int64]int64

// add adds the pivots that follow a reading of a vertex's clock. Of two estimates of one's time, the earlier stands.
func (s pivotSet) add(vertex int, reading, at int64) {
	if s[vertex] == nil {
		s[vertex] = map[int64]int64{}
	}
	for i := reading / pivotEvery; i <= (reading+pivotsFor)/pivotEvery; i++ {
		if known, ok := s[vertex][i]; !ok || at+i*pivotEvery-reading < known {
			s[vertex][i] = at + i*pivotEvery - reading
		}
	}
}

func (g *Graph) addPivots(lists [][]Exchange, pairOf [][]*pair) {
	leads := make([]map[int64]int64, g.vertices) // of the fleet's time over the clock, at least; by vertex, and reading over pivotEvery
	for i, list := range lists {
		for j := range list {
			x, vertex := &list[j], pairOf[i][j].peerVertex
			if leads[vertex] == nil {
				leads[vertex] = map[int64]int64{}
			}
			if lead, known := leads[vertex][x.Read/pivotEvery]; !known || x.At-x.Held-x.Read < lead {
				leads[vertex][x.Read/pivotEvery] = x.At - x.Held - x.Read
			}
		}
	}
	g.pivots, g.leads = pivotSet{}, make([]int64, g.vertices)
	for vertex, own := range leads {
		for index, lead := range own {
			g.pivots.add(vertex, index*pivotEvery, index*pivotEvery+lead)
			g.leads[vertex] = min(cmp.Or(g.leads[vertex], lead), lead)
		}
	}
}

// lines returns one for each recorder. Hosts that all read one clock need no exchange, so that clock has another, and they
// have watermarks while the recorders are away too.
func (p *Prover) lines() []*line {
	if p.own == nil && p.onOneClock() {
		own := pivotSet{}
		for _, h := range p.hosts {
			for _, r := range h.Ranges {
				own.add(p.graph.vertex[h.ID], r.Last, r.Latest)
			}
		}
		p.own = linesOf(p.graph, own)
	}
	return slices.Concat(p.search.lines, p.own)
}

// linesOf returns a line for each vertex that has any of some pivots, in order.
func linesOf(g *Graph, set pivotSet) (lines []*line) {
	for _, vertex := range slices.Sorted(maps.Keys(set)) {
		l := &line{graph: g, seen: map[int]*outlook{}}
		for _, i := range slices.Sorted(maps.Keys(set[vertex])) {
			l.pivots = append(l.pivots, pivot{vertex, i * pivotEvery, set[vertex][i]})
		}
		lines = append(lines, l)
	}
	return lines
}

func (p *Prover) onOneClock() bool {
	return !slices.ContainsFunc(p.hosts, func(h *hostStamps) bool {
		v, known := p.graph.Vertex(h.ID)
		return !known || v != p.graph.vertex[p.hosts[0].ID]
	})
}
