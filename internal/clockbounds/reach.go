package clockbounds

import (
	"cmp"
	"slices"
	"sort"
)

// An edge is the messages from one vertex to another.
type edge struct {
	from, to int
	messages []message // both fields rise
}

type message struct{ sent, received int64 }

// addEdges makes an edge each way for every link.
func (g *Graph) addEdges() {
	g.edges, g.into = make([][]edge, g.vertices), make([][]edge, g.vertices)
	g.isRecorder = make([]bool, g.vertices)
	for _, l := range g.links {
		g.isRecorder[l.peer] = true
		calls, answers := edge{from: l.asker, to: l.peer}, edge{from: l.peer, to: l.asker}
		for _, x := range l.exchanges {
			calls.messages = append(calls.messages, message{x.Asked, x.Read})
			answers.messages = append(answers.messages, message{x.Read, x.Answered})
		}
		for _, e := range []edge{calls, answers} {
			e.messages = fastest(e.messages)
			g.edges[e.from], g.into[e.to] = append(g.edges[e.from], e), append(g.into[e.to], e)
		}
	}
}

// fastest returns, in order, the messages that no later one overtook.
func fastest(messages []message) (kept []message) {
	slices.SortFunc(messages, func(a, b message) int {
		return cmp.Or(cmp.Compare(a.sent, b.sent), cmp.Compare(b.received, a.received))
	})
	for _, m := range messages {
		for len(kept) > 0 && kept[len(kept)-1].received >= m.received {
			kept = kept[:len(kept)-1]
		}
		kept = append(kept, m)
	}
	return kept
}

// reach returns each vertex's first reading that is proved to follow a pivot, or its last that is proved to precede it.
// Two equal readings of one clock may be in either order, so a chain passes only from a reading to a greater one.
// It passes only through recorders, since they call each other, and the hosts are many.
func (g *Graph) reach(at pivot, forwards bool) []int64 {
	edges, none := g.into, int64(Always)
	if forwards {
		edges, none = g.edges, Never
	}
	readings := slices.Repeat([]int64{none}, len(edges))
	readings[at.vertex] = at.reading
	// follow passes along the edges of a vertex that lead to recorders, or those that lead to hosts.
	follow := func(v int, toRecorders bool) (improved []int) {
		for _, e := range edges[v] {
			next := e.from + e.to - v
			if g.isRecorder[next] != toRecorders {
				continue
			}
			if reading, better := e.pass(readings[v], readings[next], forwards); better {
				readings[next], improved = reading, append(improved, next)
			}
		}
		return improved
	}
	for queue := []int{at.vertex}; len(queue) > 0; {
		queue = append(queue[1:], follow(queue[0], true)...)
	}
	for v, is := range g.isRecorder {
		if (is || v == at.vertex) && readings[v] != none {
			follow(v, false)
		}
	}
	return readings
}

// pass returns the reading at e's other end that a reading at one end leads to, or follows from, and whether that is better than a known one.
func (e *edge) pass(reading, known int64, forwards bool) (int64, bool) {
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
