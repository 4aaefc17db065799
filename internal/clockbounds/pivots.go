package clockbounds

import (
	"cmp"
	"slices"
)

// A pivot is an instant on one vertex's clock. What chains of messages lead from precedes it, and what they lead
// to follows it.
type pivot struct {
	vertex  int
	reading int64
	at      int64 // roughly the fleet's time
}

// pivots returns instants on the recorders' clocks, in order for each vertex. They are at fixed readings,
// so all windows have the same ones.
func (p *Prover) pivots() [][]pivot {
	byVertex := make([][]pivot, p.graph.vertices)
	type cell struct {
		vertex int
		index  int64
	}
	begun, seen := map[cell]bool{}, map[cell]bool{}
	addFrom := func(id ID, reading, at int64) {
		first := cell{p.graph.vertex[id], reading / pivotEvery}
		if begun[first] {
			return
		}
		begun[first] = true
		for c := first; c.index <= first.index+pivotsFor/pivotEvery; c.index++ {
			if !seen[c] {
				seen[c] = true
				byVertex[c.vertex] = append(byVertex[c.vertex], pivot{c.vertex, c.index * pivotEvery, at + c.index*pivotEvery - reading})
			}
		}
	}
	for _, x := range p.graph.readings {
		addFrom(x.Peer, x.Read, x.At-x.Held)
	}
	if p.onOneClock() { // the hosts need no exchange, so they have watermarks while the recorders are away too
		for _, h := range p.hosts {
			for _, r := range h.Ranges {
				addFrom(h.ID, r.Last, r.Latest)
			}
		}
	}
	for _, pivots := range byVertex {
		slices.SortFunc(pivots, func(a, b pivot) int { return cmp.Compare(a.reading, b.reading) })
	}
	return byVertex
}

func (p *Prover) onOneClock() bool {
	return !slices.ContainsFunc(p.hosts, func(h *hostStamps) bool {
		v, known := p.graph.Vertex(h.ID)
		return !known || v != p.graph.vertex[p.hosts[0].ID]
	})
}
