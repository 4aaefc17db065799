package scratch

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/redis"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/internal/window"
)

// A counter is a store of one number. It is its own image, server and session.
type counter struct{ n *int }

func (counter) State() *engine.State                                          { return new(engine.State) }
func (counter) Doubt(string, int64) *engine.Doubt                             { return nil }
func (counter) Decoder(*engine.Conn, []*engine.Request) func(*engine.Request) { return nil }
func (counter) Same(r *engine.Request, answer []byte) bool                    { return bytes.Equal(r.Answer, answer) }
func (counter) Reordered(*engine.Request, []byte) bool                        { return false }
func (counter) DoubtAnswer(*engine.Request, []byte) *engine.Doubt             { return nil }
func (counter) Start(context.Context) (engine.Server, error)                  { return counter{new(int)}, nil }
func (counter) SetClock(int64) error                                          { return nil }
func (c counter) Open(*engine.Conn, []*engine.Request) engine.Session         { return counterSession(c) }
func (counter) Close()                                                        {}

type counterSession counter

func (counterSession) Poll(bool) (engine.Answer, error) { panic("nothing waits") }
func (counterSession) Close() error                     { return nil }

func (s counterSession) Send(r *engine.Request, _ engine.Likeness) (engine.Answer, error) {
	*s.n += len(r.Changes)
	return engine.Answer{Bytes: fmt.Append(nil, *s.n)}, nil
}

// request returns "get" or "incr", on a connection of its own.
func request(verb string, sent, answered int64, answer int) *engine.Request {
	c := &engine.Conn{Process: new(window.Process), Opening: &baseline.Opening{Life: new(baseline.Life)}}
	r := &engine.Request{Conn: c, Sent: sent, Answered: answered, Finished: answered, Answer: fmt.Append(nil, answer)}
	r.Text, r.Statement, r.Subjects, r.Values, r.Repeatable = verb, verb, []string{"n"}, []string{"n"}, verb == "get"
	if verb == "incr" {
		r.Changes = r.Subjects
	}
	c.Requests = []*engine.Request{r}
	return r
}

func rehearsed(t *testing.T, requests ...*engine.Request) *plan {
	p := &plan{image: counter{}, recording: &engine.Recording{Requests: requests, Until: 1000}}
	for _, r := range requests {
		r.Conn.Process = requests[0].Conn.Process
		p.recording.Conns = append(p.recording.Conns, r.Conn)
	}
	if err := p.rehearse(t.Context()); err != nil {
		t.Fatal(err)
	}
	return p
}

func TestARehearsalFindsTheOrderOfOverlappingRequests(t *testing.T) {
	for name, requests := range map[string][]*engine.Request{
		"a read saw a later write":        {request("get", 10, 90, 1), request("incr", 50, 60, 1)},
		"a read missed an earlier write":  {request("incr", 10, 90, 1), request("get", 50, 60, 0)},
		"three writes took another order": {request("incr", 10, 90, 2), request("incr", 20, 91, 3), request("incr", 30, 92, 1), request("get", 95, 99, 3)},
	} {
		if p := rehearsed(t, requests...); len(p.failed) > 0 {
			t.Errorf("%s: %s", name, p.failed["n"].Why)
		}
	}
}

func TestAnAnswerThatNoOrderGivesIsNamed(t *testing.T) {
	p := rehearsed(t, request("incr", 10, 20, 1), request("get", 50, 60, 0))
	if doubt := p.failed["n"]; doubt == nil || !strings.Contains(doubt.Why, "recorded answer to get") {
		t.Errorf("the doubt is %v", doubt)
	}
}

func TestAWriteInsideAStatementThatTakesNoLockIsAGuess(t *testing.T) {
	for secondSent, want := range map[int64]bool{1200: true, 9000: false} {
		p := rehearsed(t, request("incr", 10, 20, 1))
		p.latencies = map[string][]int64{"": {2000}}
		c := copyOf(p)
		guessed := false
		for _, sent := range []int64{1000, secondSent} {
			r := request("incr", sent, 0, 0)
			r.Racy = true
			c.advance(sent)
			c.Attach(r.Conn.Process, nil, func(r simkernel.Reply) { guessed = guessed || r.Guess != "" }).(*client).ask(r, nil)
		}
		if c.advance(20_000); guessed != want {
			t.Errorf("with the second sent at %d, guessed is %v", secondSent, guessed)
		}
	}
}

func copyOf(p *plan) *Copy {
	return &Copy{store: &store{engine: new(redis.Engine), onlyRecorded: true}, moves: map[string]int64{}, plan: p, run: Run{Window: new(window.Window)}, runner: &runner{server: counter{new(int)}}, history: newHistory(), used: map[*step]bool{}, spoiled: map[string]*engine.Doubt{}, stirred: map[string]bool{}}
}

// guessAt makes a recorded request again, alone and some µs late, and returns the guess at its answer, if any.
func guessAt(c *Copy, recorded *engine.Request, late int64) (guess string) {
	r := *recorded
	r.Sent += late
	c.Attach(r.Conn.Process, nil, func(r simkernel.Reply) { guess += r.Guess }).(*client).ask(&r, c.plan.steps[recorded])
	c.advance(20_000)
	return guess
}

func TestAnAnswerThatComesAfterTheEndIsNotChecked(t *testing.T) {
	if p := rehearsed(t, request("get", 10, 2000, 1)); len(p.failed) > 0 {
		t.Error(p.failed["n"].Why)
	}
}

func TestAWaitingReadDoesNotHearAWriteThatIsNotMade(t *testing.T) {
	read := request("get", 10, 900, 8)
	if guessAt(copyOf(rehearsed(t, read)), read, 0) != "" {
		t.Error("the recorded answer does not stand, though no write came")
	}
	read.Repeatable = false
	if guessAt(copyOf(rehearsed(t, read, request("incr", 500, 510, 8))), read, 0) == "" {
		t.Error("the recorded answer stands without the write that it waited for")
	}
}

func TestAnAnswerWithNoSubjectThatTheCopyCannotGiveIsAGuessOnceItMoves(t *testing.T) {
	for _, fixed := range []bool{false, true} {
		r := request("get", 10, 20, 8)
		r.Subjects, r.Fixed = nil, fixed
		if guess := guessAt(copyOf(rehearsed(t, r)), r, 500); guess == "" != fixed {
			t.Errorf("with Fixed %v, the guess is %q", fixed, guess)
		}
	}
}

func TestAnotherAnswerWhereNothingHasMovedIsAGuess(t *testing.T) {
	r := request("get", 10, 20, 0)
	c := copyOf(rehearsed(t, r))
	c.server = counter{new(7)}
	if guessAt(c, r, 0) == "" {
		t.Error("the copy's answer is believed")
	}
}

func TestARequestThatWasNotRehearsedDoesNotSetItsStatementsLatency(t *testing.T) {
	slept := request("incr", 1, 800, 1)
	slept.Restored = true
	p := rehearsed(t, slept, request("get", 900, 910, 0), request("get", 920, 930, 0))
	p.index(stores.Redis)
	if usual := p.usualLatency(slept); usual > 100 {
		t.Errorf("it is taken to need %d µs before it even waits", usual)
	}
}

func TestARequestThatMovesIntoAStallOfTheRealStoreIsAGuess(t *testing.T) {
	for answered, guess := range map[int64]bool{510: false, 900_000: true} {
		quick := request("get", 10, 20, 0)
		p := rehearsed(t, quick, request("get", 500, answered, 0))
		p.index(stores.Redis)
		if why := guessAt(copyOf(p), quick, 5000); why == "" == guess {
			t.Errorf("with the next answered at %d, the guess is %q", answered, why)
		}
	}
}

func TestAWriteInsideASlowStatementIsAGuess(t *testing.T) {
	for sent, want := range map[int64]bool{200_000: true, 900_000: false} {
		p := rehearsed(t, request("incr", 10, 20, 1))
		p.latencies = map[string][]int64{"": {100}, "slow": {500_000}}
		c, guess := copyOf(p), ""
		slow, quick := request("incr", 1000, 0, 0), request("incr", sent, 0, 0)
		slow.Statement, slow.Values, slow.Late = "slow", []string{"other"}, true
		for _, r := range []*engine.Request{slow, quick} {
			c.advance(r.Sent)
			c.Attach(r.Conn.Process, nil, func(r simkernel.Reply) { guess += r.Guess }).(*client).ask(r, nil)
		}
		if c.advance(2_000_000); strings.Contains(guess, "may hold a lock") != want {
			t.Errorf("with the write sent at %d, the guess is %q", sent, guess)
		}
	}
}

func TestADistantClientsRequestsAreNotSlow(t *testing.T) {
	const roundTrip = 80_000
	for reads, want := range map[int64]int64{2: 0, 20: roundTrip} {
		var requests []*engine.Request
		for i := range reads {
			requests = append(requests, request("get", 10+i, 10+i+roundTrip, 0))
		}
		if got := rehearsed(t, requests...).findRoundTrips()[requests[0].Conn.Process]; got != want {
			t.Errorf("%d reads of that length show a round trip of %d µs", reads, got)
		}
	}
}

// The stall may have begun at any time after the first request's answer.
func TestAShortMoveTowardsAStallIsAGuess(t *testing.T) {
	quick := request("get", 10, 20, 0)
	p := rehearsed(t, quick, request("get", 700_000, 1_700_000, 0))
	p.index(stores.Redis)
	if guessAt(copyOf(p), quick, 5000) == "" {
		t.Error("the store is taken to be well 5 ms after it last was")
	}
}

func TestAFewMillisecondsOfOtherWorkAreLeftToAControl(t *testing.T) {
	r := request("", 0, 200, 0)
	c := &Copy{run: Run{Tolerance: 2000}}
	for work, want := range map[[2]int64]int64{{100, 30_000}: 29_900, {30_000, 100}: -29_900, {100, 1500}: 0} {
		x := &exchange{call: call{Request: r}, client: &client{copy: c}, twin: &step{Request: r, work: work[0]}, due: 200}
		if extra := x.extraWork(engine.Answer{Work: work[1]}); extra != want {
			t.Errorf("a query that worked for %d µs and now does for %d takes %d µs more in the control", work[0], work[1], extra)
		}
	}
}
