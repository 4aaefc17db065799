package trace

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/work"
	"reprise.dev/reprise/internal/window"
)

// A trace must not pass for whole when it is not. This file says, for each span, where the tree stops short and why, and names
// the calls that may be the request's and are not drawn. Where more of the window might answer that, it also asks for those
// segments.

const withoutNotes = "its build does not say which goroutine did what; build it with this release of Reprise"

// doubts puts in words why some calls may be a request's.
var doubts = [...]string{
	work.Outlives:  "it started a goroutine or a timer that goes on without it, and that made these calls",
	work.Woken:     "it woke a goroutine that takes its work from shared memory, and that then made these calls",
	work.Polled:    "a goroutine that runs on a ticker took its job, and then made these calls",
	work.Batched:   "its job was held with others by a goroutine that then made these calls",
	work.Cancelled: "it set a context.AfterFunc or ended its context, and that function made these calls",
	work.Handed:    "it sent a value, which may have been a job, to a goroutine that then made these calls",
	work.Foreign:   "one request's goroutine made these calls, and they carry what only another request had brought; the work may have passed through shared memory",
}

// A caveat names at most so many spans: of those that a request has some link to, and of those that it has none to.
const mostLinked, mostRivals = 256, 8

func showTime(stamp int64) string { return window.Time(stamp).Format(time.RFC3339Nano) }

// lacks adds to what is missing, unless that has been said.
func (b *builder) lacks(span, why string) {
	if !b.said[why] {
		b.said[why] = true
		b.trace.Missing = append(b.trace.Missing, Caveat{Span: span, Why: why})
	}
}

// lacksTimes says that the processes of some gaps, if any, may have done something. It names the first gap of each.
func (b *builder) lacksTimes(span, what string, gaps []window.Gap) {
	var names []string
	named := map[string]bool{}
	for _, g := range gaps {
		if !named[g.Whose()] && len(names) < mostRivals {
			names = append(names, fmt.Sprintf("%s from %s (%s)", g.Whose(), g.From.Format(time.RFC3339Nano), g.Cause))
		}
		named[g.Whose()] = true
	}
	if len(named) > len(names) {
		names = append(names, fmt.Sprintf("and %d more", len(named)-len(names)))
	}
	if len(names) > 0 {
		b.lacks(span, fmt.Sprintf("these %s: %s", what, strings.Join(names, ", ")))
	}
}

// addCaveats says what the trace cannot show of one span.
func (b *builder) addCaveats(n *node, s *Span, deliveries []*node) {
	peer, peerIsRecorded := b.links.Peer(n.segment(), &n.first().Record)
	if replier := n.last().Peer; peer == 0 && replier != 0 { // beyond a proxy
		peer, peerIsRecorded = format.ProcessID(replier), true
	}
	undelivered := !n.handles() && len(deliveries) == 0 && len(n.puts()) == 0
	if peer != 0 && (undelivered || s.Parent == nil) {
		b.need(peer, n.first().Time-transit, n.end()+transit, true)
	}
	switch {
	case s.Parent == nil && len(n.parents) > 0:
		b.lacks(s.ID, fmt.Sprintf("the chain is too long for one trace, and comes from %s", n.parents[0].id()))
	case n.isHeadless():
		b.lacks(s.ID, fmt.Sprintf("%s began before what the window has of %s", s.Method, s.Process))
	case n.takes() && s.Parent == nil:
		b.lacks(s.ID, "the window does not show who produced this record")
	case n.handles() && s.Parent == nil && peerIsRecorded:
		b.lacks(s.ID, fmt.Sprintf("the window lacks the send by %s, and whatever led to it", s.Peer))
	case undelivered && peerIsRecorded && (peer != 0 || n.operation == nil):
		b.lacks(s.ID, fmt.Sprintf("the window has no delivery of %s to %s", s.ID, s.Peer))
	case n.operation != nil && n.operation.IsUnpaired():
		b.lacks(s.ID, fmt.Sprintf("the answer to %s is not known: %s has had commands to Redis in flight ever since what the window has of it began", s.ID, s.Process))
	case n.operation != nil && n.operation.MayPutUnseen():
		b.lacks(s.ID, fmt.Sprintf("if the %s that %s sent at %s put a record in a queue, its consumers are not followed", n.operation.Verb, s.Process, showTime(n.first().Time)))
	case n.isUndecoded():
		b.lacks(s.ID, fmt.Sprintf("what %s sent to %s is not decoded; if that is a queue, its consumers are not followed", s.Process, cmp.Or(s.Address, s.Peer)))
	}
	if !n.handles() && b.mayBeProxied(n, deliveries) {
		b.lacksTimes(s.ID, "may have been passed "+s.ID+" by a proxy", b.unseenBackends(n, deliveries))
	}
	if n.handles() {
		b.addCaveatsOfRequest(n, s)
	} else if len(n.parents) == 0 {
		b.addCaveatsOfUnowned(n, s)
	}
}

// addCaveatsOfUnowned says why a call that is no request's may have been made for one all the same.
func (b *builder) addCaveatsOfUnowned(n *node, s *Span) {
	b.doubts(s.ID, "it may have been made for these requests", n.mayServe, mostLinked)
	if read := n.life.events[n.life.work.Fetch(n.identity)]; read != nil {
		b.lacks(s.ID, fmt.Sprintf("%s may be for a record that %s took at %s by a script or from a sorted set; its producer is not followed", s.ID, s.Process, showTime(read.Time)))
	}
	if start := n.life.segments[0]; start.First > 0 && start.Process.Segment(start.First-1) != nil {
		b.lacks(s.ID, fmt.Sprintf("%s is searched for the request of %s only from %s", s.Process, s.ID, showTime(start.From)))
	}
}

// addCaveatsOfRequest says what is not known of the calls that a process made for a request or a record.
func (b *builder) addCaveatsOfRequest(n *node, s *Span) {
	l, from, to := n.life, n.first().Time, n.end()
	if n.mayMeetEarlierRequests() {
		b.want(l.process, l.segments[0].From-transit, l.segments[0].From, false)
	}
	if s.Unanswered {
		b.lacks(s.ID, fmt.Sprintf("%s has no reply to %s in the window, and may have done more for it", s.Process, s.Method))
	}
	switch {
	case !l.hasNotes:
		b.lacks(s.ID, fmt.Sprintf("the calls of %s are not followed: %s", s.Process, withoutNotes))
	case !n.hasAllNotes() || slices.Contains(b.unfinished(n), work.Lost):
		b.lacks(s.ID, fmt.Sprintf("some calls of %s may be left out: at the messages level, or after a data race, not every handover between goroutines is known", s.Process))
	case n.takes() && !n.isFollowed():
		b.lacks(s.ID, fmt.Sprintf("what %s did for the record of %s, which it took at %s, cannot be told from its other work", s.Process, s.ID, showTime(from)))
	}
	if slices.ContainsFunc(l.segments, func(s *window.Segment) bool { return !s.IsExact() && s.From <= to && s.To >= from }) {
		b.lacks(s.ID, fmt.Sprintf("%s was recorded at the messages level, which has no timers", s.Process))
	}
	named := map[*node]bool{}
	unnamed := func(calls []*node) (rest []*node) {
		for _, call := range calls {
			if !named[call] && !slices.Contains(call.parents, n) {
				named[call], rest = true, append(rest, call)
			}
		}
		return rest
	}
	for doubt, why := range doubts {
		b.doubts(s.ID, why, unnamed(n.doubts[work.Doubt(doubt)]), mostLinked)
	}
	b.doubts(s.ID, "it waited for a goroutine that had these calls under way for others, and may have shared them", unnamed(n.awaited), mostLinked)
	b.doubts(s.ID, "other goroutines went on to make these calls, and perhaps more; any may be for work that it left in memory", n.laterUnproved(named), mostRivals)
}

// doubts adds some spans, if any, to what is uncertain.
func (b *builder) doubts(span, why string, nodes []*node, most int) {
	var events []format.EventID
	for _, n := range nodes[:min(len(nodes), most)] {
		events = append(events, n.life.process.Event(n.first().Seq))
	}
	if len(nodes) > most {
		why += fmt.Sprintf(" (the first %d of %d)", most, len(nodes))
	}
	if len(nodes) > 0 {
		b.trace.Uncertain = append(b.trace.Uncertain, Caveat{Span: span, Why: why, Events: slices.Compact(events)})
	}
}

// mayMeetEarlierRequests reports whether requests that came before a span's life may have been at work beside it. Their calls
// would pass for nobody's, or for this one's, so the trace would depend on which segments happen to have been read.
func (n *node) mayMeetEarlierRequests() bool {
	l := n.life
	outlasts := func(other *node) bool {
		return other.last().Seq > n.first().Seq
	}
	return l.segments[0].First > 0 && (n.first().Time-l.segments[0].From < hindsight || slices.ContainsFunc(l.headless, outlasts))
}

// isFollowed reports whether a goroutine was seen to begin working for a consumer's record.
func (n *node) isFollowed() bool {
	taken := n.last().Seq
	if n.identity&recordIdentity != 0 {
		taken = n.identity
	}
	causes, _ := n.life.work.Causes(taken)
	return slices.ContainsFunc(causes, func(c work.Cause) bool { return c.Request == work.Request(n.identity) })
}

// hasAllNotes reports whether none was dropped while a request was handled.
func (n *node) hasAllNotes() bool {
	last := n.last().Seq
	for _, child := range n.children {
		last = max(last, child.last().Seq)
	}
	for i, s := range n.life.segments[1:] { // the last notes before a fallback are in no replay and no log
		if n.life.segments[i].IsExact() && !s.IsExact() && n.first().Seq < s.First && s.First <= last {
			return false
		}
	}
	_, firstIsNoted := n.life.work.Causes(n.first().Seq)
	_, lastIsNoted := n.life.work.Causes(last)
	return firstIsNoted && lastIsNoted && !slices.ContainsFunc(n.life.work.Losses, func(after uint64) bool { return n.first().Seq <= after && after <= last })
}
