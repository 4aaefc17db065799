package verdict

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/window"
)

// Outside clients send what they sent, whatever they are told. But a proxy or a kubelet that checks a server's health acts on the answer:
// it takes the server out, or puts it back. Nothing says which requests are such checks.
// Invariant: if a request that may be one is answered otherwise, or much later, it is a guess that the server is sent what it is.

var healthPath = regexp.MustCompile(`(?i)health|ready|live|ping|status`)

// A probe is a request that an outside client may make of one process again and again.
type probe struct{ process, words string }

// probes returns a run's requests from the outside that only look, and are no part of the story, each kind in order.
func (e *experiment) probes(r *run) map[probe][]*call {
	all := map[probe][]*call{}
	for _, c := range r.timeline.calls {
		verb, _, _ := strings.Cut(c.method, " ")
		looks := verb == "GET" || verb == "HEAD" || verb == "OPTIONS" || strings.HasPrefix(verb, "/grpc.health.")
		if c.serves && c.peer == 0 && looks && r.story[c.request.id()] == 0 {
			key := probe{c.request.process.Name, c.method + " " + r.requests[c.request.id()]}
			all[key] = append(all[key], c)
		}
	}
	return all
}

// healthOf returns what a check would make of a call's reply: the class of its status in HTTP, and its words in gRPC.
func (r *run) healthOf(c *call) string {
	switch {
	case c.reply == nil:
		return ""
	case strings.HasPrefix(c.method, "/"):
		return fmt.Sprint(r.wording[c.reply.id()])
	}
	return r.statuses[c.reply.id()]
}

// healthGuesses returns one for each kind of check that a server behind a proxy or a translated address answers otherwise.
func (e *experiment) healthGuesses() (all []simkernel.Guess) {
	if len(e.report.Balanced)+len(e.report.Inbound) == 0 {
		return nil
	}
	was := e.probes(e.recorded)
	for key, calls := range e.probes(e.changed) {
		recorded := was[key]
		isCheck := len(recorded) > 1 || len(recorded) == 1 && healthPath.MatchString(recorded[0].method)
		isBalanced := slices.Contains(e.report.Balanced, key.process) || len(e.report.Inbound) > 0 && healthPath.MatchString(calls[0].method)
		if !isCheck || !isBalanced {
			continue
		}
		patience := time.Second.Microseconds() // a kubelet's; a proxy's may be the time between its checks
		if n := int64(len(recorded)); n > 1 && healthPath.MatchString(recorded[0].method) {
			patience = min(patience, (recorded[n-1].began-recorded[0].began)/(n-1))
		}
		for _, c := range calls {
			twin := slices.MinFunc(recorded, func(a, b *call) int {
				return cmp.Compare(max(a.began-c.began, c.began-a.began), max(b.began-c.began, c.began-b.began))
			})
			at := min(c.answered, c.began+patience+min(twin.answered, e.was.in.To)-twin.began)
			differs := at < min(c.answered, e.is.in.To) || c.reply != nil && twin.reply != nil && e.changed.healthOf(c) != e.recorded.healthOf(twin)
			if !differs || at < e.change.At || !e.isSentMore(c, at) {
				continue
			}
			why := fmt.Sprintf("%s was answered otherwise or much later, and if that is a check of its health, a proxy may have taken the server out or put it back", c.method)
			d := window.Doubt{Process: key.process, Peer: "its proxy", Why: why, First: c.request.id(), Count: 1, Time: window.Time(at), Decisive: true, Remedy: "apply the change live, with the real proxy"}
			all = append(all, simkernel.Guess{Doubt: d, Life: c.request.process.ID, IsOfRequest: true})
			break
		}
	}
	slices.SortFunc(all, func(a, b simkernel.Guess) int { return cmp.Compare(a.First.String(), b.First.String()) })
	return all
}

// isSentMore reports whether the service that got a check is sent anything else from a time on, which a proxy may have balanced.
func (e *experiment) isSentMore(check *call, from int64) bool {
	return slices.ContainsFunc(e.is.calls, func(c *call) bool {
		mayBeBalanced := c.peer != 0 || len(e.report.Inbound) > 0 && c.method != check.method
		return c.serves && mayBeBalanced && c.request.process.Service == check.request.process.Service && c.began >= from
	})
}
