package overload

// A flood is requests that keep coming faster than one thread can serve them. Every millisecond on that thread then delays
// them all, so the process leaves after a few hundred. A burst or a backlog must not pass for one, since it ends by itself:
//
//   - Only requests from outside count. A recorded caller may be passing on the backlog of a pause that only it knows of.
//   - The first on each connection does not count, since many clients may dial at once.
//   - The queue must stay long while several rounds are served, and not shrink. A burst's shrinks by each request served.
//     One round is enough if more requests than a small burst has are known to have come, and no poll has left any untold.
//   - No pause, fault or start may have come just before the queue.
//   - The thread must have had its core throughout, and other cores must be idle.
const (
	floodQueue  = 80  // goroutines
	floodRound  = 64  // requests
	floodRounds = 3   // after the one at whose end the queue was first long
	smallBurst  = 300 // requests
)

type flood struct {
	requests   int64 // in this round
	mayBeOwed  bool  // the queue may be the backlog of an interruption
	began, cpu int64 // when the queue was first long, and the thread's CPU time then; or 0
	queue      int64 // at that time
	served     sample
	arrived    int64 // since the queue was last short
	piled      bool
}

// Request notes one from outside, on a connection that has been used before.
func (g *Gauge) Request() { g.flood.requests++ }

// Arrived notes that input has come on a connection whose last request was from outside. It counts once for each of those.
func (g *Gauge) Arrived() { g.flood.arrived++ }

// Piled notes that more sockets were ready than one poll can tell of. The queue may then grow though nothing more has come.
func (g *Gauge) Piled() { g.flood.began, g.flood.piled = 0, true }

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
	lasts := waiting >= f.queue-s.reads/4 && waiting*s.elapsed >= maxWait*s.reads && s.uses(fullLoad) && g.Room.isAmple()
	switch isLast := s.reads >= floodRounds*floodRound; {
	case f.began == 0:
		*f = flood{began: g.looked, cpu: cpu, queue: waiting, arrived: f.arrived, piled: f.piled}
	case lasts && (isLast || f.arrived > smallBurst && !f.piled):
		g.leave(Flooded, *s)
	case isLast:
		*f = flood{began: g.looked, cpu: cpu, queue: waiting}
	}
}
