package scratch

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/rerun/tlspipe"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/preamble"
	"reprise.dev/reprise/internal/window"
)

// A kept incident has no recording, so its stores are not rehearsed. Each is a FIXTURE: what a copy held as the story began, cut down
// to what the story touches. Invariant: an answer that may depend on something which was cut is a guess.

// A Fixture is one store of a kept incident.
type Fixture struct {
	Address string `json:"address"`
	Kind    string `json:"kind"`
	engine.Contents
	// Offset is the store's clock less the fleet's time, in µs.
	Offset int64       `json:"offset_us"`
	Trips  []StoreTrip `json:"trips,omitempty"`
	TLS    bool        `json:"tls,omitempty"`
	// Bindir is where this machine has the server, if that is not usual. It is not kept.
	Bindir string `json:"-"`
}

// A StoreTrip is how long a recorded request of the story took to reach the store, and its answer to come back, in µs.
type StoreTrip struct {
	Process   string `json:"process"`
	Statement string `json:"statement"`
	There     int64  `json:"there_us"`
	Back      int64  `json:"back_us"`
}

// Fixtures returns all that each copy holds as its run begins. One that could not be used, or is of a kind that cannot be kept, has Unkept set.
func (copies Copies) Fixtures(isOwn func(Write) bool) (all []*Fixture, err error) {
	for _, c := range copies {
		f := &Fixture{Address: c.store.address, Kind: c.store.entry.Kind, Bindir: c.store.entry.Bindir}
		all = append(all, f)
		if c.plan.unsupported != "" {
			f.Unkept = c.plan.unsupported.Error()
			continue
		}
		exporter, ok := c.server.(engine.Exporter)
		if !ok {
			f.Unkept = "a store of kind " + f.Kind + " cannot be kept"
			continue
		}
		c.CatchUp()
		if err := cmp.Or(c.err, c.server.SetClock(c.run.Change+c.offset)); err != nil {
			return nil, c.store.explain(err)
		}
		if f.Contents, err = exporter.Export(nil); err != nil {
			return nil, c.store.explain(err)
		}
		f.Offset, f.TLS, f.Trips = c.offset, c.plan.recording.IsEncrypted(), c.plan.trips(c.run.Change, isOwn)
	}
	return all, nil
}

// trips returns those of some recorded requests from a time on. A wait for a lock or for data is the copy's to make.
func (p *plan) trips(from int64, isOwn func(Write) bool) (all []StoreTrip) {
	for _, r := range p.requests {
		if r.Sent < from || r.Unanswered || !r.IsAboutData() || !isOwn(Write{r.Conn.Process.ID, r.Seq}) {
			continue
		}
		s, travel := p.steps[r], max(p.travel[r.Conn.Process], 1)
		trip := StoreTrip{r.Conn.Process.Name, r.Statement, travel, travel}
		if !s.waited {
			trip.There, trip.Back = max(s.point-r.Sent, 1), max(r.Finished-s.point, 1)
		}
		all = append(all, trip)
	}
	return all
}

// A LoadedFixture serves any number of runs at once. It must be closed.
type LoadedFixture struct {
	*Fixture
	engine engine.Engine
	image  engine.Image
}

// Load restores the fixture, with its clock at a time of the fleet.
func (f *Fixture) Load(ctx context.Context, at int64) (*LoadedFixture, error) {
	s := newStore(entry{Address: f.Address, Kind: f.Kind, Bindir: f.Bindir})
	loader, ok := s.engine.(engine.Loader)
	if !ok {
		return nil, fmt.Errorf("a store of kind %q cannot be kept", f.Kind)
	}
	recording := new(engine.Recording)
	if f.TLS {
		recording.Conns = []*engine.Conn{{Process: new(window.Process), Keys: new(preamble.Keys)}}
	}
	image, err := loader.Load(ctx, f.Contents, recording, engine.State{At: at, Offset: f.Offset})
	if err != nil {
		return nil, s.explain(err)
	}
	return &LoadedFixture{f, s.engine, image}, nil
}

// Close frees its image.
func (f *LoadedFixture) Close() { f.image.Close() }

// Cut returns a fixture with only what some requests touch.
func (f *LoadedFixture) Cut(ctx context.Context, reach engine.Reach) (*Fixture, error) {
	server, err := f.image.Start(ctx)
	if err != nil {
		return nil, err
	}
	defer server.Close()
	cut := *f.Fixture
	cut.Contents, err = server.(engine.Exporter).Export(&reach)
	return &cut, err
}

// A FixtureCopy answers for a fixture's store in one run. It is a simkernel.Copy, and must be closed.
type FixtureCopy struct {
	*LoadedFixture
	*runner
	// Requests are those about data that it has answered, and Answers has the size of each answer.
	Requests []*engine.Request
	Answers  []int

	storyAt  int64 // before this, the services are only starting
	hasMade  []bool
	defined  map[string]bool // the subjects that its run has set whole
	racing   []*fixtureCall
	sessions []*tlspipe.End
}

// A fixtureCall is a request that a copy makes in one instant, and the real store between two times.
type fixtureCall struct {
	*engine.Request
	from, to int64
}

// Start returns a copy for a run whose story begins at a time.
func (f *LoadedFixture) Start(ctx context.Context, storyAt int64) (*FixtureCopy, error) {
	server, err := f.image.Start(ctx)
	if err != nil {
		return nil, err
	}
	return &FixtureCopy{LoadedFixture: f, runner: &runner{server: server, offset: f.Offset}, storyAt: storyAt, defined: map[string]bool{}, hasMade: make([]bool, len(f.Trips))}, nil
}

// Close ends its server.
func (c *FixtureCopy) Close() {
	c.server.Close()
	for _, session := range c.sessions {
		session.Close()
	}
}

// Err is the first failure of its server.
func (c *FixtureCopy) Err() error { return c.err }

// CatchUp is for simkernel.Copy.
func (*FixtureCopy) CatchUp() {}

// MovedWrite is for simkernel.Copy.
func (*FixtureCopy) MovedWrite(int64) (int64, bool) { return 0, false }

// Next is for simkernel.Copy.
func (c *FixtureCopy) Next() int64 { return c.next() }

// Advance is for simkernel.Copy.
func (c *FixtureCopy) Advance(now int64) bool {
	c.advance(now)
	return c.err == nil
}

// Attach is for simkernel.Copy.
func (c *FixtureCopy) Attach(p *window.Process, _ *baseline.Opening, deliver func(simkernel.Reply)) simkernel.Line {
	cl := &fixtureClient{line: newLine(&engine.Conn{Process: p, OfNewBuild: true}), copy: c, deliver: deliver}
	cl.decode = c.image.Decoder(cl.conn, nil)
	return cl
}

// setUpTime is how long a request that is about no data takes each way, in µs. The recorded connections had made most of those long before.
const setUpTime = 20

// trip returns the first recorded one like a request's that has not been made, or else the quickest of its process, or else of any.
func (c *FixtureCopy) trip(r *engine.Request) StoreTrip {
	var own, others []StoreTrip
	for i, t := range c.Trips {
		switch {
		case !r.IsAboutData() || r.Sent < c.storyAt:
		case t.Process != r.Conn.Process.Name:
			others = append(others, t)
		case t.Statement == r.Statement && !c.hasMade[i]:
			c.hasMade[i] = true
			return t
		default:
			own = append(own, t)
		}
	}
	if len(own) == 0 {
		own = others
	}
	if len(own) == 0 {
		return StoreTrip{There: setUpTime, Back: setUpTime}
	}
	return slices.MinFunc(own, func(a, b StoreTrip) int { return cmp.Compare(a.There+a.Back, b.There+b.Back) })
}

// findRace describes an earlier request with which one may race inside the real store, or returns "".
func (c *FixtureCopy) findRace(call *fixtureCall) string {
	c.racing = slices.DeleteFunc(c.racing, func(other *fixtureCall) bool { return other.to < call.from })
	i := slices.IndexFunc(c.racing, func(other *fixtureCall) bool {
		return other.Conn != call.Conn && mayAffect(call.Request, other.Request) && sharedValues(call.Request, other.Request) > 0
	})
	if call.Racy {
		c.racing = append(c.racing, call)
	}
	if i < 0 {
		return ""
	}
	return fmt.Sprintf("it overlaps %s, which may have read before it and committed after it", c.racing[i].Text)
}

// lacks says what a request that is being answered may need, and neither the fixture nor an earlier write has given the copy; or it returns "".
func (c *FixtureCopy) lacks(r *engine.Request) string {
	rest := *r
	rest.Subjects = slices.DeleteFunc(slices.Clone(r.Subjects), func(subject string) bool { return c.defined[subject] })
	for _, subject := range r.Defines {
		c.defined[subject] = true
	}
	return c.image.(engine.Loaded).Lacks(&rest)
}

// A fixtureClient is a simkernel.Line.
type fixtureClient struct {
	*line
	copy     *FixtureCopy
	deliver  func(simkernel.Reply)
	decode   func(*engine.Request)
	unsent   []byte
	point    int64 // when its last request reaches the server
	accepted *tlspipe.End
}

func (*fixtureClient) Follow(uint64)       {}
func (*fixtureClient) Leave(uint64, int64) {}

func (cl *fixtureClient) Write(b []byte, write *abi.Record) {
	c := cl.copy
	if cl.accepted == nil && len(cl.unsent) == 0 && baseline.IsTLSRecord(b) {
		cl.accepted = acceptTLS()
		c.sessions = append(c.sessions, cl.accepted)
	}
	if cl.accepted != nil {
		b = cl.accepted.Open(b)
		handshake := simkernel.Reply{At: write.Time + 2*setUpTime, Bytes: cl.accepted.Seal(nil)}
		if cl.accepted.Err != nil {
			handshake.Guess = "a TLS connection failed, as it does if its client verifies the server's certificate"
		}
		cl.deliver(handshake)
	}
	cl.unsent = append(cl.unsent, b...)
	for _, b := range cutAll(c.engine, &cl.unsent) {
		r := &engine.Request{Conn: cl.conn, Bytes: b, Seq: write.Seq, Sent: write.Time, ClientClock: write.Mono + write.Wall}
		cl.decode(r)
		cl.ask(r)
	}
}

func (cl *fixtureClient) ask(r *engine.Request) {
	c := cl.copy
	trip := c.trip(r)
	race := c.findRace(&fixtureCall{r, r.Sent, r.Sent + trip.There + trip.Back})
	done := func(a engine.Answer) {
		reply := simkernel.Reply{At: c.now + trip.Back, Bytes: cl.accepted.Seal(a.Bytes), End: a.End, Asked: r.Seq}
		if why := cmp.Or(r.Unsupported, a.Guess, race, c.lacks(r)); why != "" {
			reply.Guess = fmt.Sprintf("the answer to %s cannot be known: %s", r.Text, why)
		}
		if r.IsAboutData() {
			c.Requests, c.Answers = append(c.Requests, r), append(c.Answers, len(a.Bytes))
		}
		cl.deliver(reply)
	}
	cl.point = max(cl.point, r.Sent+trip.There)
	c.at(cl.point, lastRank, func() {
		if r.Unsupported != "" {
			done(engine.Answer{})
		} else {
			c.submit(cl.line, &call{Request: r, begin: func() engine.Likeness { return engine.Likeness{} }, done: done})
		}
	})
}

func (cl *fixtureClient) Close(now int64) {
	cl.copy.at(max(now, cl.point), lastRank, func() { cl.copy.hangUp(cl.line) })
}
