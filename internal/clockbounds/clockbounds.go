// Package clockbounds relates the monotonic clocks of a fleet to each other, from logged exchanges. It is pure.
//
// An exchange is two messages, and no message arrives before it is sent. That gives two results:
//
//   - A Watermark proves that all events stamped up to one time happened before all events stamped after
//     another. It follows chains of messages, and assumes only that no clock runs backwards.
//   - A Scale estimates what a clock's readings are on a time line that all clocks share. Its offsets satisfy
//     every bound that the exchanges give. So it orders a cause before its effect, unless the cause
//     travelled faster than every exchange, or a clock changed its rate within the last few seconds.
//
// All times are in µs. A reading is of one node's monotonic clock. A stamp is an event's hybrid logical time.
package clockbounds

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/parallel"
)

// An ID names one node's monotonic clock during one boot.
type ID uint64

// Name returns the ID of a node's clock. kernel identifies the boot and the time namespace, and is
// equal in clones of a running machine.
func Name(node string, kernel uint64) ID {
	h := fnv.New64a()
	h.Write(binary.LittleEndian.AppendUint64([]byte(node), kernel))
	return ID(h.Sum64())
}

// An Exchange is one call in which a node read another's clock.
type Exchange struct {
	Asker, Peer     ID
	Asked, Answered int64 // the asker's readings, before and after the call
	Read            int64 // the peer's reading, during the call
	// Local says that the call went over loopback between nodes of one kernel, which so read one clock.
	Local bool
	// At is the fleet's time, by a recorder, at about which an agent logged it. It decides only which estimates use the exchange.
	At int64
	// Held is how long before that it was made. It is 0 unless a recorder made it, and handed it to the agent.
	Held int64
}

// A Report is what one summary says of its host's clock.
type Report struct {
	// Kernel is as for Name. It is 0 if the clock is not measured, and the rest is then empty.
	Kernel uint64
	// Drained is a reading from before the rings were read. Every event that was committed by then is in
	// this summary or an earlier one. It is 0 in a summary that only relieves a backlog.
	Drained int64
	Events  Range
	// Exchanges are the agent's own, and those between recorders that were handed to it.
	Exchanges []Exchange
}

// A Range bounds the readings of some events, their stamps, and how far those lead the readings. The zero Range has no events.
type Range struct {
	First, Last         int64
	Earliest, Latest    int64
	LeastLead, MostLead int64
}

// Add widens r to hold an event.
func (r *Range) Add(reading, stamp int64) {
	lead := stamp - reading
	if *r == (Range{}) {
		*r = Range{reading, reading, stamp, stamp, lead, lead}
	}
	r.First, r.Last = min(r.First, reading), max(r.Last, reading)
	r.Earliest, r.Latest = min(r.Earliest, stamp), max(r.Latest, stamp)
	r.LeastLead, r.MostLead = min(r.LeastLead, lead), max(r.MostLead, lead)
}

// A Graph holds exchanges by the clocks that they join. Nodes that read one clock are one vertex.
type Graph struct {
	lists      [][]Exchange // as they were given
	pairs      map[[2]ID]*pair
	listing    sync.Once // of listExchanges
	vertex     map[ID]int
	links      []*link
	vertices   int
	isRecorder []bool   // by vertex: some other has read its clock
	edges      [][]edge // by the vertex that they leave
	into       [][]edge // and by the one that they reach

	pivots    pivotSet     // those on the recorders' clocks
	leads     []int64      // by vertex: roughly how far the fleet's time is ahead of its clock, if it has pivots
	lastHeard map[ID]int64 // the At of the last that each node asked
}

// A link is all the exchanges that one vertex asked of another.
type link struct {
	asker, peer    int
	count          int        // how many were given, at most
	calls, answers []message  // until its edges are made
	exchanges      []Exchange // in order of Asked, once an Estimate needs them. The calls of several nodes may overlap.
}

// A pair is what one node asked of another.
type pair struct {
	asker, peer ID
	count       int
	local       bool  // some exchange was
	last        int64 // the greatest At
	peerVertex  int
	link        *link // nil if both read one clock
}

// NewGraph makes a graph of some lists of exchanges, which may repeat and come in any order.
func NewGraph(lists ...[]Exchange) *Graph {
	// A large fleet has a million exchanges a minute, between a few thousand pairs. So each is looked up once, by its pair.
	byPair, pairOf := map[[2]ID]*pair{}, make([][]*pair, len(lists))
	var pairs []*pair
	for i, list := range lists {
		pairOf[i] = make([]*pair, len(list))
		for j := range list {
			e := &list[j]
			p := byPair[[2]ID{e.Asker, e.Peer}]
			if p == nil {
				p = &pair{asker: e.Asker, peer: e.Peer}
				byPair[[2]ID{e.Asker, e.Peer}], pairs = p, append(pairs, p)
			}
			pairOf[i][j], p.count, p.local, p.last = p, p.count+1, p.local || e.Local, max(p.last, e.At)
		}
	}
	g := &Graph{lists: lists, pairs: byPair, vertex: mergeLocal(pairs), lastHeard: map[ID]int64{}}
	for _, v := range g.vertex {
		g.vertices = max(g.vertices, v+1)
	}
	byEnds := map[[2]int]*link{}
	for _, p := range pairs {
		g.lastHeard[p.asker], p.peerVertex = max(g.lastHeard[p.asker], p.last), g.vertex[p.peer]
		ends := [2]int{g.vertex[p.asker], p.peerVertex}
		if ends[0] == ends[1] {
			continue
		}
		if byEnds[ends] == nil {
			byEnds[ends] = &link{asker: ends[0], peer: ends[1]}
			g.links = append(g.links, byEnds[ends])
		}
		p.link = byEnds[ends]
		p.link.count += p.count
	}
	for _, l := range g.links {
		l.calls, l.answers = make([]message, 0, l.count), make([]message, 0, l.count)
	}
	var adding sync.WaitGroup
	defer adding.Wait()
	adding.Go(func() { g.addPivots(lists, pairOf) })
	for i, list := range lists {
		for j, p := range pairOf[i] {
			if l, x := p.link, &list[j]; l != nil && x.Answered >= x.Asked {
				l.calls, l.answers = append(l.calls, message{x.Asked, x.Read}), append(l.answers, message{x.Read, x.Answered})
			}
		}
	}
	g.links = slices.DeleteFunc(g.links, func(l *link) bool { return len(l.calls) == 0 })
	slices.SortFunc(g.links, func(a, b *link) int { return cmp.Or(cmp.Compare(a.asker, b.asker), cmp.Compare(a.peer, b.peer)) })
	g.addEdges()
	return g
}

// listExchanges gives each link its own. They are most of a graph's memory, and watermarks do without them.
func (g *Graph) listExchanges() {
	for _, l := range g.links {
		l.exchanges = make([]Exchange, 0, l.count)
	}
	for _, list := range g.lists {
		for _, x := range list {
			if l := g.pairs[[2]ID{x.Asker, x.Peer}].link; l != nil && x.Answered >= x.Asked {
				l.exchanges = append(l.exchanges, x)
			}
		}
	}
	parallel.For(len(g.links), func(i int) {
		l := g.links[i]
		slices.SortFunc(l.exchanges, func(a, b Exchange) int {
			return cmp.Or(cmp.Compare(a.Asked, b.Asked), cmp.Compare(a.Read, b.Read), cmp.Compare(a.At, b.At))
		})
		l.exchanges = slices.Compact(l.exchanges)
	})
}

// mergeLocal numbers the clocks in order of their IDs, and gives one number to those that local exchanges join.
func mergeLocal(pairs []*pair) map[ID]int {
	parent := map[ID]ID{}
	var ids []ID
	root := func(id ID) ID {
		if _, known := parent[id]; !known {
			parent[id], ids = id, append(ids, id)
		}
		for parent[id] != id {
			parent[id] = parent[parent[id]]
			id = parent[id]
		}
		return id
	}
	for _, p := range pairs {
		if a, b := root(p.asker), root(p.peer); p.local {
			parent[max(a, b)] = min(a, b)
		}
	}
	slices.Sort(ids)
	vertex, count := map[ID]int{}, 0
	for _, id := range ids {
		if root(id) == id {
			vertex[id] = count
			count++
		}
		vertex[id] = vertex[root(id)] // a root is the least of its set, and so has its number already
	}
	return vertex
}

// Vertex returns a number that is equal for the nodes that are proved to read one clock.
func (g *Graph) Vertex(id ID) (vertex int, known bool) {
	vertex, known = g.vertex[id]
	return vertex, known
}
