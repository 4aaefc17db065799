package scratch

import (
	"cmp"
	"context"
	"slices"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// A rehearsal is one run of the recorded requests on a fresh copy.
//
// Each request took effect at some time between its sending and its answer. A commit is made as late as it can be, and all
// else as early. A read that gets another answer is tried again after each write, until its own answer is due. If it is still
// wrong then, or if a request still waits for a lock, the commits that are in flight are brought forward.
type rehearsal struct {
	*runner
	plan   *plan
	after  constraints
	steps  map[*engine.Request]*step
	lines  map[*engine.Conn]*line
	flying []*step // sent, and not yet placed
	placed int
	history
}

// constraints give the requests that each must follow, besides those of its own connection.
type constraints map[*engine.Request][]*engine.Request

// A step is what a rehearsal found out about a recorded request.
type step struct {
	*engine.Request
	point       int64  // when it reached the server
	rank        int    // its place among all the steps, from 1; 0 until it has one
	version     uint64 // of its subjects then
	lastVersion uint64 // and when its answer was read
	answer      []byte // the copy's
	doneAt      int64  // when the copy gave that, or 0
	work        int64  // see engine.Answer
	margin      int64  // likewise
	waited      bool
	matches     bool
	stuck       bool // it was still waiting when its answer was due

	sample    *stores.Sample // or nil
	remark    string         // the Guess of its answer
	undefined []string       // its subjects that no earlier step had set whole

	call   *call
	trying bool
}

func (s *step) isWrong() bool { return !s.Unanswered && !s.Omitted && (s.stuck || !s.matches) }

// rehearsed returns the request with the copy's answer in place of the recorded one.
func (s *step) rehearsed() *engine.Request {
	r := *s.Request
	r.Answer = s.answer
	return &r
}

func (p *plan) rehearseOnce(ctx context.Context, after constraints) (map[*engine.Request]*step, error) {
	server, err := p.image.Start(ctx)
	if err != nil {
		return nil, err
	}
	defer server.Close()
	r := &rehearsal{
		runner: &runner{server: server, offset: p.image.State().Offset}, plan: p, after: after,
		steps: map[*engine.Request]*step{}, lines: map[*engine.Conn]*line{}, history: newHistory(),
	}
	for _, c := range p.recording.Conns {
		r.lines[c] = newLine(c)
		r.at(closedAt(c), lastRank, func() { r.close(c) })
	}
	for _, request := range p.requests {
		r.steps[request] = &step{Request: request}
	}
	end := int64(0)
	for _, request := range p.requests {
		r.advance(request.Sent)
		r.send(r.steps[request])
		end = max(end, request.Finished)
	}
	r.advance(end)
	return r.steps, r.err
}

func (r *rehearsal) send(s *step) {
	travel := min(r.plan.travel[s.Conn.Process], (s.Answered-s.Sent)/2)
	point := s.Sent + travel
	if s.Late && !s.Unanswered {
		point = s.Answered - max(travel, 1)
	}
	if s.rank == 0 { // or one that follows it has had it made
		r.flying = append(r.flying, s)
	}
	r.at(point, 0, func() { r.try(s) })
	r.at(s.Answered-1, 1, func() { r.forcePlacement(s) })
	r.at(s.Finished-1, 2, func() { r.release(s) })
	r.at(s.Finished-1, lastRank, func() { s.lastVersion = r.version(s.Subjects) })
}

// try makes a request, unless one that it must follow has yet to be sent.
func (r *rehearsal) try(s *step) {
	if s == nil || s.rank != 0 || s.trying || r.err != nil {
		return
	}
	s.trying = true
	defer func() { s.trying = false }()
	if ready := r.readyAt(s); ready > r.now {
		r.at(ready, 0, func() { r.try(s) })
		return
	}
	for _, first := range r.after[s.Request] {
		r.try(r.steps[first])
	}
	if s.Index > 0 {
		r.forcePlacement(r.steps[s.Conn.Requests[s.Index-1]])
	}

	c := &call{Request: s.Request, clock: s.StoreClock}
	c.begin = func() engine.Likeness {
		s.version = r.version(s.Subjects)
		s.undefined = slices.DeleteFunc(slices.Clone(s.Subjects), func(subject string) bool { return r.defined[subject] })
		r.note(s.Request, s.Request)
		return engine.Likeness{Twin: s.Request, InOrder: true}
	}
	c.done = func(a engine.Answer) {
		s.answer, s.remark, s.doneAt, s.waited = a.Bytes, a.Guess, r.now, c.wait != engine.Answered
		r.plan.mostHeld, r.plan.largestItem = max(r.plan.mostHeld, a.Held), max(r.plan.largestItem, a.ItemSize)
		s.work, s.margin = a.Work, a.Margin
		s.matches = !s.Unanswered && r.plan.image.Same(s.Request, a.Bytes)
	}
	s.call, s.doneAt, s.waited = c, 0, true
	r.submit(r.lines[s.Conn], c)
	if !s.Repeatable || s.doneAt == 0 || !s.isWrong() {
		r.place(s)
	}
	for _, read := range slices.Clone(r.flying) {
		if read.call != nil && mayAffect(s.Request, read.Request) {
			r.try(read)
		}
	}
}

// readyAt returns when all those have been sent that a request must follow, and that the answers show those to follow.
func (r *rehearsal) readyAt(s *step) (ready int64) {
	for _, first := range r.after[s.Request] {
		for ; r.steps[first] != nil && r.steps[first].rank == 0; first = first.Follows {
			ready = max(ready, first.Sent)
		}
	}
	return ready
}

func (r *rehearsal) place(s *step) {
	r.placed++
	s.point, s.rank = r.now, r.placed
	r.flying = slices.DeleteFunc(r.flying, func(other *step) bool { return other == s })
}

// forcePlacement places a request now, with the best answer that the writes in flight can give it. A nil one is in the image already.
func (r *rehearsal) forcePlacement(s *step) {
	if s == nil || s.rank != 0 || s.trying {
		return
	}
	r.try(s)
	r.bringForward(s, func() bool { return s.rank != 0 })
	if s.rank == 0 && s.call != nil {
		r.place(s)
	}
}

// release ends the wait of a request whose answer is due.
func (r *rehearsal) release(s *step) {
	if s.doneAt != 0 || s.Unanswered {
		return
	}
	r.wake(r.lines[s.Conn], s.call)
	r.bringForward(s, func() bool { return s.doneAt != 0 })
	s.stuck = s.doneAt == 0
}

// bringForward makes the requests in flight that may bear on s, the likeliest first, until a condition holds.
func (r *rehearsal) bringForward(s *step, enough func() bool) {
	if enough() {
		return
	}
	// A request that is about no data may yet free a lock, as one that cancels another does.
	candidates := slices.DeleteFunc(slices.Clone(r.flying), func(other *step) bool { return other.IsAboutData() && !mayAffect(other.Request, s.Request) })
	slices.SortStableFunc(candidates, func(a, b *step) int {
		return cmp.Or(sharedValues(b.Request, s.Request)-sharedValues(a.Request, s.Request), cmp.Compare(a.Answered, b.Answered))
	})
	for _, other := range candidates {
		if !enough() && other.Conn != s.Conn {
			r.try(other)
		}
	}
}

func (r *rehearsal) close(c *engine.Conn) {
	if n := len(c.Requests); n > 0 {
		r.forcePlacement(r.steps[c.Requests[n-1]])
	}
	r.hangUp(r.lines[c])
}

// mayAffect reports whether one request may change the answer to another.
func mayAffect(write, read *engine.Request) bool {
	return slices.ContainsFunc(write.Changes, func(subject string) bool { return slices.Contains(read.Subjects, subject) })
}

// sharedValues counts the parameters that two requests have in common. Those that touch one row usually have some.
func sharedValues(a, b *engine.Request) (n int) {
	for _, v := range a.Values {
		if slices.Contains(b.Values, v) {
			n++
		}
	}
	return n
}
