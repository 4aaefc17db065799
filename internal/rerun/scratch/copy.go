package scratch

import (
	"context"
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/rerun/tlspipe"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Copy is the server that stands in for one store in one rerun. It is a simkernel.Copy.
type Copy struct {
	*runner // nil if the plan is unsupported
	store   *store
	run     Run
	plan    *plan

	clients  map[*engine.Conn]*client // of the recorded connections
	used     map[*step]bool
	counting map[*engine.Conn]*line // see keepCount
	history
	order      order
	racing     []*exchange // the requests on their way that a copy makes in one instant, and the real store does not
	active     []*client   // those that have made a request, and are not closed
	holders    []*client   // those that may still have locks from before the log
	accepted   []*tlspipe.End
	stirred    map[string]bool           // the subjects of the requests that are new or have moved
	moves      map[string]int64          // by subject, how far any write to it has moved
	movedWrite int64                     // when the first of those was made, in either run; or 0
	roundTrips map[*window.Process]int64 // see findRoundTrips
	patience   engine.Patience           // see findPatience
	spoiled    map[string]*engine.Doubt  // those that a guess has been written to
}

// A client is a rerun's end of one connection. It is a simkernel.Line.
type client struct {
	*line
	copy    *Copy
	deliver func(simkernel.Reply) // nil if its process is not rerun

	next    int    // its first recorded request that has not been made
	held    []byte // recorded answers whose last read also has some of the next answer
	point   int64  // when its last request reaches the server
	twin    *step  // of its last request that was about data, or nil
	left    bool   // its process has left its log
	stirred bool   // one of its requests was new, or had moved
	strayed bool   // it has been sent bytes that the log does not have
	unsent  []byte // the beginning of a request
	decode  func(*engine.Request)

	last          *exchange // its last request, or nil
	inTransaction bool
	touched       []string // the subjects of that transaction
	isInterleaved bool     // another connection has used one of them meanwhile

	prelude   []*baseline.Exchange // what is left of it
	handshake []uint64             // the recorded writes that would end its TLS handshake, if its process left in the middle
	lastRead  *engine.Read         // the last recorded one that it has been given, or nil
	resumed   *resumedTLS          // if the recorded connection has TLS
	accepted  *tlspipe.End         // if the rerun has begun TLS on it
}

func (c *Copy) start(ctx context.Context) (err error) {
	if c.plan, err = c.store.planFor(ctx, c.run); err != nil || c.plan.unsupported != "" {
		return err
	}
	server, err := c.plan.image.Start(ctx)
	if err != nil {
		return err
	}
	c.runner = &runner{server: server, offset: c.plan.image.State().Offset}
	c.clients, c.used, c.history = map[*engine.Conn]*client{}, map[*step]bool{}, newHistory()
	c.spoiled, c.stirred, c.moves = map[string]*engine.Doubt{}, map[string]bool{}, map[string]int64{}
	c.findPatience()
	c.roundTrips = c.plan.findRoundTrips()
	c.counting = map[*engine.Conn]*line{}
	c.order = newOrder(c.run.KeptInOrder, c.plan.inEffectOrder())
	for _, conn := range c.plan.recording.Conns {
		l := newLine(conn)
		cl := &client{line: l, copy: c, next: len(l.past), prelude: conn.Prelude, resumed: resumeTLS(conn.Keys)}
		for _, r := range l.past {
			if n := len(r.Reads); n > 0 {
				cl.lastRead = &r.Reads[n-1]
			}
		}
		c.clients[conn] = cl
		if len(conn.MayHold) > 0 && (conn.Frees == 0 || conn.Frees >= c.plan.from) {
			c.holders = append(c.holders, cl)
		}
	}
	return nil
}

// Attach returns the line of a recorded connection, or of a new one if o is nil.
func (c *Copy) Attach(p *window.Process, o *baseline.Opening, deliver func(simkernel.Reply)) simkernel.Line {
	if o != nil {
		// The plan's logs may begin before the rerun's, so the two know a connection by different openings.
		event := max(o.Opened, o.Life.Segments[0].First)
		for _, conn := range slices.Backward(c.plan.recording.Conns) {
			if theirs := conn.Opening; conn.Process.ID == p.ID && theirs.FD == o.FD && max(theirs.Opened, theirs.Life.Segments[0].First) <= event && event <= theirs.Closed {
				c.clients[conn].deliver = deliver
				return c.clients[conn]
			}
		}
	}
	cl := &client{line: newLine(&engine.Conn{Process: p, OfNewBuild: c.run.Window.Process(p.ID) == nil}), copy: c, deliver: deliver, left: true}
	cl.decode = c.plan.image.Decoder(cl.conn, nil)
	if greeting := c.plan.image.State().Greeting; greeting != nil && o == nil {
		deliver(simkernel.Reply{At: c.now, Bytes: greeting})
	}
	return cl
}

// CatchUp makes the recorded requests from before the change. Those of a process that is not rerun are all made as recorded, unless a scope holds them back.
func (c *Copy) CatchUp() {
	for _, conn := range c.plan.recording.Conns {
		if cl, at := c.clients[conn], closedAt(conn); at < c.run.Change || cl.deliver == nil {
			c.at(at, lastRank, func() { cl.Close(at) })
		}
		c.clients[conn].playPrelude(func(write *abi.Record) bool { return write.Time < c.run.Change })
	}
	for _, r := range c.plan.requests {
		if cl := c.clients[r.Conn]; r.Sent < c.run.Change {
			c.advance(r.Sent - 1)
			cl.Follow(r.Seq)
		} else if c.isHeldBack(r) {
			c.keepCount(r)
		} else if cl.deliver == nil {
			c.at(r.Sent, 0, func() { cl.Follow(r.Seq) })
		}
	}
	c.advance(c.run.Change - 1)
}

// Next is when the copy next has something to do.
func (c *Copy) Next() int64 { return c.next() }

// Advance does all that is due by a time, and reports whether the server still works.
func (c *Copy) Advance(now int64) bool {
	c.advance(now)
	return c.err == nil
}

// playPrelude delivers the recorded answers to those exchanges of the prelude whose writes have been made.
func (cl *client) playPrelude(made func(write *abi.Record) bool) {
	for ; len(cl.prelude) > 0 && cl.deliver != nil; cl.prelude = cl.prelude[1:] {
		x := cl.prelude[0]
		if n := len(x.Asks); n > 0 && !made(&x.Asks[n-1]) {
			return
		}
		cl.deliver(simkernel.Reply{At: cl.copy.now, AsRecorded: true, Recorded: x.Answers})
	}
}

// Follow takes a recorded write.
func (cl *client) Follow(seq uint64) {
	cl.playPrelude(func(write *abi.Record) bool { return write.Seq <= seq })
	for all := cl.conn.Requests; cl.next < len(all) && all[cl.next].Seq <= seq; cl.next++ {
		cl.ask(all[cl.next], cl.copy.plan.steps[all[cl.next]])
	}
}

// Leave takes over from the log, which the process leaves at an event.
func (cl *client) Leave(seq uint64, now int64) {
	if cl.left {
		return
	}
	past := cl.conn.Requests[:cl.next]
	cl.left, cl.decode = true, cl.copy.plan.image.Decoder(cl.conn, past)
	o, encrypted := cl.conn.Opening, false
	exchanges := o.Exchanges
	if cl.conn.Keys == nil {
		exchanges = exchanges[len(cl.conn.Prelude):]
	}
	for _, x := range exchanges {
		for _, write := range x.Asks {
			if b := o.Life.Said[write.Seq]; write.Seq < seq {
				cl.unsent, encrypted = append(cl.unsent, cl.resumed.openWrite(write.Seq, b)...), encrypted || baseline.IsTLSRecord(b)
			} else if encrypted && write.Seq <= cl.resumed.handshakeEnd() {
				cl.handshake = append(cl.handshake, write.Seq)
			}
		}
	}
	for _, r := range past {
		if !r.Inferred {
			cl.unsent = cl.unsent[len(r.Bytes):]
		}
	}
	if !encrypted && !cl.conn.IsOlderThanLog() {
		cl.resumed = nil
	}
	cl.reply(simkernel.Reply{At: now})
	if n := len(cl.conn.Requests); o.EndedAt > now && (n == 0 || len(cl.conn.Requests[n-1].Answer) > 0) {
		ends := simkernel.Reply{At: o.EndedAt, End: true, Guess: "it closed an idle connection when it did in the recording"}
		cl.copy.at(o.EndedAt-1, lastRank, func() { cl.reply(ends) })
	}
}

// Write takes bytes that the log does not have.
func (cl *client) Write(b []byte, write *abi.Record) {
	cl.unsent = append(cl.unsent, cl.decrypt(b, write.Time)...)
	for _, b := range cutAll(cl.copy.store.engine, &cl.unsent) {
		r := &engine.Request{Conn: cl.conn, Bytes: b, Seq: write.Seq, Sent: write.Time, ClientClock: write.Mono + write.Wall}
		cl.decode(r)
		r.Omitted = cl.next < len(cl.conn.Requests) && cl.conn.Requests[cl.next].Omitted
		cl.ask(r, cl.findTwin(r))
		cl.next++
	}
}

// Close takes the end of the connection.
func (cl *client) Close(now int64) {
	c := cl.copy
	c.at(max(now, cl.point), lastRank, func() {
		c.active = slices.DeleteFunc(c.active, func(other *client) bool { return other == cl })
		cl.freeOlderLocks()
		c.hangUp(cl.line)
	})
}

// findTwin returns the recorded request that r stands for, or nil.
func (cl *client) findTwin(r *engine.Request) *step {
	c := cl.copy
	if r.Login { // only a login that began in step goes on as recorded
		if own := cl.conn.Requests; cl.next < len(own) && r.Statement == "" && slices.Equal(own[cl.next].Bytes, r.Bytes) {
			return c.plan.steps[own[cl.next]]
		}
		return nil
	}
	var earliest, nearest *step
	protocol := c.store.engine.Protocol()
	for _, s := range c.plan.twins[keyOf(protocol, r)] {
		if c.used[s] || !protocol.SameRequest(r.Bytes, r.ClientClock, s.Bytes, s.ClientClock) {
			continue
		}
		if cl.twin != nil && s.follows(cl.twin) && distance(r.Sent-s.Sent, cl.point-cl.twin.point) < sameStory {
			return s
		}
		if earliest == nil {
			earliest = s
		}
		if nearest == nil || distance(s.Sent, r.Sent) < distance(nearest.Sent, r.Sent) {
			nearest = s
		}
	}
	switch {
	case nearest != nil && distance(nearest.Sent, r.Sent) <= c.run.Tolerance:
		return nearest
	case r.IsAboutData() && !r.Ends: // every COMMIT looks alike
		return earliest
	}
	return nil
}

// sameStory is by how much the lateness of two requests in a row may differ, in µs, if one handler makes both.
const sameStory = 20_000

// follows reports whether s is the next request about data on the connection of another.
func (s *step) follows(other *step) bool {
	return s.Conn == other.Conn && s.Index > other.Index &&
		!slices.ContainsFunc(s.Conn.Requests[other.Index+1:s.Index], func(r *engine.Request) bool { return r.IsAboutData() })
}

func distance(a, b int64) int64 { return max(a-b, b-a) }
