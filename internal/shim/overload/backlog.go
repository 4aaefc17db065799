package overload

// This file tells the backlog of a fault from overload, so that a pause or a cut link makes no hole.
// A backlog differs from a flood only in that it ends, so it gets a limited time to drain.

const (
	// After the host has kept the thread from running, late requests are forgiven for half as long, within these bounds.
	leastAfterStall, mostAfterStall = 250_000, 2_000_000
	// They are forgiven for this long after each period of a burst.
	afterBurst = 100_000

	// A backlog may come this long after an interruption, since peers must first dial again.
	backlogDelay = 2_000_000
	// It then has this many times the operator's patience.
	backlogPatience = 4

	// A process that uses under half a core drains the backlog of a pause within the length of that pause. It gets at most this.
	longestDrain = 4_000_000

	shortRequest = 1000 // of CPU time for each read
)

// A backlog holds the times until which a queue has a cause outside the process.
type backlog struct {
	forgivenUntil int64 // late requests do not count
	stalledUntil  int64 // the same, because the thread was kept from running
	beginsBy      int64 // a queue that begins may be that of an interruption
	drainedBy     int64 // any queue may be that of the process's own pause
}

func (b *backlog) forgiveUntil(end int64) { b.forgivenUntil = max(b.forgivenUntil, end) }

func (b *backlog) interrupted(now int64) { b.beginsBy = now + backlogDelay }

// stalled notes that the thread could not run for some time, until now.
func (b *backlog) stalled(now, length int64) {
	b.stalledUntil = max(b.stalledUntil, now+min(max(length/2, leastAfterStall), mostAfterStall))
	b.forgiveUntil(b.stalledUntil)
	if length >= longestLook {
		b.interrupted(now)
		b.drainedBy = max(b.drainedBy, now+min(length, longestDrain))
	}
}

// mayBeBacklog reports whether s, which lasts until now, began around an interruption and has yet to outlast its backlog.
func (g *Gauge) mayBeBacklog(s sample, patience int64) bool {
	return g.looked < g.backlog.drainedBy || g.looked-s.elapsed < g.backlog.beginsBy && s.elapsed < backlogPatience*patience
}

// isBurst reports whether many requests have come at once, as when a peer wakes and passes its own backlog on.
// The goroutine that reads them then seems to compute, and makes them all late. One read may bring hundreds, so a huge queue is enough.
func (s *sample) isBurst() bool {
	return s.queues(hugeQueue) || s.queues(longQueue) && s.cpu < shortRequest*s.reads
}
