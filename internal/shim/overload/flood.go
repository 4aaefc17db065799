package overload

// A flood is requests that keep coming faster than one thread can serve them. Every millisecond on that thread then delays
// them all, so the process leaves after a few hundred. A burst or a backlog must not pass for one, since it ends by itself:
//
//   - Only requests from outside count. A recorded caller may be passing on the backlog of a pause that only it knows of.
//   - The first on each connection does not count, since many clients may dial at once.
//   - The queue must stay long while several rounds are served, and not shrink. A burst's shrinks by each request served.
//   - No pause, fault or start may have come just before the queue.
//   - The thread must have had its core throughout, and other cores must be idle.
const (
	floodQueue  = 80 // goroutines
	floodRound  = 64 // requests
	floodRounds = 3  // after the one at whose end the queue was first long
)

type flood struct {
	requests   int64 // in this round
	mayBeOwed  bool  // the queue may be the backlog of an interruption
	began, cpu int64 // when the queue was first long, and the thread's CPU time then; or 0
	queue      int64 // at that time
	served     sample
}

// Request notes one from outside, on a connection that has been used before.
func (g *Gauge) Request() { g.flood.requests++ }

// Piled notes that more sockets were ready than one poll can tell of. The queue may then grow though nothing more has come.
func (g *Gauge) Piled() { g.flood.began = 0 }

// EndsRound follows Look. If it reports true, the caller must read the CPU time and call JudgeRound.
func (g *Gauge) EndsRound(waiting int64) bool {
	f, b := &g.flood, &g.backlog
	switch {
	case f.requests < floodRound:
	case waiting < floodQueue:
		*f = flood{}
	case f.mayBeOwed || g.looked < max(b.beginsBy, b.drainedBy, b.stalledUntil):
		*f = flood{mayBeOwed: true}
	default:
		return true
	}
	return false
}

// JudgeRound is given the queue and the thread's CPU time as a round ends.
func (g *Gauge) JudgeRound(waiting, cpu int64) {
	f := &g.flood
	s := &f.served
	s.elapsed, s.cpu, s.reads, f.requests = g.looked-f.began, cpu-f.cpu, s.reads+f.requests, 0
	switch {
	case f.began != 0 && s.reads < floodRounds*floodRound:
	case f.began != 0 && waiting >= f.queue-s.reads/4 && waiting*s.elapsed >= maxWait*s.reads && s.uses(fullLoad) && g.Room.isAmple():
		g.leave(Flooded, *s)
	default:
		*f = flood{began: g.looked, cpu: cpu, queue: waiting}
	}
}
