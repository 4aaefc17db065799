package work

import "slices"

// An intake is what a goroutine has asked of queues. Asking for another record does not show that it has finished with its
// last work: it may be collecting a batch, or need the record for that work. So its claim is settled only when it acts.
type intake struct {
	own    []Request // whom it worked for before it took records, and may still
	held   []Request // the records that it has taken since it last acted
	events []uint64  // its events since it took the last of those
	queue  uint64    // of its last record, or 0
	tries  bool      // it gets its records by trying queues
	awaits bool      // it asks for a record within other work, and never gets one
	took   bool      // it has had a record
	hoards bool      // it has acted on the records of several reads at once
	// open has the last records of each queue that it has not asked since. It may have taken the later ones for the earlier.
	open []taking
}

// A taking is the records that one read took from a queue.
type taking struct {
	queue   uint64
	records []Request
	at      position
}

// enclosing returns the records of other queues that the goroutine may still be working for.
func (in *intake) enclosing() (all []Request) {
	for _, t := range in.open[:max(0, len(in.open)-1)] {
		all = append(all, t.records...)
	}
	return slices.DeleteFunc(all, func(r Request) bool { return slices.Contains(in.held, r) })
}

// records returns those that an event hands over.
func (e Event) records() []Request {
	if e.Consumes && e.Request != 0 {
		return []Request{e.Request}
	}
	return e.Records
}

// consume follows an event that asks for records or hands some over. It may end what the goroutine was doing.
func (f *follower) consume(g *goroutine, e Event) {
	in, records := &g.intake, e.records()
	isStep := e.Tries && g.isCertain() && !g.lasting && !in.tries
	isNextJob := len(records) > 0 && in.took && e.Queue == in.queue
	if !f.isOver(g.Request, f.now) || isStep && !isNextJob {
		return
	}
	_, exits := f.exits[g.id]
	switch reads := f.recordReads[g.id]; {
	case g.handler, len(g.requests()) == 0 && g.starter.Request == 0:
	case g.job != nil && len(g.requests()) > 0:
		g.takeForJob(records)
		return
	case reads == 0, reads == 1 && g.isCertain(): // it is not seen to be a consumer's loop
		in.awaits = reads == 0
		return
	case reads == 1 && g.starter.Request != 0:
		in.own = g.starter.requests()
	case reads == 1, exits:
		in.own = g.requests()
	}
	in.tries = e.Tries && !isStep
	f.reopen(in, e)
	*g = goroutine{id: g.id, handler: true, intake: *in, claim: claim{Cause: Cause{Request: e.Request}}}
	if len(e.Records) > 0 {
		g.claim = doubtful(e.Records, Batched)
	}
	if len(records) > 0 {
		in.held = append(in.held, records...)
		in.held = in.held[max(0, len(in.held)-max(maxMembers, len(records))):]
		in.events, in.queue, in.took = nil, e.Queue, true
	}
}

// reopen ends the records that an event shows to be finished, and adds those that it hands over.
func (f *follower) reopen(in *intake, e Event) {
	const mostOpen = 8 // beside the first, which may be the job
	records := e.records()
	if i := slices.IndexFunc(in.open, func(t taking) bool { return slices.Contains(e.Asked, t.queue) }); i >= 0 {
		round := in.open[i]
		in.open = slices.DeleteFunc(in.open, func(t taking) bool { return f.endsWith(t.queue, round) })
	}
	in.open = slices.DeleteFunc(in.open, func(t taking) bool {
		return slices.Contains(e.Asked, t.queue) || len(records) > 0 && (t.queue == e.Queue || f.siblings[[2]uint64{t.queue, e.Queue}])
	})
	if len(in.open) > mostOpen {
		in.open = slices.Delete(in.open, 1, 2)
	}
	if len(records) > 0 {
		in.open = append(in.open, taking{e.Queue, records, f.now})
	}
}

// endsWith reports whether a queue is no part of a loop that has just come round, and so held a backlog or one job's reply.
// It is never asked again, and was asked only once, or only within this round of a loop that goes on.
func (f *follower) endsWith(queue uint64, round taking) bool {
	asks := f.asks[queue]
	return asks.last < f.now && (asks.count == 1 || asks.first > round.at && f.asks[round.queue].last > f.now)
}

// takeForJob gives records to a worker that has a job from a channel. The first are a step of that job; later ones may be work of their own.
func (g *goroutine) takeForJob(records []Request) {
	switch {
	case len(records) == 0:
	case g.job.owners == nil:
		g.job.owners = g.requests()
	default:
		g.claim = doubtful(slices.Concat(g.job.owners, records), Batched)
	}
}

// settle notes that a goroutine makes a call or passes work on. That is one record's only if it can be for nothing else.
func (f *follower) settle(g *goroutine) {
	in := &g.intake
	if len(in.own)+len(in.held) == 0 {
		return
	}
	claimed, enclosing := len(g.requests()), in.enclosing()
	if len(in.own)+len(enclosing)+len(in.held) > claimed {
		in.hoards = in.hoards || len(in.held) > max(claimed, 1)
		g.claim = doubtful(slices.Concat(in.own, enclosing, in.held), Batched)
		for _, seq := range in.events {
			f.events[seq] = claimedEvent{claim: g.claim, at: f.events[seq].at}
		}
	}
	in.held, in.events = nil, nil
}
