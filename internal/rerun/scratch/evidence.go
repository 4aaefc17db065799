package scratch

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// A copy has only what its backup has, and only the recorded clients. So an answer that the recording does not vouch for needs
// evidence of the rest: the WAL or the operator's word that no other client wrote, and a backup that has the server's settings.

const declareClients = "add only_recorded_clients: true to the store in the file of --scratch, if no other program uses it"

// move is stores.Move for the request and its twin. A new one has moved for ever.
func (x *exchange) move() int64 {
	if x.twin == nil {
		return never
	}
	var stalled int64
	if o := x.twin.Conn.Opening; o != nil {
		stalled = o.Life.Tempo.Stalled(min(x.Sent, x.twin.Sent), max(x.Sent, x.twin.Sent))
	}
	return stores.Move(x.twin.Sent, x.Sent, stalled)
}

// noteEvidence is told that the request reaches the server.
func (x *exchange) noteEvidence() {
	cl, c := x.client, x.client.copy
	for _, subject := range x.Changes {
		c.moves[subject] = max(c.moves[subject], x.move())
	}
	if len(x.Changes) > 0 && x.move() > c.run.Tolerance {
		c.noteMovedWrite(min(x.Sent, cmp.Or(x.twin, &step{Request: x.Request}).Sent))
	}
	if !cl.inTransaction {
		cl.touched, cl.isInterleaved = nil, false
	}
	x.wasInTransaction = cl.inTransaction
	if c.plan.image.State().LacksSettings == nil {
		return
	}
	for _, other := range c.active {
		if other != cl && other.inTransaction && slices.ContainsFunc(x.Subjects, func(s string) bool { return slices.Contains(other.touched, s) }) {
			cl.isInterleaved, other.isInterleaved = true, true
		}
	}
	cl.touched = append(cl.touched, x.Subjects...)
}

func (c *Copy) noteMovedWrite(at int64) { c.movedWrite = min(cmp.Or(c.movedWrite, at), at) }

// MovedWrite is for simkernel.Copy.
func (c *Copy) MovedWrite(until int64) (int64, bool) {
	for _, r := range c.plan.requests {
		if cl := c.clients[r.Conn]; len(r.Changes) > 0 && cl != nil && cl.left && !c.used[c.plan.steps[r]] && c.run.Change <= r.Sent && r.Sent < until && !r.Ends {
			c.noteMovedWrite(r.Sent)
		}
	}
	return c.movedWrite, c.store.onlyRecorded
}

// doubtUnrecorded doubts an answer that an unrecorded client may have changed, with no sign in the recording.
// AsRecorded says that the answer is its twin's.
func (x *exchange) doubtUnrecorded(asRecorded bool) *engine.Doubt {
	c := x.client.copy
	state := c.plan.image.State()
	i := slices.IndexFunc(x.Subjects, func(subject string) bool {
		return subject != engine.TheClock && (state.IsLogged == nil || !state.IsLogged(subject))
	})
	if c.store.onlyRecorded || i < 0 {
		return nil
	}
	move, isSame := x.move(), asRecorded && x.inOrder
	for _, subject := range x.Subjects {
		move = max(move, c.moves[subject])
	}
	if isSame && move <= c.run.Tolerance {
		return nil
	}
	return &engine.Doubt{Why: "nothing shows that no unrecorded program had changed " + x.Subjects[i], Remedy: declareClients}
}

// condition returns what an answer takes for granted, or "". The WAL has every commit that wrote. It lacks a client that
// only waited for a write, and a setting that was changed after the backup. Only a declaration covers those.
func (x *exchange) condition(asRecorded bool) string {
	c := x.client.copy
	isSame := asRecorded && x.inOrder && x.move() <= c.run.Tolerance
	if isSame || !x.IsAboutData() {
		return ""
	}
	if image, ok := c.plan.image.(engine.Premised); ok && image.Premise(x.Request) != "" {
		return "at " + c.store.address + " " + image.Premise(x.Request)
	}
	if c.store.onlyRecorded || c.plan.image.State().IsLogged == nil {
		return ""
	}
	const noClient = "no unrecorded client that wrote nothing would now write or hold a lock"
	if c.store.entry.Settings != nil {
		return "at " + c.store.address + " " + noClient
	}
	return c.store.address + " had the settings of its backup, and " + noClient
}

// findPatience notes for how long the real store may be taken to wait, if its backup may lack a timeout: a little longer than the recording shows it to.
// A control's copy then waits no longer.
func (c *Copy) findPatience() {
	server, canLimit := c.server.(engine.Impatient)
	if !canLimit || c.store.onlyRecorded || c.store.entry.Settings != nil {
		return
	}
	c.patience = engine.Patience{Lock: lengthy, Idle: lengthy}
	for _, r := range c.plan.requests {
		s := c.plan.steps[r]
		if s.waited && s.matches && !r.Interrupted && s.call.wait == engine.ForLock {
			c.patience.Lock = max(c.patience.Lock, s.doneAt-s.point+lengthy)
		}
		if r.Index > 0 && r.Conn.Requests[r.Index-1].LeavesOpen && s.matches {
			c.patience.Idle = max(c.patience.Idle, r.Sent-r.Conn.Requests[r.Index-1].Sent+lengthy)
		}
	}
	if c.run.TimesOut {
		server.Limit(c.patience)
	}
}

// mayTimeOut reports whether the request, which is now answered, has outlasted that patience.
func (x *exchange) mayTimeOut() bool {
	c := x.client.copy
	waitedLong := x.wait == engine.ForLock && c.now-x.Sent > c.patience.Lock
	return c.patience != engine.Patience{} && (waitedLong || x.wasInTransaction && x.idle > c.patience.Idle)
}

// doubtRoom doubts a write that needs more of a store in memory than the recording shows it to have. No snapshot has its limits.
func (x *exchange) doubtRoom(a engine.Answer) *engine.Doubt {
	const buffers = 64 << 10 // of one connection; a server that is nearer than this to its limit passes it by chance
	switch p := x.client.copy.plan; {
	case a.ItemSize > p.largestItem:
		return &engine.Doubt{Why: "its item is larger than any that the recording shows the store to take", Remedy: engine.ApplyLive}
	case a.Held > p.mostHeld+buffers:
		return &engine.Doubt{Why: fmt.Sprintf("the store now holds %d kB more than it is known to have room for", (a.Held-p.mostHeld)>>10), Remedy: engine.ApplyLive}
	}
	return nil
}

// doubtSkew doubts an answer that may be otherwise by the real store's clock. A plain read is made again by the earliest and the
// latest that this may show. A write cannot be, and nor can a statement of a transaction, whose clock is read as it begins.
func (x *exchange) doubtSkew(a engine.Answer) *engine.Doubt {
	c := x.client.copy
	skew := c.plan.image.State().Skew
	if !x.Compares || skew <= engine.SlightSkew || x.punctual && x.inOrder {
		return nil
	}
	isSameBy := func(shift int64) bool {
		if !c.check(c.server.SetClock(c.now + c.offset + shift)) {
			return false
		}
		again, err := x.client.session.Send(x.Request, engine.Likeness{})
		return c.check(err) && c.check(c.server.SetClock(c.now+c.offset)) && bytes.Equal(again.Bytes, a.Bytes)
	}
	if x.Repeatable && !x.LeavesOpen && !a.End && isSameBy(-skew) && isSameBy(skew) {
		return nil
	}
	return &engine.Doubt{Why: fmt.Sprintf("it compares a time with the store's clock, which is known only to within %d ms", skew/1000), Remedy: engine.ApplyLive}
}

// doubtSettings doubts an answer that a timeout or an isolation level may decide, if the backup lacks those.
func (x *exchange) doubtSettings() *engine.Doubt {
	c := x.client.copy
	lacks := c.plan.image.State().LacksSettings
	if lacks == nil {
		return nil
	}
	var what string
	switch {
	case x.wait == engine.ForLock && (x.twin == nil || !x.twin.waited || c.now-x.Sent > x.twin.Finished-x.twin.Sent+c.run.Tolerance):
		what = "it now waits for a lock"
	case x.wasInTransaction && x.idle > x.recordedIdle()+c.run.Tolerance:
		what = "its transaction is now idle for longer"
	case x.client.isInterleaved && x.IsAboutData() && (!x.inOrder || x.move() > c.run.Tolerance):
		what = "its transaction overlaps another"
	default:
		return nil
	}
	return &engine.Doubt{Why: what + ", and " + lacks.Why, Remedy: lacks.Remedy}
}

// recordedIdle is for how long the connection of the request's twin had been idle. A COMMIT has no twin, and so takes the last request's.
func (x *exchange) recordedIdle() int64 {
	r := x.follows
	if x.twin != nil && x.twin.Index > 0 {
		r = x.twin.Conn.Requests[x.twin.Index-1]
	}
	if r == nil || r.Index+1 == len(r.Conn.Requests) {
		return 0
	}
	return r.Conn.Requests[r.Index+1].Sent - r.Finished
}

// checkDeclaration refuses only_recorded_clients if the WAL or a recorded answer shows another client.
func (p *plan) checkDeclaration() error {
	sign := cmp.Or(p.image.State().Stranger, p.findStranger())
	if sign == "" {
		return nil
	}
	return fmt.Errorf("the recording contradicts only_recorded_clients: %s", sign)
}

// findStranger describes a recorded answer about one key that nothing but another client explains, or returns "".
// The copy had agreed with the store about that key, and no order of requests, clock or chance can have parted them.
func (p *plan) findStranger() string {
	state, agreed, unclear := p.image.State(), map[string]bool{}, p.unclearSubjects()
	for _, r := range p.requests {
		s := p.steps[r]
		for _, subject := range r.Subjects {
			isKnown := state.FromSnapshot || !slices.Contains(s.undefined, subject)
			if state.HasKeys && len(r.Subjects) == 1 && agreed[subject] && isKnown && !unclear[subject] && slices.Contains(p.wrong, s) && p.doubtOf(s) == nil {
				return fmt.Sprintf("no recorded write explains the answer to %s, at %v", r.Recorded().Text, r.Recorded().Conn.Process.Event(r.Recorded().Seq))
			}
			agreed[subject], unclear[subject] = true, unclear[subject] || !s.matches
		}
		for _, subject := range r.Defines {
			agreed[subject] = true
		}
	}
	return ""
}

// unclearSubjects returns those that two connections used at once, or that chance or a time to live bears on.
func (p *plan) unclearSubjects() map[string]bool {
	unclear, latest := map[string]bool{}, map[string]*engine.Request{} // the last to end
	for _, r := range p.requests {
		for _, subject := range slices.Concat(r.Subjects, r.Changes) {
			last := cmp.Or(latest[subject], r)
			unclear[subject] = unclear[subject] || last.Conn != r.Conn && last.Finished >= r.Sent || r.Random || len(r.Lifetimes) > 0
			if r.Finished >= last.Finished {
				latest[subject] = r
			}
		}
	}
	return unclear
}
