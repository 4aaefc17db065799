package trace

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"reprise.dev/reprise/internal/query/work"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// The notes do not show a job that passes through memory, as in a list under a mutex. A goroutine that does
// such a job seems to work for its own request. So each call is also checked against what it carries.

// An identifier is the hash of a word that may name something, such as "order-1042".
type identifier uint64

// appendIdentifiers adds the identifiers at the start of a message, up to a bound.
func appendIdentifiers(ids []identifier, b []byte) []identifier {
	const maxBytes, maxCount, minLength = 4 << 10, 32, 5
	b = b[:min(len(b), maxBytes)]
	for at := 0; at < len(b) && len(ids) < maxCount; at++ {
		if b[at]-'0' > 9 {
			continue
		}
		start := at
		for start > 0 && isInWord[b[start-1]] {
			start--
		}
		for at < len(b) && isInWord[b[at]] {
			at++
		}
		if at-start >= minLength {
			ids = append(ids, identifier(xxh3.Hash(b[start:at])))
		}
	}
	return ids
}

var isInWord = func() (table [256]bool) {
	for c := range table {
		table[c] = c == '-' || c == '_' || '0' <= c && c <= '9' || 'a' <= c|0x20 && c|0x20 <= 'z'
	}
	return table
}()

// dropLoneIdentifiers forgets those that are in only one message of a segment, as nearly all are. It spares the ones by which
// a request near a checkpoint may be joined to a call beyond it.
func (l *segmentLog) dropLoneIdentifiers(s *window.Segment) {
	const near = 2 * recentRequest
	var all []identifier
	for i := range l.steps {
		all = append(all, l.steps[i].identifiers...)
	}
	slices.Sort(all)
	repeated := map[identifier]bool{}
	for i := 1; i < len(all); i++ {
		if all[i] == all[i-1] {
			repeated[all[i]] = true
		}
	}
	for i := range l.steps {
		if e := &l.steps[i]; e.isInput() && e.Time < s.To-near || !e.isInput() && e.Time > s.From+near {
			e.identifiers = slices.Clone(slices.DeleteFunc(e.identifiers, func(id identifier) bool { return !repeated[id] }))
		}
	}
}

// recentRequest is for how long after its end a request's identifier casts doubt on a call, in µs.
const recentRequest = 5e6

func (e *step) isInput() bool { return e.Kind == abi.Deliver || e.Kind == abi.Read }

// sources returns, for each call, the requests that alone had brought the process one of its identifiers.
func (l *life) sources() map[*node][]*node {
	sources := map[*node][]*node{}
	broughtBy := make(map[identifier]*node, 4*len(l.messages)) // nil if it is the process's own, or came in an answer or in several requests
	for _, e := range l.messages {
		nodes := l.nodesOf[e.Seq]
		if len(nodes) != 1 { // the identifiers of a pipeline cannot be told apart
			nodes = []*node{nil}
		}
		n := nodes[0]
		for _, id := range e.identifiers {
			request, known := broughtBy[id]
			switch {
			case e.isInput() && n != nil && n.handles() && (!known || request == n):
				broughtBy[id] = n
			case e.isInput() || !known:
				broughtBy[id] = nil
			case request != nil && n != nil && !n.handles():
				sources[n] = append(sources[n], request)
			}
		}
	}
	return sources
}

// doubtForeignCalls finds the calls that carry the identifier of another, recent request of the same kind, when that one has
// passed on none of its own. Such a call may be that request's. It stays its parent's only if it has that one's identifier too.
func (l *life) doubtForeignCalls() {
	sources := l.sources()
	hasPassedOn := func(request, like *node) bool {
		return slices.ContainsFunc(request.children, func(call *node) bool {
			return slices.Contains(sources[call], request) && call.route() == like.route()
		})
	}
	for _, call := range l.nodes {
		if len(call.parents) != 1 {
			continue
		}
		parent := call.parents[0]
		var others []*node
		for _, request := range sources[call] {
			isRecent := call.first().Time-request.end() < recentRequest
			if request != parent && isRecent && request.route() == parent.route() && !hasPassedOn(request, call) && !slices.Contains(others, request) {
				others = append(others, request)
				request.adopt(call, work.Foreign)
			}
		}
		if len(others) > 0 && !slices.Contains(sources[call], parent) {
			parent.children = slices.DeleteFunc(parent.children, func(n *node) bool { return n == call })
			call.parents = nil
			parent.adopt(call, work.Foreign)
		}
	}
}

// route is a span's method, up to the first part that may be data.
func (n *node) route() string {
	if n.operation != nil {
		return n.operation.Name()
	}
	method := n.first().Data
	if i := bytes.IndexAny(method, "?0123456789"); i >= 0 && !isGRPC(&n.first().Record) {
		method = method[:i]
	}
	return string(method)
}
