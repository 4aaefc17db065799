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
func (p *Prover) reach(at pivot, forwards bool) []int64 {
	edges, none := p.into, int64(Always)
	if forwards {
		edges, none = p.edges, Never
	}
	readings, queued := slices.Repeat([]int64{none}, len(edges)), make([]bool, len(edges))
	readings[at.vertex] = at.reading
	for queue := []int{at.vertex}; len(queue) > 0; queue = queue[1:] {
		v := queue[0]
		queued[v] = false
		for _, e := range edges[v] {
			next, reading, better := e.to, int64(0), false
			if forwards {
				if i := sort.Search(len(e.messages), func(i int) bool { return e.messages[i].sent > readings[v] }); i < len(e.messages) {
					reading, better = e.messages[i].received, e.messages[i].received < readings[next]
				}
			} else if i := sort.Search(len(e.messages), func(i int) bool { return e.messages[i].received >= readings[v] }); i > 0 {
				next, reading, better = e.from, e.messages[i-1].sent, e.messages[i-1].sent > readings[e.from]
			}
			if !better {
				continue
			}
			if readings[next] = reading; !queued[next] {
				queue, queued[next] = append(queue, next), true
			}
		}
	}
	return readings
}
