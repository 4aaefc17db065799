package work

import "slices"

// A goroutine that takes records from a queue does not say when it has finished with one. Asking for the next is no sign:
// it may be collecting a batch, or need a record of a second queue for the job in hand. So it is taken to work for
// all the records that it has not acted on, and for the last one of each queue whose loop it is still within.

// An intake is what a goroutine has taken from queues.
type intake struct {
	open   []taking  // outermost first
	held   []Request // the records that it has taken since it last acted
	tries  bool      // it gets its records by trying queues
	hoards bool      // it has acted on the records of several reads at once
	awaits bool      // it asks for a record within other work, and never gets one
}

// A taking is the last records that came from one queue.
type taking struct {
	queue   uint64
	records []Request
}

// records returns those that an event hands over.
func (e Event) records() []Request {
	if e.Consumes && e.Request != 0 {
		return []Request{e.Request}
	}
	return e.Records
}

// consume follows an event that asks for records or hands some over.
func (f *follower) consume(g *goroutine, e Event) {
	const mostOpen = 8
	in, records, reads := g.intake, e.records(), f.recordReads[g.id]
	loop := slices.IndexFunc(in.open, func(t taking) bool { return len(records) > 0 && t.queue == e.Queue })
	isStep := e.Tries && g.isLikely() && !g.lasting && !in.tries
	switch {
	case g.serves != 0, !f.isOver(g.Request, f.now), isStep && loop < 0:
		return
	case g.handler, len(g.requests()) == 0 && g.starter.Request == 0:
	case g.job != nil && len(g.requests()) > 0, reads == 0, reads == 1 && g.isLikely(): // a step of other work
		g.intake.awaits = reads == 0
		return
	case reads == 1, f.exits[g.id] != 0: // it may be a step, or a consumer's loop
		in.open = []taking{{records: append(g.requests(), g.starter.requests()...)}}
	}
	if in.tries = e.Tries && !isStep; loop >= 0 {
		in.open = in.open[:loop]
	}
	if len(records) > 0 {
		// Several records at once, from a queue that is never read again, were a backlog and began no loop.
		in.open = slices.DeleteFunc(in.open, func(t taking) bool { return len(t.records) > 1 && t.queue != 0 && f.queueReads[t.queue] == 1 })
		in.open = append(in.open[:min(len(in.open), mostOpen)], taking{e.Queue, records})
		in.held = append(in.held, records...)
		in.held = in.held[max(0, len(in.held)-max(maxMembers, len(records))):]
	}
	*g = goroutine{id: g.id, handler: true, intake: in, claim: forRecords(records)}
}

// settle notes that a goroutine makes a call or passes work on.
func (g *goroutine) settle() {
	in := &g.intake
	if len(in.held) == 0 {
		return
	}
	var all []Request
	for _, t := range in.open[:len(in.open)-1] {
		all = append(all, t.records...)
	}
	all = slices.DeleteFunc(slices.Compact(all), func(r Request) bool { return slices.Contains(in.held, r) })
	in.hoards = in.hoards || len(in.held) > len(in.open[len(in.open)-1].records)
	g.claim, in.held = forRecords(append(all, in.held...)), nil
}

func forRecords(records []Request) claim {
	c := doubtful(records, Batched)
	if len(records) == 1 {
		c.Doubt = Likely
	}
	c.route = AfterMessage
	return c
}
