// Package work says which request each event of a process is likely to have been done for, from the runtime's notes.
//
// The notes prove only which goroutine made an event. What a goroutine reads from memory is not noted, so any of them may
// be working for any request. An event is therefore proved to be a request's only if the goroutine to which that request
// was delivered made it; see Attribution.Route. All else here is rules of thumb, which choose the likeliest request.
//
// By those, a goroutine works for the request that was delivered to it, or for its parent's, or for that of the job which it last
// took from a channel. Not every value in a channel is a job: pooled connections, tokens and results pass there too.
// So the notes are read twice: first to see how each channel and goroutine is used, and then to follow the requests.
// journal/trace.md gives the reason for each rule. The package does no I/O.
package work

import (
	"iter"

	"reprise.dev/reprise/internal/shim/abi"
)

// A Request is the number of the event that delivered it. Zero stands for none.
type Request uint64

// An Event is what the caller knows of an event.
type Event struct {
	Handles bool    // it hands its goroutine a request, or the opening of a stream of them
	Request Request // that request, or the one that it answers
	Answers bool
	Awaited bool // the request that it hands over is owed an answer
	Calls   bool // it is the first event of a call or a message that leaves
	Timer   bool
	// Consumes says that it hands its goroutine a record from a queue as Request, unless the goroutine is within a request.
	Consumes bool
	Records  []Request // in place of Request, if it hands over several
	Queue    uint64    // stands for the name of the queue that gave them
	Fetches  bool      // it may hand over records that the caller cannot tell from other data
	// Tries says that it does not wait for a record, and so may be a step of other work.
	Tries    bool
	Unlogged bool // its number is not that of an event in the log
}

// A Doubt is why an event is not even likely to have been done for a request, though it may have been.
type Doubt uint8

// The doubts.
const (
	Likely    Doubt = iota
	Outlives        // the request started a goroutine or a timer that goes on without it, and may serve others
	Woken           // the request woke the goroutine, and gave it nothing; the work was in shared memory
	Batched         // the goroutine held several requests' jobs
	Polled          // the goroutine runs on a ticker, and may have work of its own beside the jobs that it finds
	Handed          // the request sent the goroutine a value that may be a job, a result or a connection
	Cancelled       // the request set a context.AfterFunc and another ended the context, or the reverse
	Foreign         // the notes give it to one request, and what it carries to another; only package trace finds this
)

// A Cause is a request that an event was done for, or may have been.
type Cause struct {
	Request Request
	Doubt   Doubt
}

// A Route is how work came from a request to the goroutine that made an event.
type Route uint8

// The routes. Only ByHandler is proved.
const (
	ByGoroutine  Route = iota // a go statement
	ByChannel                 // a value in a channel
	ByTimer                   // a time.AfterFunc or a context.AfterFunc
	AfterMessage              // the goroutine had read the request, which has no reply to mark the end of its work
	ByHandler                 // the request is an RPC, and was delivered to that goroutine
)

// An Attribution is the result for one process.
type Attribution struct {
	events map[uint64]claimedEvent
	// Expiries has the timers that ran a function, as a context's deadline does.
	Expiries map[uint64]bool
	// Unfinished has the work of each request that is not seen to end.
	Unfinished map[Request][]Pending
	// Waits has the times at which each request waited for a goroutine that was not working for it.
	Waits map[Request][]Wait
	// Sleepers says, for each timer that set a goroutine going, which that was.
	Sleepers map[uint64]Sleeper
	// Losses has the last event before each place where notes were dropped.
	Losses []uint64
}

// A Sleeper is the same for each firing of one ticker, and of one loop that sleeps.
type Sleeper struct {
	PC uint32 // of its wait, or else of what its goroutine was started with; 0 if neither is known
	ID uint64 // the ticker's address, or else the goroutine; 0 for a time.AfterFunc
}

// Causes returns the requests of an event. There are several if it served a batch, and none for background work.
// It reports false if the event has no note.
func (a *Attribution) Causes(event uint64) (causes []Cause, noted bool) {
	c, noted := a.events[event]
	switch {
	case c.batch != nil:
		causes = c.batch.causes(c.at)
	case c.Request != 0:
		causes = []Cause{c.Cause}
	}
	if c.handed != 0 {
		causes = append(causes, Cause{c.handed, Handed})
	}
	for _, r := range c.cancellation.requests() {
		causes = append(causes, Cause{r, Cancelled})
	}
	return causes, noted
}

// Route says how an event is related to one of its Causes.
func (a *Attribution) Route(event uint64, r Request) Route {
	if e := a.events[event]; e.madeBy != r || r == 0 {
		return e.route
	}
	return ByHandler
}

// Timer returns the timer that an event of background work came of, or 0.
func (a *Attribution) Timer(event uint64) uint64 { return a.events[event].origin }

// Fetch returns the latest event that Fetches, of an event's goroutine or of those that started it, or 0.
func (a *Attribution) Fetch(event uint64) uint64 { return a.events[event].fetch }

// Follow attributes the events of some notes, which are consecutive.
func Follow(notes iter.Seq[abi.Note], event func(seq uint64) Event) *Attribution {
	f := &follower{
		Attribution: &Attribution{
			events: map[uint64]claimedEvent{}, Expiries: map[uint64]bool{}, Unfinished: map[Request][]Pending{}, Waits: map[Request][]Wait{}, Sleepers: map[uint64]Sleeper{},
		},
		usage: survey(notes, event), event: event, hasCalled: map[Request]bool{},
		goroutines: map[uint64]*goroutine{}, channels: map[uint64]*channel{}, filled: map[uint64]*channel{}, armed: map[uint64]armedTimer{},
	}
	for n := range notes {
		f.now++
		f.follow(n)
	}
	f.eachPending(f.leave)
	return f.Attribution
}

// A claim says whom a goroutine is working for.
type claim struct {
	Cause
	route  Route  // never ByHandler
	batch  *batch // if set, the Cause is empty
	origin uint64 // of background work: the event of the timer that began it, if any
	late   bool   // it has passed through a timer since its request was answered

	cancellation *cancellation // if it has passed through a context.AfterFunc
}

func (c claim) isLikely() bool {
	return c.batch != nil && !c.batch.suspected || c.Request != 0 && c.Doubt == Likely
}

// requests returns all that the claim may be for.
func (c claim) requests() (all []Request) {
	if c.Request != 0 {
		return []Request{c.Request}
	}
	if c.batch != nil {
		for _, m := range c.batch.members {
			all = append(all, m.Request)
		}
	}
	return all
}

// doubtful returns a claim that may be for any of some requests.
func doubtful(requests []Request, why Doubt) claim {
	switch len(requests) {
	case 0:
		return claim{}
	case 1:
		return claim{Cause: Cause{requests[0], why}}
	}
	b := newBatch(claim{}, claim{})
	b.suspected = why != Batched
	for _, r := range requests[:min(len(requests), maxMembers)] {
		b.members = append(b.members, Cause{r, why})
	}
	return claim{batch: b}
}

// A claimedEvent is an event, with the claim that its goroutine had then.
type claimedEvent struct {
	claim
	at     position
	madeBy Request // what its goroutine serves, or of a timer, what the goroutine that set it served
	handed Request // see goroutine
	fetch  uint64  // likewise
}

// A batch is the jobs that a goroutine took before it acted on any.
type batch struct {
	members   []Cause
	last      Request // the member whose job set it off, unless a timer did
	suspected bool    // the goroutine may hold none of them
	calls     int
	lastCall  position
	answered  map[Request]position // when each member was given a result
}

// causes counts an event as a member's only if it cannot have been for the others alone.
func (b *batch) causes(event position) (all []Cause) {
	for _, m := range b.members {
		served := m.Request == b.last || b.answered[m.Request] >= max(event, b.lastCall)
		if undivided := len(b.members) == 1 || b.calls == 1 && event == b.lastCall; !served || !undivided {
			m.Doubt = Batched
		}
		all = append(all, m)
	}
	return all
}
