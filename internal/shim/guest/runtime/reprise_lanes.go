//go:build reprise

package runtime

import "internal/runtime/atomic"

// With one thread, whatever runs holds up traffic. So there are two lanes. The front one is Go's
// own run queues. The back one holds the collector's marker, and the goroutines that keep taking
// the thread without ever blocking; they run when the front lane is empty.
//
// Under a backlog it never is, and memory would grow with all that waits for the back lane: frames that are queued for a
// connection's writer, and garbage that counts as live because a cycle is still marking. So those two then get about the
// share that stock Go gives them. See journal/starved-memory.md.

const (
	// repriseGreedy is how many turns in a row send a goroutine to the back lane. A request seldom
	// takes so many, even if a slice happens to end as it begins.
	repriseGreedy = 4
	// repriseBackShare gives the back lane one slice in so many, however busy the front one is.
	repriseBackShare = 8
	// repriseEarlyTurns is how many of the marker's turns in each cycle come after every other slice. That is all that a small
	// heap needs, and for as long as marking lasts, each allocation and each write of a pointer costs more.
	repriseEarlyTurns = 4
	// repriseOld is how many turns in a row show that a goroutine is background work, and not traffic.
	repriseOld = 100

	// repriseBacklog is how many goroutines must wait for it to be a backlog.
	repriseBacklog = 32
	// repriseLongTurn is the most slices in a writer's turn under a backlog. They come to about stock Go's 10 ms.
	repriseLongTurn = 32
	// repriseBacklogShare then gives the marker one slice in so many.
	repriseBacklogShare = 3
)

var repriseBack struct {
	queue    gQueue
	old      int32 // how many of those are old
	starved  int   // slices that have ended since it last had the thread
	unmarked int   // and since the marker did
	early    int   // how many early turns it has left
	marked   bool  // the marker had the last turn

	writers atomic.Int32 // preempted, in either lane; they may resume on all cores
}

// repriseSetBack is called for a goroutine that has yielded or been preempted. It reports whether it
// has put it in the back lane.
func repriseSetBack(gp *g) bool {
	if !repriseAlone {
		return false
	}
	gauge := &gp.repriseGauge
	if gauge.longTurn = 0; gauge.drainsBacklog() {
		return false
	}
	if gauge.turns = min(gauge.turns+1, repriseOld); !gauge.greedy() {
		return false
	}
	if gauge.turns == repriseOld {
		repriseBack.old++
	}
	repriseBack.queue.pushBack(gp)
	return true
}

// repriseServes notes that the running goroutine has woken another, or written to a socket. It may be
// a worker of a pool whose queue is never empty, so it stops counting as background work.
//
//go:nosplit
func repriseServes() {
	if gauge := &getg().repriseGauge; repriseAlone {
		gauge.turns, gauge.computed = min(gauge.turns, repriseGreedy), 0
	}
}

// wrote is told of a write to a socket. Until it reads one, or computes for two long turns, the goroutine counts as a writer.
//
//go:nosplit
func (g *repriseGauge) wrote() { g.writing = 2 * repriseLongTurn }

// drainsBacklog leaves out other writers, or else workers that compute and report would be each other's backlog.
func (g *repriseGauge) drainsBacklog() bool {
	return g.writing > 0 && repriseWaiting(getg().m.p.ptr()) >= repriseBacklog+uintptr(repriseBack.writers.Load())
}

// keepsThread is told that a slice has ended, and reports whether the goroutine may go on for another.
func (g *repriseGauge) keepsThread() bool {
	g.writing = max(g.writing, 1) - 1
	if g.longTurn >= repriseLongTurn || !g.drainsBacklog() {
		return false
	}
	g.longTurn++
	return true
}

// repriseOverdue is the back lane's next goroutine, if its share is due.
func repriseOverdue(pp *p) *g {
	// Go's limiter stops all assists and counts on the marker, which must then have every other slice.
	if repriseAlone && repriseBack.unmarked > 1 && (repriseBack.early > 0 || gcCPULimiter.limiting()) {
		if gp := repriseMarker(pp); gp != nil {
			repriseBack.early--
			return gp
		}
	}
	if repriseAlone && repriseBack.unmarked >= repriseBacklogShare && repriseWaiting(pp) >= repriseBacklog {
		if gp := repriseMarker(pp); gp != nil {
			return gp
		}
	}
	if !repriseAlone || repriseBack.starved < repriseBackShare {
		return nil
	}
	return repriseFromBack(pp)
}

// repriseFromBack is the back lane's next goroutine, if any. The marker takes every other turn.
func repriseFromBack(pp *p) *g {
	b := &repriseBack
	b.starved = 0
	if b.marked = !b.marked || b.queue.empty(); b.marked {
		if gp := repriseMarker(pp); gp != nil {
			return gp
		}
	}
	gp := b.queue.pop()
	if gp != nil && gp.repriseGauge.turns == repriseOld {
		b.old--
	}
	return gp
}

// repriseWaiting counts the goroutines that wait for the thread, but for background work.
func repriseWaiting(pp *p) uintptr {
	return uintptr(pp.runqtail-pp.runqhead) + uintptr(sched.runq.size+repriseBack.queue.size-repriseBack.old)
}

// repriseEndSlice sends to the end of the line the goroutine that would have run next. Two that
// keep waking each other would otherwise never let a third in.
func repriseEndSlice(pp *p) {
	repriseBack.starved++
	if repriseBack.unmarked++; gcphase == _GCoff {
		repriseBack.unmarked, repriseBack.early = 0, repriseEarlyTurns
	}
	if gp := pp.runnext.ptr(); gp != nil {
		pp.runnext = 0
		runqput(pp, gp, false)
	}
}
