package scratch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/window"
)

// This file doubts the requests that the real store may have made wait, or have interleaved, where a copy does not.

// A request is slow, or has moved, from noticeable on. From lengthy on, it may touch any number of rows. Both are in µs.
const noticeable, lengthy = 20_000, 100_000

func (x *exchange) isSlow() bool { return x.timeInStore() >= noticeable }

// timeInStore is how long the request takes, but for its way there and back.
func (x *exchange) timeInStore() int64 {
	return x.due - x.Sent - x.client.copy.roundTrips[x.Conn.Process]
}

// findRoundTrips returns the time of each process's quickest request, if that must be its distance from the store. A few requests
// may all be slow for the store's own reasons. One that is about no data is not, and nor are many reads that the copy has no work with.
func (p *plan) findRoundTrips() map[*window.Process]int64 {
	const slight, many = 1000, 16 // µs of work, and reads
	least, evidence := map[*window.Process]int64{}, map[*window.Process]int{}
	for _, r := range p.requests {
		s, process := p.steps[r], r.Conn.Process
		if len(r.Answer) == 0 {
			continue
		}
		least[process] = min(cmp.Or(least[process], never), r.Answered-r.Sent)
		if !r.IsAboutData() && !r.Login && !s.waited {
			evidence[process] += many
		} else if len(r.Changes) == 0 && s.matches && !s.waited && s.work < slight {
			evidence[process]++
		}
	}
	maps.DeleteFunc(least, func(process *window.Process, _ int64) bool { return evidence[process] < many })
	return least
}

// holdsLocks reports whether the request is a slow write, which takes its locks one by one.
func (x *exchange) holdsLocks() bool {
	return (x.Late || x.LeavesOpen && len(x.Changes) > 0) && !x.Ends && x.isSlow()
}

// mayWaitFor reports whether a request that now comes in the middle of such a statement may need one of its locks.
func (x *exchange) mayWaitFor(other *exchange) bool {
	return !x.meetsAsRecorded(other) && other.holdsLocks() &&
		(other.timeInStore() >= lengthy || len(x.Values) == 0 || len(other.Values) == 0 || sharedValues(x.Request, other.Request) > 0)
}

// meetsAsRecorded reports whether the recording shows how two requests overlap.
func (x *exchange) meetsAsRecorded(other *exchange) bool {
	return x.twin != nil && other.twin != nil && overlap(x.twin.Request, other.twin.Request) && distance(x.Sent-x.twin.Sent, other.Sent-other.twin.Sent) < noticeable
}

// findReader doubts a request for a whole table that now comes in the middle of a slow read of it, which on a copy has ended.
func (x *exchange) findReader() *engine.Doubt {
	if !x.Excludes {
		return nil
	}
	c := x.client.copy
	for _, cl := range c.active {
		other := cl.last
		shares := slices.ContainsFunc(x.Subjects, func(subject string) bool { return slices.Contains(other.Subjects, subject) })
		if cl != x.client && shares && other.isSlow() && c.now < max(other.due, other.answered) && (!x.punctual || !other.punctual) && !x.meetsAsRecorded(other) {
			return other.mayHoldLock()
		}
	}
	return nil
}

func (x *exchange) mayHoldLock() *engine.Doubt {
	return &engine.Doubt{Why: fmt.Sprintf("it now overlaps %s, which is slow and may hold a lock that it needs", x.Text)}
}

// findOtherWork doubts a request whose time is taken from the recording, though other rows may have changed its cost.
func (x *exchange) findOtherWork(a engine.Answer) *engine.Doubt {
	rehearsed := cmp.Or(x.twin, new(step)).work
	// The copy's processor time has its cold caches in it, so less than this tells nothing.
	const telling = lengthy / 2
	if x.inOrder || !x.IsAboutData() || max(a.Work, rehearsed) < telling || a.Failed {
		return nil
	}
	return &engine.Doubt{Why: "it is slow, and other writes now precede it, so its time is not known", Remedy: engine.ApplyLive}
}

// extraWork is how much longer the request may take than it is given, or how much less, since other rows have changed its cost.
// It is 0 unless that exceeds the model's own error. The copy's processor time is too rough to go by, so only a control does.
func (x *exchange) extraWork(a engine.Answer) (extra int64) {
	switch {
	case x.inOrder || !x.IsAboutData() || a.Work == 0:
	case x.twin == nil:
		extra = max(a.Work-(x.due-x.Sent), 0)
	default:
		extra = a.Work - x.twin.work
	}
	if distance(extra, 0) <= x.client.copy.run.Tolerance {
		return 0
	}
	return extra
}

// findOverlap doubts a write that the change has put in the middle of a request which a copy makes in one instant.
// The real store may have let that request read before this write and commit after it, or have made this write wait for its locks.
func (x *exchange) findOverlap() *engine.Doubt {
	c := x.client.copy
	c.racing = slices.DeleteFunc(c.racing, func(other *exchange) bool { return other == x && x.Late || other.due < c.now })
	for _, other := range c.racing {
		begun := other.Sent+c.plan.travel[other.Conn.Process] < c.now
		switch {
		case !begun || other.client == x.client || x.punctual && other.punctual || !mayAffect(x.Request, other.Request):
		case x.mayWaitFor(other):
			return other.mayHoldLock()
		case other.Racy && sharedValues(x.Request, other.Request) > 0:
			return &engine.Doubt{Why: fmt.Sprintf("it now overlaps %s, which may have read before it and committed after it", other.Text)}
		}
	}
	return nil
}

// findStall doubts a request that has moved into a time in which the real store stood still, or out of one. A copy never does that.
func (x *exchange) findStall() *engine.Doubt {
	why := x.client.copy.plan.health.Doubt(cmp.Or(x.twin, new(step)).sample, x.Sent, x.move() > x.client.copy.run.Tolerance)
	if x.punctual || why == "" {
		return nil
	}
	return &engine.Doubt{Why: why}
}

// hasMoved reports whether the request is new, or is made noticeably far from its recorded time.
func (x *exchange) hasMoved() bool {
	return x.twin == nil || distance(x.Sent, x.twin.Sent) >= noticeable
}

// findInterrupted doubts a cancel that comes in the middle of a slow statement. A copy can cancel only one that waits.
func (x *exchange) findInterrupted() *engine.Doubt {
	if !x.Cancels {
		return nil
	}
	c := x.client.copy
	for _, cl := range c.active {
		other := cl.last
		isRunning := other.IsAboutData() && other.isSlow() && other.wait == engine.Answered && c.now < other.due
		if isRunning && other.Conn.Process.ID == x.Conn.Process.ID && (!x.punctual || !other.punctual) {
			return &engine.Doubt{Why: fmt.Sprintf("it may have interrupted %s, which a copy runs in one instant", other.Text), Remedy: engine.ApplyLive}
		}
	}
	return nil
}

// findQueue doubts a request that needs more of a pooler's backends than the recording shows it to have.
func (x *exchange) findQueue() *engine.Doubt {
	c := x.client.copy
	pool, busy, moved := c.plan.image.State().Pool, 0, x.hasMoved()
	if pool == 0 || x.client.inTransaction || x.Login || x.Cancels || x.Statement == "" {
		return nil
	}
	for _, cl := range c.active {
		isWaiting := len(cl.queue) > 0
		if cl != x.client && (cl.inTransaction || isWaiting || cl.last.IsAboutData() && cl.last.due-c.now >= noticeable) {
			busy, moved = busy+1, moved || cl.last.hasMoved() || cl.isOverdue()
		}
	}
	if busy < pool || !moved {
		return nil
	}
	return &engine.Doubt{
		Why:    fmt.Sprintf("it may have queued in a connection pooler, which the recording does not show to serve %d transactions at once", busy+1),
		Remedy: engine.ApplyLive,
	}
}

// findCrowd doubts a login that makes more connections than the real server lets in, or than the recording shows it to.
func (x *exchange) findCrowd() *engine.Doubt {
	c := x.client.copy
	most, open := c.plan.image.State().MostConnections, len(c.active)
	if most == 0 || x.Statement != engine.LoginStatement {
		return nil
	}
	for conn, cl := range c.clients {
		if cl.last == nil && !cl.closing && (conn.IsOlderThanLog() || len(cl.past) > 0) {
			open++
		}
	}
	if open <= most || open <= c.plan.mostOpen {
		return nil
	}
	return &engine.Doubt{Why: fmt.Sprintf("it makes %d connections, and the server's max_connections may refuse that many", open), Remedy: engine.ApplyLive}
}

// countOpen returns the most recorded connections that were open at once.
func countOpen(conns []*engine.Conn) (most int) {
	changes := map[int64]int{}
	for _, c := range conns {
		if c.IsOlderThanLog() {
			changes[0]++
		} else if len(c.Requests) > 0 {
			changes[c.Requests[0].Sent]++
		} else {
			continue
		}
		changes[closedAt(c)]--
	}
	open := 0
	for _, at := range slices.Sorted(maps.Keys(changes)) {
		open += changes[at]
		most = max(most, open)
	}
	return most
}

// isOverdue reports whether the client's next recorded request, or its close, is noticeably late.
func (cl *client) isOverdue() bool {
	twin := cl.last.twin
	next := closedAt(twin.Conn)
	if later := twin.Conn.Requests[twin.Index+1:]; len(later) > 0 {
		next = later[0].Sent
	}
	return next < cl.copy.now-noticeable
}

// findOlderLock doubts an answer at some time, if a connection may hold a lock from before the log that the request needs.
// The recording rules that out if it shows the same request answered while that connection still had its locks.
func (x *exchange) findOlderLock(answered int64) *engine.Doubt {
	c, like := x.client.copy, x.twin
	if like == nil && x.Claims {
		isLike := func(r *engine.Request) bool { return r.Statement == x.Statement && slices.Equal(r.Values, x.Values) }
		if i := slices.IndexFunc(c.plan.requests, isLike); i >= 0 {
			like = c.plan.steps[c.plan.requests[i]]
		}
	}
	for _, holder := range c.holders {
		frees := holder.conn.Frees
		hasCrossed := frees != 0 && (like == nil && frees < answered-noticeable || like != nil && frees < like.Answered && (x.hasMoved() || frees < c.now-c.run.Tolerance))
		needs := slices.ContainsFunc(x.Subjects, func(subject string) bool { return slices.Contains(holder.conn.MayHold, subject) })
		if holder != x.client && needs && (hasCrossed || like == nil && x.Claims) {
			return &engine.Doubt{Why: fmt.Sprintf("a connection of %s may still hold a lock from before the window", holder.conn.Process.Name), Remedy: engine.ApplyLive}
		}
	}
	return nil
}

// freeOlderLocks notes that the client no longer has any lock from before the log.
func (cl *client) freeOlderLocks() {
	cl.copy.holders = slices.DeleteFunc(cl.copy.holders, func(other *client) bool { return other == cl })
}

// afterLock returns when a request whose wait for a lock has just ended is answered. Unless it failed, all its work is still to do.
// That is sure of a read, which locks its tables first. A slow write may have done any part of its work before it came to the locked row.
func (x *exchange) afterLock(a engine.Answer) (answered int64, doubt *engine.Doubt) {
	c := x.client.copy
	if a.Failed {
		return c.now, nil
	}
	if len(x.Changes) > 0 && x.due-x.Sent >= lengthy {
		doubt = &engine.Doubt{Why: "it is slow and now waits for a lock, and how much of its work comes after the wait is not known", Remedy: engine.ApplyLive}
	}
	answered = c.now + x.due - x.Sent - c.plan.travel[x.Conn.Process]
	if a.Limit > 0 && answered-x.Sent >= a.Limit {
		doubt = &engine.Doubt{Why: "its wait for a lock and its work may together outlast its statement_timeout", Remedy: engine.ApplyLive}
	}
	return answered, doubt
}
