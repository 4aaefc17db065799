package work

import (
	"cmp"
	"math"

	"reprise.dev/reprise/internal/shim/abi"
)

// This file is the second pass over the notes. It keeps a claim for each goroutine, which is the request that it seems to work
// for, and passes claims on through go statements, channels and timers. Each event gets its goroutine's claim.
//
// Claims are rules of thumb. Only goroutine.serves is a fact, and no rule may set it.

// A follower makes the second pass over the notes.
type follower struct {
	*Attribution
	*usage
	event func(uint64) Event

	now        position
	lastEvent  uint64
	timer      uint64 // the event of the timer that is about to run, or 0 if it has none
	goroutines map[uint64]*goroutine
	channels   map[uint64]*channel   // by address
	filled     map[uint64]*channel   // those of them that hold a value; a process makes thousands a second, and few do
	armed      map[uint64]armedTimer // by address
	hasCalled  map[Request]bool
	notesWaits bool // the binary is later than 0.6
}

// An armedTimer is one that will call a function, or a context.AfterFunc.
type armedTimer struct {
	claim
	setBy     Request // see goroutine.serves
	function  uint32
	ofContext bool
}

type goroutine struct {
	id uint64
	// serves is the RPC that was last delivered to this very goroutine, or 0. It is a fact, which no rule sets or reads
	// as a guess, and the only ground for ByHandler.
	serves Request
	claim
	handler bool    // requests are delivered to it, and nothing else changes its claim
	handed  Request // of a handler: another, from which it last took what may be a job
	home    claim   // what it goes back to after a job: its parent's claim, if it ends before that request does
	lasting bool    // it never ends, and its claim is still its parent's
	starter claim   // its parent's claim, if it began as lasting

	job     *job // from which it has its claim, or nil
	acted   bool // since it took that
	backlog backlog
	intake  intake

	function uint32 // that it was started with, if that is known
	wait     wait   // if its last note was of one
	seen     uint64 // the last event before its last note

	lastCall uint64   // the first event of its latest call, or 0
	fetch    uint64   // the latest event that Fetches, or 0
	tickSite abi.Site // where it waits for a ticker between jobs, or 0

	firing    firing   // of a thread's own goroutine
	startsFor *claim   // if its next child is a context.AfterFunc's
	holders   []holder // of the mutexes that it last waited for, and those that they had waited for
}

// A firing is the timer that a thread is running.
type firing struct {
	event    uint64
	setFor   claim
	setBy    Request
	isTicker bool
	address  uint64
	function uint32 // that it calls, if that is known
}

type channel struct {
	id      channelID
	maker   uint64
	madeFor Request
	slots   map[uint64]value
	putFor  map[Request]bool

	madeAfter uint64 // the last event before it was made
	worker    uint64 // the last goroutine that took a job from it, or 0
}

// A value is what is known of one in a channel.
type value struct {
	claim
	timer *firing // if one sent it

	fromHandler bool
	fromWorker  bool // its sender had a job, and may be offering itself for the next
	isToken     bool // it is too small to describe any work
	sender      actor
}

func (f *follower) goroutine(id uint64) *goroutine {
	if f.goroutines[id] == nil {
		f.goroutines[id] = &goroutine{id: id}
	}
	g := f.goroutines[id]
	if g.lasting && f.isOver(g.Request, f.now) && f.workers[id] == nil {
		g.Doubt = Outlives
	}
	return g
}

func (f *follower) channel(address uint64) *channel {
	if f.channels[address] == nil {
		f.channels[address] = &channel{id: channelID{address: address}}
	}
	return f.channels[address]
}

func (f *follower) follow(n abi.Note) {
	g := f.goroutine(n.Goroutine)
	g.wait = wait{}
	switch n.Kind {
	case abi.NoteEvent:
		f.attribute(g, n.Object)
	case abi.NoteStart:
		f.start(g, n.Other, n.Site.PC())
		f.notesWaits = f.notesWaits || n.Site != 0
	case abi.NoteInherit:
		f.inherit(g, f.events[n.Object].Request)
	case abi.NoteExit:
		delete(f.goroutines, g.id)
	case abi.NoteMake:
		f.channels[n.Object] = &channel{id: channelID{n.Object, f.now}, maker: g.id, madeFor: g.Request, madeAfter: f.lastEvent}
		delete(f.filled, n.Object)
	case abi.NotePut:
		c := f.channel(n.Object)
		if c.slots == nil {
			c.slots = map[uint64]value{}
		}
		c.slots[n.Other], f.filled[n.Object] = f.put(g, c, n.Site), c
	case abi.NoteTake:
		c := f.channel(n.Object)
		f.take(g, c, c.slots[n.Other], n.Site)
		if delete(c.slots, n.Other); len(c.slots) == 0 {
			c.slots = nil
			delete(f.filled, n.Object)
		}
	case abi.NoteHandoff:
		c := f.channel(n.Object)
		f.take(g, c, f.put(f.goroutine(n.Other), c, n.Site), n.Site)
	case abi.NoteClose:
		f.signal(g, f.channel(n.Object))
	case abi.NoteWake:
		f.wake(g, f.goroutine(n.Other))
	case abi.NoteArm:
		f.armed[n.Object] = armedTimer{g.claim, g.serves, n.Site.PC(), n.Site&abi.OfContext != 0}
	case abi.NoteStop:
		delete(f.armed, n.Object)
	case abi.NoteFire:
		f.fire(g, n)
	case abi.NoteWait:
		g.wait, f.notesWaits = wait{abi.Waiting(n.Object), n.Site}, true
	case abi.NoteRelease:
		f.release(g, f.goroutine(n.Other), n)
	case abi.NoteLost:
		f.Losses = append(f.Losses, f.lastEvent)
		f.eachPending(func(c claim, p Pending) { f.leave(c, Pending{Lost, p.Function}) })
		for _, c := range f.filled {
			c.slots = nil
		}
		// To clear a map takes as long as it was ever large, and a busy process loses notes thousands of times.
		f.goroutines, f.filled, f.armed = map[uint64]*goroutine{}, map[uint64]*channel{}, map[uint64]armedTimer{}
	}
	g.seen = f.lastEvent
}

// fire follows a timer or a context.AfterFunc that begins to run.
func (f *follower) fire(g *goroutine, n abi.Note) {
	armed, known := f.armed[n.Object]
	delete(f.armed, n.Object)
	switch {
	case n.Site&abi.OfContext == 0:
		g.firing, f.timer = firing{f.timer, armed.claim, armed.setBy, n.Other == 1, n.Object, armed.function}, 0
	case !known: // any earlier request may have set it
		g.startsFor = afterFuncClaim(doubtful(g.requests(), Woken), claim{})
	case len(armed.requests()) > 0 && armed.cancellation == nil:
		g.startsFor = afterFuncClaim(armed.claim, g.claim)
	default: // it is no request's, or may set itself again for ever
		g.startsFor = afterFuncClaim(g.claim, armed.claim)
	}
}

func (f *follower) attribute(g *goroutine, seq uint64) {
	e := f.event(seq)
	if !e.Unlogged {
		f.lastEvent = seq
	}
	switch {
	case e.Timer:
		f.timer, f.events[seq] = seq, claimedEvent{}
		return
	case e.Handles:
		isHandler := e.Awaited && (e.Request == Request(seq) || e.Request == g.serves)
		*g = goroutine{id: g.id, handler: true, claim: claim{Cause: Cause{Request: e.Request}, route: AfterMessage}}
		if isHandler {
			g.serves = e.Request
		}
	case e.Consumes:
		f.consume(g, e)
	case e.Calls:
		g.settle()
	}
	if e.Calls && g.batch != nil {
		g.batch.calls++
		g.batch.lastCall = f.now
	}
	d := claimedEvent{claim: g.claim, madeBy: g.serves, at: f.now, fetch: g.fetch}
	if e.Fetches {
		g.fetch = seq
	}
	if e.Calls {
		d.handed = g.handed
	} else {
		d.cancellation = nil
	}
	if g.polls() {
		d.Doubt = Polled
	}
	f.events[seq] = d
	g.acted = true
	if e.Calls {
		g.lastCall, f.hasCalled[g.Request] = seq, true
	}
}

func (f *follower) start(parent *goroutine, id uint64, function uint32) {
	parent.settle()
	child := &goroutine{id: id, claim: parent.claim, function: function, seen: f.lastEvent, fetch: parent.fetch}
	parent.acted = true
	route := ByGoroutine
	switch {
	case abi.IsScheduler(parent.id):
		child.claim, route = parent.firing.setFor, ByTimer
		child.route = route
		if child.late { // it may set itself again for ever
			child.Doubt = Outlives
		}
		child.late = f.isOver(child.Request, f.now)
		f.credit(&parent.firing, child, Sleeper{PC: cmp.Or(parent.firing.function, function)})
		f.Expiries[parent.firing.event] = true
	case parent.startsFor != nil:
		child.claim, parent.startsFor, route = *parent.startsFor, nil, ByTimer
	case f.isRelay(parent):
		child.claim = parent.backlog.next()
	}
	child.route = route
	exit, exits := f.exits[id]
	if exits && !f.isOver(child.Request, exit) {
		child.home = child.claim
	}
	child.lasting = !exits && child.Request != 0 && f.isOver(child.Request, math.MaxInt)
	if child.lasting {
		child.starter = child.claim
	}
	f.goroutines[id] = child
}

// inherit gives a goroutine of a library-only build its ancestor's request. Its jobs cannot be seen, so if it is
// still active once that request has been answered, all that it does may be for others.
func (f *follower) inherit(g *goroutine, r Request) {
	if g.handler || r == 0 {
		return
	}
	g.Cause, g.route = Cause{Request: r}, ByGoroutine
	if _, isAnswered := f.answers[r]; !isAnswered || f.isOver(r, f.lastEvents[g.id]) {
		g.Doubt = Outlives
	}
}

// credit counts a timer as the work of the goroutine that it set going.
func (f *follower) credit(t *firing, g *goroutine, s Sleeper) {
	if t.isTicker {
		s.ID = t.address
	}
	if !g.isLikely() {
		g.origin = t.event
	}
	if t.event != 0 {
		f.Sleepers[t.event] = s
		f.events[t.event] = claimedEvent{claim: g.claim, madeBy: cmp.Or(g.serves, t.setBy), at: f.now}
	}
}

func (f *follower) wake(waker, g *goroutine) {
	waker.acted = true
	sleeper := Sleeper{cmp.Or(g.wait.site.PC(), g.function), g.id}
	if !g.handler { // a server's goroutine is woken between requests, and has then finished the last
		g.wait = wait{}
	}
	if abi.IsScheduler(waker.id) {
		if g.lasting && f.workers[g.id] == nil {
			g.Doubt = Outlives
		}
		f.credit(&waker.firing, g, sleeper)
	} else if !g.handler && (g.lasting || !g.isLikely()) {
		g.wokenBy(waker.claim)
	} else {
		f.waited(g, waker.actor(), Wait{After: g.seen})
	}
}

// wokenBy notes that a goroutine has been told to look for work in shared memory.
func (g *goroutine) wokenBy(c claim) {
	g.claim, g.lasting = claim{}, false
	if c.isLikely() {
		g.claim = doubtful(c.requests(), Woken)
	}
}

// signal notes that a goroutine has sent on a channel or closed it, which may be how it gives a member of a batch its result.
func (f *follower) signal(g *goroutine, c *channel) {
	if g.acted = true; g.batch != nil {
		g.batch.answered[c.madeFor] = f.now
	}
}

func (f *follower) put(g *goroutine, c *channel, site abi.Site) value {
	isToken := site&abi.Valueless != 0
	if abi.IsScheduler(g.id) {
		return value{timer: new(g.firing), isToken: isToken}
	}
	if !isToken {
		g.settle()
	}
	v := value{claim: g.claim, fromHandler: g.handler, fromWorker: g.job != nil, isToken: isToken, sender: g.actor()}
	if f.signal(g, c); f.isRelay(g) {
		v.claim = g.backlog.next()
	}
	if v.Doubt == Outlives { // such as a connection's reader, which some request happened to start
		return value{isToken: isToken, sender: v.sender}
	}
	if v.Request != c.madeFor {
		if c.putFor == nil {
			c.putFor = map[Request]bool{}
		}
		c.putFor[v.Request] = true
	}
	return v
}
