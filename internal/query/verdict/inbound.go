package verdict

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/window"
)

// Outside clients send what they sent. But a proxy that is declared to stand in front of the fleet would have refused or queued a
// request over its limit, and given up on one that took too long. Nothing says which requests came through it, so any may have.

// inboundGuesses returns one for each request from the outside that goes beyond both such a proxy's limits and the recording.
func (e *experiment) inboundGuesses() (all []simkernel.Guess) {
	if len(e.report.Inbound) == 0 {
		return nil
	}
	var most int
	waited := map[string]int64{} // by method
	e.was.eachInbound(func(c *call, wait int64, underWay int) {
		most, waited[c.method] = max(most, underWay), max(waited[c.method], wait)
	})
	for _, proxy := range e.report.Inbound {
		e.is.eachInbound(func(c *call, wait int64, underWay int) {
			guess := func(at int64, why string) {
				d := window.Doubt{Process: c.request.process.Name, Peer: proxy.Address, Why: why, First: c.request.id(), Count: 1, Time: window.Time(at), Decisive: true}
				all = append(all, simkernel.Guess{Doubt: d, Life: c.request.process.ID, IsOfRequest: true})
			}
			if proxy.MaxConnections != 0 && underWay > max(proxy.MaxConnections, most) {
				guess(c.began, fmt.Sprintf("it was taken to pass on %d requests at once, where it may have queued or refused one", underWay))
			}
			if known := max(proxy.Timeout.Microseconds(), waited[c.method]); proxy.Timeout != 0 && wait > known {
				guess(c.began+known, fmt.Sprintf("it may have timed out or tried again, since it is known to wait only %v for a reply", microseconds(known).Round(time.Millisecond)))
			}
		})
	}
	return all
}

// eachInbound visits the requests from the outside, with how long each waited for its reply, and how many were then under way.
func (t *timeline) eachInbound(visit func(c *call, wait int64, underWay int)) {
	calls := slices.DeleteFunc(slices.Clone(t.calls), func(c *call) bool { return !c.serves || c.peer != 0 })
	slices.SortStableFunc(calls, func(a, b *call) int { return cmp.Compare(a.began, b.began) })
	var ends []int64
	for _, c := range calls {
		ends = append(slices.DeleteFunc(ends, func(end int64) bool { return end <= c.began }), c.ended)
		visit(c, min(c.answered, t.in.To)-c.began, len(ends))
	}
}
