package clockbounds

import (
	"cmp"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/parallel"
)

// An edge is the messages from one vertex to another.
type edge struct {
	from, to int
	messages []message // both fields rise
	least    int64     // by which any of them has received exceed sent
}

type message struct{ sent, received int64 }

// addEdges makes an edge each way for every link.
func (g *Graph) addEdges() {
	g.edges, g.into = make([][]edge, g.vertices), make([][]edge, g.vertices)
	g.isRecorder = make([]bool, g.vertices)
	both := make([][2]edge, len(g.links))
	parallel.For(len(g.links), func(i int) {
		l := g.links[i]
		both[i] = [2]edge{newEdge(l.asker, l.peer, l.calls), newEdge(l.peer, l.asker, l.answers)}
		l.calls, l.answers = nil, nil
	})
	for i, l := range g.links {
		g.isRecorder[l.peer] = true
		for _, e := range both[i] {
			g.edges[e.from], g.into[e.to] = append(g.edges[e.from], e), append(g.into[e.to], e)
		}
	}
}

func newEdge(from, to int, messages []message) edge {
	e := edge{from, to, fastest(messages), Never}
	for _, m := range e.messages {
		e.least = min(e.least, m.received-m.sent)
	}
	return e
}

// fastest returns, in order, the messages that no later one overtook. It reuses their list.
func fastest(messages []message) []message {
	kept := messages[:0]
	slices.SortFunc(messages, func(a, b message) int {
		if a.sent != b.sent {
			return cmp.Compare(a.sent, b.sent)
		}
		return cmp.Compare(b.received, a.received)
	})
	for _, m := range messages {
		for len(kept) > 0 && kept[len(kept)-1].received >= m.received {
			kept = kept[:len(kept)-1]
		}
		kept = append(kept, m)
	}
	return kept
}

// reached has each vertex's first reading that is proved to follow a pivot, or its last that is proved to precede it.
type reached struct {
	graph    *Graph
	forwards bool
	none     int64   // the reading of a vertex that no chain joins to the pivot
	readings []int64 // those of the recorders and of the pivot's vertex; a host's is none
}

// reach finds the chains from a pivot, or to it. Two equal readings of one clock may be in either order, so a chain passes
// only from a reading to a greater one. It passes only through recorders, since they call each other, and the hosts are many.
func (g *Graph) reach(at pivot, forwards bool) reached {
	edges, none := g.into, int64(Always)
	if forwards {
		edges, none = g.edges, Never
	}
	readings := slices.Repeat([]int64{none}, len(edges))
	readings[at.vertex] = at.reading
	for queue := []int{at.vertex}; len(queue) > 0; {
		// The order changes only the cost. Taken nearest first, as by Dijkstra, few vertices are visited twice.
		nearest := 0
		for i, v := range queue {
			if w := queue[nearest]; (readings[v]+g.leads[v] < readings[w]+g.leads[w]) == forwards {
				nearest = i
			}
		}
		v := queue[nearest]
		queue = slices.Delete(queue, nearest, nearest+1)
		for _, e := range edges[v] {
			next := e.from + e.to - v
			if !g.isRecorder[next] {
				continue
			}
			reading, better := e.pass(readings[v], readings[next], forwards)
			if better {
				readings[next] = reading
			}
			if better && !slices.Contains(queue, next) {
				queue = append(queue, next)
			}
		}
	}
	return reached{g, forwards, none, readings}
}

// of returns a clock's reading. That of a host is one step from a recorder's, and is found only when it is asked for.
func (r reached) of(id ID) int64 {
	v, known := r.graph.vertex[id]
	if !known {
		return r.none
	}
	best, edges := r.readings[v], r.graph.edges[v]
	if r.forwards {
		edges = r.graph.into[v]
	}
	for i := 0; !r.graph.isRecorder[v] && i < len(edges); i++ {
		e := &edges[i]
		from := r.readings[e.from+e.to-v]
		if from == r.none {
			continue
		}
		if reading, better := e.pass(from, best, r.forwards); better {
			best = reading
		}
	}
	return best
}

// pass returns the reading at e's other end that a reading at one end leads to, or follows from, and whether that is better than a known one.
func (e *edge) pass(reading, known int64, forwards bool) (int64, bool) {
	if forwards && reading+e.least >= known || !forwards && reading-e.least <= known { // most edges need no search
		return known, false
	}
	m := e.messages
	if forwards {
		if i := sort.Search(len(m), func(i int) bool { return m[i].sent > reading }); i < len(m) {
			return m[i].received, m[i].received < known
		}
	} else if i := sort.Search(len(m), func(i int) bool { return m[i].received >= reading }); i > 0 {
		return m[i-1].sent, m[i-1].sent > known
	}
	return known, false
}
