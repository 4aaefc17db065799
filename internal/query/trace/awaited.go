package trace

import (
	"slices"
	"sort"

	"reprise.dev/reprise/internal/query/work"
)

// adoptAwaited gives each request the calls that were under way, for others, in a goroutine that it waited for.
func (l *life) adoptAwaited() {
	var disputed []*node
	undecoded := slices.DeleteFunc(slices.Clone(l.nodes), func(n *node) bool { return !n.isUndecoded() })
	for _, n := range l.nodes {
		if !n.handles() {
			continue
		}
		for _, w := range l.work.Waits[work.Request(n.identity)] {
			calls := l.callsDuring(w)
			// A client of a broker may pass a batch through several goroutines, which different requests have started.
			if w.Joined || w.For != 0 && len(calls) == 0 && slices.ContainsFunc(l.request(w.For).children, (*node).isUndecoded) {
				n.awaited = append(n.awaited, undecoded[firstAfter(undecoded, w.After):firstAfter(undecoded, w.Until)]...)
			}
			if !w.Joined && !w.Locked && slices.ContainsFunc(calls, func(call *node) bool { return n.inherits(call, w.Until) }) {
				continue
			}
			for _, call := range calls {
				n.awaited = append(n.awaited, call)
				if !w.Locked && call.first().Seq > w.After && (w.Joined || call.identity == w.LastCall) && call.outlastsItsRequest() {
					disputed = append(disputed, call)
				}
			}
		}
	}
	for _, call := range disputed {
		for _, parent := range call.parents {
			parent.children = slices.DeleteFunc(parent.children, func(child *node) bool { return child == call })
			parent.adopt(call, work.Outlives)
		}
		call.parents = nil
	}
}

// firstAfter returns the index of the first span that begins after an event.
func firstAfter(nodes []*node, seq uint64) int {
	return sort.Search(len(nodes), func(i int) bool { return nodes[i].first().Seq > seq })
}

// isUndecoded reports whether a span is an exchange with an outside server in an unknown protocol.
func (n *node) isUndecoded() bool { return n.wire != nil && n.wire.opaque && !n.wire.decoded }

// callsDuring returns the calls of whoever ended a wait that overlap it.
func (l *life) callsDuring(w work.Wait) (calls []*node) {
	candidates := l.nodesOf[w.LastCall]
	if w.For != 0 {
		candidates = l.request(w.For).children
	}
	for _, call := range candidates {
		if call.first().Seq <= w.Until && (call.last().Seq > w.After || call.isUnanswered()) {
			calls = append(calls, call)
		}
	}
	return calls
}

// inherits reports whether, after some event, a request used a connection that another's call had had to itself.
// It then waited for that connection, and not for the call's result.
func (n *node) inherits(call *node, after uint64) bool {
	return !call.isMultiplexed() && slices.ContainsFunc(n.children, func(own *node) bool {
		return own.first().Seq > after && own.first().FD == call.first().FD
	})
}

// isMultiplexed reports whether a span is on a connection of HTTP/2, which mixes its calls.
func (n *node) isMultiplexed() bool { return n.requests > 0 && n.first().Stream>>32&1 != 0 }

// outlastsItsRequest reports whether the one request that a call is taken to be for was answered without waiting for it.
func (n *node) outlastsItsRequest() bool {
	if len(n.parents) != 1 || n.traceID != "" && n.traceID == n.parents[0].traceID {
		return false
	}
	parent := n.parents[0]
	return parent.kind == Server && parent.answered && parent.last().Seq < n.last().Seq
}
