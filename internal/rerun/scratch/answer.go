package scratch

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/simkernel"
)

// An exchange is one request in a rerun. This file decides when it is answered, and with what.
type exchange struct {
	call
	client     *client
	twin       *step         // or nil
	punctual   bool          // it was sent when its twin was
	awaitsTwin bool          // see mayAwaitTwin
	wasHeld    bool          // see order.go
	inOrder    bool          // every write to its subjects so far was made as in the recording
	doubted    *engine.Doubt // about its subjects, as it reached the server
	overlap    *engine.Doubt // see contention.go
	due        int64         // when its answer is read, unless it has to wait
	answered   int64         // and when it is in the end, or 0 until the copy has given it

	// For evidence.go: how long its connection had been idle, whether in a transaction, and the twin of the request before it.
	idle             int64
	wasInTransaction bool
	follows          *engine.Request
}

// ask has the copy answer a request. One that has a twin takes as long as that did, but for waits for locks, which the copy decides.
func (cl *client) ask(r *engine.Request, twin *step) {
	c := cl.copy
	x := &exchange{call: call{Request: r}, client: cl, twin: twin, punctual: twin != nil && distance(r.Sent, twin.Sent) <= c.run.Tolerance}
	x.begin, x.done, x.awaitsTwin = x.reach, x.finish, !x.punctual && x.mayAwaitTwin()
	x.punctual = x.punctual || x.awaitsTwin
	usual := c.plan.usualLatency(r)
	point, rank := r.Sent+usual/2, lastRank
	x.due = r.Sent + usual
	switch {
	case x.punctual:
		point, rank, x.clock = twin.point, twin.rank, twin.StoreClock
		if !twin.waited {
			x.due = twin.Finished
		}
		c.at(twin.doneAt, lastRank, func() { c.wake(cl.line, &x.call) })
	case twin != nil && !twin.waited:
		point, x.due = r.Sent+twin.point-twin.Sent, r.Sent+twin.Finished-twin.Sent
	}
	if point < cl.point || point == cl.point && cl.left {
		rank = lastRank
	}
	c.used[twin], cl.point = true, max(point, r.Sent, cl.point)
	if r.IsAboutData() {
		cl.twin = twin
	}
	if cl.last == nil {
		c.active = append(c.active, cl)
	} else {
		x.idle, x.follows = r.Sent-max(cl.last.answered, cl.last.due), cmp.Or(cl.last.twin, new(step)).Request
	}
	cl.last = x
	if r.Racy || x.holdsLocks() {
		c.racing = append(c.racing, x)
	}
	c.at(cl.point, rank, func() {
		if r.Unsupported != "" {
			cl.reply(simkernel.Reply{At: c.now, Guess: fmt.Sprintf("%s got no answer: it %s", r.Text, r.Unsupported)})
		} else if !c.order.admit(r, c.now, func() { c.submit(cl.line, &x.call) }) {
			x.wasHeld = true
			c.at(c.now+c.order.writeTimeout, lastRank, func() { c.order.giveUp(c.now) })
		}
	})
}

// mayAwaitTwin reports whether a request that is a little early is to reach the store only when its twin did, since that is the first
// to show a key to be absent. It may be early by the model's drift, or because of the change. So an alternative run lets it be early.
func (x *exchange) mayAwaitTwin() bool {
	const mostDrift = 50_000 // µs
	c := x.client.copy
	if x.twin == nil || x.Sent > x.twin.Sent || x.earliness() >= mostDrift || c.run.Alternative || bytes.Contains(x.Bytes, []byte(c.run.Story)) {
		return false
	}
	return slices.ContainsFunc(x.Subjects, func(subject string) bool {
		if c.defined[subject] || c.plan.image.Doubt(subject, x.Sent) == nil || c.plan.image.Doubt(subject, x.twin.point) != nil {
			return false
		}
		first := slices.IndexFunc(c.plan.requests, func(r *engine.Request) bool { return slices.Contains(r.Subjects, subject) })
		return first >= 0 && c.plan.requests[first] == x.twin.Request
	})
}

// earliness is how long before its twin the request is sent, less any recorded stall of its process in between, which it has then missed.
func (x *exchange) earliness() int64 {
	return x.twin.Sent - x.Sent - x.twin.Conn.Opening.Life.Tempo.Stalled(x.Sent, x.twin.Sent)
}

// reach notes that the request reaches the server.
func (x *exchange) reach() engine.Likeness {
	c := x.client.copy
	x.doubted, x.overlap = x.doubt(), cmp.Or(x.findOverlap(), x.findReader(), x.findStall(), x.findInterrupted(), x.findQueue(), x.findCrowd())
	x.noteEvidence()
	x.client.inTransaction = x.LeavesOpen
	if x.FreesAll {
		x.client.freeOlderLocks()
	}
	// A write that is on time may still store another reading of the clock than its twin.
	if !x.punctual || x.twin.Conn != x.Conn || !bytes.Equal(x.Fresh, x.twin.Fresh) || len(x.Changes) > 0 && !bytes.Equal(x.Bytes, x.twin.Bytes) {
		x.stir()
	}
	if x.twin == nil {
		c.note(x.Request, x.Request)
		return engine.Likeness{}
	}
	x.inOrder = c.version(x.Subjects) == x.twin.version
	c.note(x.Request, x.twin.Request)
	if x.doubted != nil && len(x.Lifetimes) > 0 {
		for _, subject := range x.Subjects {
			c.expiries[subject] = append(c.expiries[subject], x)
		}
	}
	return engine.Likeness{Twin: x.twin.Request, InOrder: x.inOrder}
}

// stir notes that the request is not made or answered as in the recording, which may explain other answers on its connection or about its subjects.
func (x *exchange) stir() {
	x.client.stirred = true
	for _, subject := range slices.Concat(x.Subjects, x.Changes) {
		x.client.copy.stirred[subject] = true
	}
}

// isUnmoved reports whether nothing that is known to bear on the request differs from the recording.
func (x *exchange) isUnmoved() bool {
	return x.inOrder && !x.client.stirred && x.wait == engine.Answered && !x.twin.waited && !x.isAboutStirred() && !x.hasCrossedClose()
}

// hasCrossedClose reports whether the request has changed places with the end of a connection that may have locked its subjects.
func (x *exchange) hasCrossedClose() bool {
	for conn, cl := range x.client.copy.clients {
		wasClosed := closedAt(conn) < x.twin.point
		if wasClosed != cl.closing && slices.ContainsFunc(conn.Requests, func(r *engine.Request) bool { return mayAffect(r, x.Request) }) {
			return true
		}
	}
	return false
}

func (x *exchange) isAboutStirred() bool {
	return slices.ContainsFunc(x.Subjects, func(subject string) bool { return x.client.copy.stirred[subject] })
}

// doubt returns the gravest doubt about the request's subjects, or nil.
func (x *exchange) doubt() (gravest *engine.Doubt) {
	c := x.client.copy
	if lacking := c.doubtLeftOut(x.Request); lacking != nil {
		return lacking
	}
	for _, subject := range x.Subjects {
		for _, d := range []*engine.Doubt{c.plan.failed[subject], c.plan.image.Doubt(subject, c.now), c.plan.undated[subject], c.spoiled[subject]} {
			if d == nil || d.Initial && c.defined[subject] {
				continue
			}
			if !d.Constant {
				return d
			}
			gravest = cmp.Or(gravest, d)
		}
	}
	return gravest
}

// isRetimed reports whether time may have changed the answer, though the writes have kept their order: the request asks about
// another time than its twin, or something has moved and the copy no longer answers as it did in the rehearsal, as after an expiry.
func (x *exchange) isRetimed(a engine.Answer) bool {
	c, rehearsed := x.client.copy, x.twin.rehearsed()
	if x.hasMoved() && (x.Timed || !bytes.Equal(x.Asks, x.twin.Asks)) || x.crossesExpiry() {
		return true
	}
	return x.isAboutStirred() && !bytes.Equal(a.Bytes, rehearsed.Answer) && !c.plan.image.Same(rehearsed, a.Bytes)
}

// crossesExpiry reports whether the request may be on another side of an expiry than its twin, or asks how far it is from one that has moved.
func (x *exchange) crossesExpiry() bool {
	for _, subject := range x.Subjects {
		for _, setter := range x.client.copy.expiries[subject] {
			was, is := x.twin.Sent-setter.twin.Sent, x.Sent-setter.Sent
			if distance(was, is) <= x.client.copy.run.Tolerance {
				continue
			}
			isOnSameSide := func(recorded, lifetime int64) bool { return was < recorded == (is < lifetime) }
			isUnknown := x.Timed || slices.Contains(setter.Lifetimes, 0)
			if isUnknown && distance(was, is) >= noticeable || !slices.EqualFunc(setter.twin.Lifetimes, setter.Lifetimes, isOnSameSide) {
				return true
			}
		}
	}
	return false
}

// judge reports whether the recorded answer stands, and says why the answer is a guess if it is one.
func (x *exchange) judge(a engine.Answer) (stands bool, guess *engine.Doubt) {
	twin, doubt, image := x.twin, x.doubted, x.client.copy.plan.image
	if later := x.doubt(); later != nil && !later.Constant { // it may have waited
		doubt = later
	}
	if x.overlap != nil {
		return false, x.overlap
	}
	if doubt == nil && a.Guess != "" && (twin == nil || !twin.matches || !x.punctual || a.Margin != twin.margin) {
		return false, &engine.Doubt{Why: a.Guess}
	}
	switch {
	case x.Omitted && x.punctual:
		return true, nil
	case x.Omitted:
		return twin != nil, &engine.Doubt{Why: "its transaction began before the window", Remedy: engine.EarlierWindow}
	case twin == nil || twin.Unanswered:
	case x.Statement == engine.LoginStatement && x.client.left: // the copy asks for no password
	case len(x.Subjects) == 0 && !twin.matches && (x.Login || x.Fixed || x.punctual):
		return true, nil
	case len(x.Subjects) == 0 && !twin.matches:
		return true, mismatch(twin.Request)
	case doubt != nil && x.inOrder && (x.punctual || doubt.Constant) && !x.isRetimed(a):
		return true, nil
	case bytes.Equal(a.Bytes, twin.answer):
		return true, cmp.Or(doubt, x.doubtUnchanged(a))
	case !x.inOrder && image.Reordered(twin.rehearsed(), a.Bytes): // the order of the writes may decide that of the answer
		if image.Reordered(twin.Request, twin.answer) {
			return false, cmp.Or(doubt, &engine.Doubt{Why: "the copy lists it in another order than the real store", Remedy: engine.ApplyLive})
		}
	case x.punctual && image.Same(twin.Request, a.Bytes), x.inOrder && image.Reordered(twin.Request, a.Bytes):
		return true, cmp.Or(doubt, x.doubtUnchanged(a))
	case x.isUnmoved():
		return false, mismatch(twin.Request)
	}
	if doubt == nil && a.Guess != "" {
		return false, &engine.Doubt{Why: a.Guess}
	}
	return false, cmp.Or(doubt, x.doubtAnswer(a))
}

// doubtUnchanged is for an answer that is as it was. The recording does not vouch for that after other writes,
// nor at another time if more than the data decides it.
func (x *exchange) doubtUnchanged(a engine.Answer) *engine.Doubt {
	if x.inOrder && (!x.Random || !x.hasMoved()) {
		return nil
	}
	return x.doubtAnswer(a)
}

func (x *exchange) doubtAnswer(a engine.Answer) *engine.Doubt {
	if a.Forced {
		return nil
	}
	return x.client.copy.plan.image.DoubtAnswer(x.Request, a.Bytes)
}

// finish delivers the server's answer, or the recorded one if that says the same.
func (x *exchange) finish(a engine.Answer) {
	cl, c, twin := x.client, x.client.copy, x.twin
	reply := simkernel.Reply{At: x.due, Bytes: a.Bytes, End: a.End, WasKeptBack: x.awaitsTwin}
	onTime := x.punctual && distance(c.now, twin.doneAt) <= c.run.Tolerance
	if onTime {
		reply.At = twin.Finished
	} else if x.wait == engine.ForLock {
		answered, doubt := x.afterLock(a)
		reply.At, x.overlap = answered, cmp.Or(x.overlap, doubt)
	}
	if reply.At <= c.now {
		reply.At = c.now + max(c.plan.travel[x.Conn.Process], 1)
	}

	x.answered, x.overlap = reply.At, cmp.Or(x.overlap, x.findOlderLock(reply.At), x.findOtherWork(a))
	stands, guess := x.judge(a)
	if extra := x.extraWork(a); extra != 0 {
		reply.OtherAt = max(reply.At+extra, c.now+1)
	}
	unseen := cl.deliver == nil || twin != nil && twin.Answered < c.run.Change
	if unseen && !stands && !twin.Unanswered { // its process has gone on with the recorded answer
		stands, guess = true, mismatch(twin.Request)
		x.spoil(x.Subjects, guess)
	}
	if guess == nil && !unseen {
		guess = cmp.Or(x.doubtUntimed(stands && onTime), x.doubtSettings(), x.doubtUnrecorded(stands), x.doubtRoom(a), x.doubtSkew(a))
		reply.Condition, reply.MayTimeOut = x.condition(stands), x.mayTimeOut()
	}
	if guess == nil && !stands && a.OtherOrder != nil {
		x.varyOrder(&reply, a)
	}
	if x.wasHeld {
		reply.Staging = RaceCondition
	}
	switch {
	case guess != nil:
		x.noteGuess(&reply, guess)
	case !stands:
		x.stir()
	case x.doubted != nil && !unseen:
		c.at(reply.At-1, lastRank, x.recheck)
	}
	switch {
	case cl.deliver == nil:
	case stands && !cl.left && (onTime || unseen):
		cl.replyAsRecorded(twin, reply)
	default:
		if stands {
			reply.Bytes = twin.Answer
		}
		reply.Bytes = c.store.engine.Protocol().AnswerTo(x.Bytes, reply.Bytes)
		cl.reply(reply)
	}
}

// varyOrder has a control try the other order of an answer's rows. That is proof only if there are just two.
func (x *exchange) varyOrder(reply *simkernel.Reply, a engine.Answer) {
	c := x.client.copy
	reply.HasOtherOrder = true
	if c.run.Alternative {
		reply.Bytes = a.OtherOrder
	}
	if a.HasMoreOrders {
		reply.Condition = "no order of the unsorted rows from " + c.store.address + " has another effect than the two that were tried"
	}
}

func (x *exchange) noteGuess(reply *simkernel.Reply, guess *engine.Doubt) {
	x.spoil(x.Changes, guess)
	reply.Asked = x.Seq
	reply.Guess, reply.Remedy = fmt.Sprintf("the answer to %s cannot be known: %s", x.Text, guess.Why), guess.Remedy
}

// recheck doubts a recorded answer that has stood in for the copy's, if the writes that came while it was awaited are not the recorded ones.
func (x *exchange) recheck() {
	c := x.client.copy
	if c.version(x.Subjects) != x.twin.lastVersion {
		reply := simkernel.Reply{At: c.now}
		x.noteGuess(&reply, x.doubted)
		x.client.deliver(reply)
	}
}

func (x *exchange) spoil(subjects []string, doubt *engine.Doubt) {
	c := x.client.copy
	for _, subject := range subjects {
		c.spoiled[subject] = cmp.Or(c.spoiled[subject], doubt)
		delete(c.defined, subject)
	}
}

// reply delivers bytes that the log does not have.
func (cl *client) reply(r simkernel.Reply) {
	r.Bytes, cl.held = slices.Concat(cl.held, r.Bytes), nil
	if len(r.Bytes) > 0 && !cl.strayed && !cl.resumed.seek(cl.lastRead) {
		r.Guess = "an answer differs from the recorded one in the middle of a TLS record"
	}
	cl.strayed = cl.strayed || len(r.Bytes) > 0
	r.Bytes = cl.accepted.Seal(cl.resumed.seal(r.Bytes))
	cl.deliver(r)
}

// replyAsRecorded delivers the recorded reads of an answer, which keep the process in step.
func (cl *client) replyAsRecorded(twin *step, r simkernel.Reply) {
	r.Bytes = twin.Answer
	if cl.strayed {
		cl.reply(r)
		return
	}
	r.At, r.Bytes, r.AsRecorded = cl.copy.now+1, nil, true
	cl.held = append(cl.held, twin.Answer...)
	for i, read := range twin.Reads {
		cl.held, cl.lastRead = cl.held[min(len(read.Plain), len(cl.held)):], &twin.Reads[i]
		r.Recorded = append(r.Recorded, read.Input)
	}
	cl.deliver(r)
}
