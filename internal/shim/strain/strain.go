// Package strain judges whether a process has outgrown its one thread, and when it would fit again.
//
// A wrong "yes" costs every window that the hole touches, so it takes three signs at once, for as
// long as the operator says: in every period goroutines queue for the thread and traffic is coming
// in, and over all those periods the thread really has a core. A process that is starved, that is
// starting, or that computes in the background shows at most two. But traffic may not queue without
// limit, so a long queue that lasts ten times as long and never empties is enough, however little CPU
// the thread gets.
//
// A quarter of the time is enough if the queue grows in every period, and has come to a whole period's
// input. The queue of a burst shrinks, and that of a fixed set of callers stays as it is. Requests that wait
// for one worker are blocked, and not in the thread's queue, so a rise in the number of goroutines counts too,
// beyond what new connections account for.
//
// Handlers that compute hold each other up long before they fill a core. So it is also enough that, in
// most periods and for the whole time, one reply in a hundred has waited over 2 ms behind the process's own
// computing. But handlers of a few ms overlap that often under any load, so the process must also have
// used a good part of a core, or have had work for two thirds of ten times as long. Long handlers have few
// replies, so it is enough as well that one in a hundred is late over ten times as long, on a good part of a
// core. All times are in µs.
package strain

const (
	period = 250_000

	// Queues are in half goroutines, on average over a period, and include the one that is running.
	// One background goroutine and light traffic come to two at most.
	shortQueue   = 5
	longQueue    = 16
	longestQueue = 64  // so that a moment's burst cannot make the average
	leastReads   = 4   // in a period
	fullCore     = 85  // percent
	busyCore     = 40  // percent; late replies count from here up
	lightCore    = 30  // and a process that left for those returns below this
	leastGrowth  = 16  // of a queue, from one period to the next
	leastRare    = 8   // periods with late replies, in the stretch for rare ones
	lateShare    = 100 // a period counts if there is a late reply for every so many reads

	// A connection may have so many goroutines that are not requests.
	perConnection = 8
	// A process must fit for so many times as long as it took to outgrow, lest it go to and fro.
	caution = 3
	// A process without a full core must queue for so many times as long.
	starvedPatience = 10
	// A process whose queue keeps growing must do so for this fraction as long.
	growingHaste = 4
)

// A Gauge follows one process. The zero value is ready, for a process on one thread.
type Gauge struct {
	// Spread is the verdict: the process should have all cores.
	Spread bool

	began, looked int64 // the period, and the latest look
	queued        int64 // half goroutines, times µs
	reads, bytes  int64
	cpu           int64 // its reading as the period began, or 0 if none was taken

	held     int64 // for how long every period has spoken against the verdict
	heldRead int64 // the bytes of those periods
	heldCPU  int64 // and their CPU time
	backedUp int64 // for how long every period has had a long queue
	tooMuch  int64 // the bytes a second at which it outgrew

	backlog     int64 // like queued, but with no limit
	lastBacklog int64 // its average in the last period
	growing     int64 // for how long that has risen in every period, on a full core
	idle        bool  // since the last look
	alive       int64 // goroutines, at the last look
	wereAlive   int64 // as the periods of held began, and those that new connections account for

	late    int64 // replies, in the period
	delays  delays
	rare    rareDelays
	lateCPU int64 // if not 0, late replies made it outgrow, while it used so many percent of a core
}

// delays sum up a stretch in which most periods had late replies.
type delays struct {
	score      int64 // the time of those periods, less half that of the others
	began, cpu int64 // the end of the first, and the CPU time then
	bytes      int64 // read since
	idle       int64 // the time without work since
}

// rareDelays sum up the stretch since a period that had late replies.
type rareDelays struct {
	periods            int64 // that had; 0 if there is no such stretch
	began, cpu         int64 // the end of the first, and the CPU time then
	late, reads, bytes int64 // since
}

// Alive notes how many goroutines there are.
func (g *Gauge) Alive(goroutines int64) { g.alive = goroutines }

// Connected notes a new connection. Its own goroutines stay however well the process keeps up.
func (g *Gauge) Connected() { g.wereAlive += perConnection }

// Late notes replies that have waited for over 2 ms behind goroutines that compute.
func (g *Gauge) Late(replies int64) { g.late += replies }

func (g *Gauge) manyLate() bool { return g.late > 0 && g.late*lateShare >= g.reads }

func (g *Gauge) queues(elapsed int64) bool {
	return g.queued >= shortQueue*elapsed && g.reads >= leastReads
}

// weighDelays ends a period. It needs the CPU time only if that had many late replies.
func (g *Gauge) weighDelays(elapsed, cpu int64) {
	r := &g.rare
	r.late, r.reads, r.bytes = r.late+g.late, r.reads+g.reads, r.bytes+g.bytes
	switch {
	case g.Spread || !g.manyLate():
	case r.periods == 0:
		*r = rareDelays{periods: 1, began: g.looked, cpu: cpu}
	default:
		r.periods++
	}

	d := &g.delays
	d.bytes += g.bytes
	switch {
	case g.Spread || !g.manyLate():
		d.score = max(d.score-elapsed/2, 0)
	case d.score == 0:
		*d = delays{score: period, began: g.looked, cpu: cpu}
	default:
		d.score += period
	}
}

// Read notes input from a socket.
func (g *Gauge) Read(bytes int64) { g.reads, g.bytes = g.reads+1, g.bytes+bytes }

// Idle notes that the thread has nothing to do. On a crowded host input piles up while the thread waits
// for a core, but a process that then works it all off is keeping up.
func (g *Gauge) Idle() { g.backedUp, g.growing, g.idle = 0, 0, true }

// Look notes how many goroutines have been waiting since the last look. If it reports true, the
// caller must read the CPU time and call Judge. That is never while the process is at ease.
func (g *Gauge) Look(now, waiting int64) (judge bool) {
	g.queued += min(2*waiting, longestQueue) * min(now-g.looked, period)
	g.backlog += 2 * waiting * min(now-g.looked, period)
	if g.idle {
		g.delays.idle += now - g.looked
	}
	g.looked, g.idle = now, false
	elapsed := now - g.began
	if elapsed < period {
		return false
	}
	if g.Spread || g.queues(elapsed) || g.manyLate() {
		return true
	}
	g.weighDelays(elapsed, 0)
	*g = Gauge{began: now, looked: now, delays: g.delays, rare: g.rare}
	return false
}

// Judge ends the period of the last Look. cpu is the CPU time of the one thread, or if the
// verdict is Spread, of them all.
func (g *Gauge) Judge(cpu, patience int64) {
	elapsed, used := g.looked-g.began, cpu-g.cpu
	// On any shared machine a neighbour takes the core for a moment, and that must not begin it all again.
	against := g.queues(elapsed) && fillsACore(g.heldCPU+used, g.held+elapsed)
	if g.Spread {
		against, patience = g.eased(used, elapsed), caution*patience
	}
	g.weighDelays(elapsed, cpu)
	if against && g.cpu != 0 {
		g.held, g.heldRead, g.heldCPU = g.held+elapsed, g.heldRead+g.bytes, g.heldCPU+used
	} else {
		g.held, g.heldRead, g.heldCPU, g.wereAlive = 0, 0, 0, g.alive
	}
	if g.backedUp += elapsed; g.Spread || !g.queues(elapsed) || g.queued < longQueue*elapsed {
		g.backedUp = 0
	}
	backlog := max(g.backlog/elapsed, 2*(g.alive-g.wereAlive))
	if g.growing += elapsed; g.Spread || g.held == 0 || backlog < g.lastBacklog+leastGrowth {
		g.growing = 0
	}
	swamped := g.growing >= max(patience/growingHaste, 3*period) && backlog >= 2*g.reads
	input := g.bytes * 1e6 / elapsed
	g.began, g.cpu, g.queued, g.reads, g.bytes, g.late = g.looked, cpu, 0, 0, 0, 0
	g.backlog, g.lastBacklog = 0, backlog
	switch d := g.delays; {
	case g.held > patience || swamped:
		*g = Gauge{Spread: !g.Spread, began: g.looked, looked: g.looked, tooMuch: g.heldRead * 1000 / (g.held / 1000)}
	case g.backedUp > starvedPatience*patience:
		*g = Gauge{Spread: true, began: g.looked, looked: g.looked, tooMuch: input}
	case g.rare.periods > 0 && g.looked-g.rare.began > starvedPatience*max(patience, period):
		g.judgeRareDelays(cpu)
	case d.score > patience+period && g.looked > d.began:
		lasted := g.looked - d.began
		share := (cpu - d.cpu) * 100 / lasted
		if share < busyCore && 3*d.idle > lasted {
			g.delays = delays{} // or a long light load would hide a heavy one that follows it
			return
		} else if share < busyCore && lasted <= starvedPatience*patience {
			return
		}
		*g = Gauge{Spread: true, began: g.looked, looked: g.looked, tooMuch: d.bytes * 1000 / (lasted / 1000), lateCPU: max(share, 1)}
	}
}

// judgeRareDelays ends their stretch.
func (g *Gauge) judgeRareDelays(cpu int64) {
	r := g.rare
	g.rare = rareDelays{}
	lasted := g.looked - r.began
	share := (cpu - r.cpu) * 100 / lasted
	if r.periods >= leastRare && r.late*lateShare >= r.reads && share >= busyCore {
		*g = Gauge{Spread: true, began: g.looked, looked: g.looked, tooMuch: r.bytes * 1000 / (lasted / 1000), lateCPU: share}
	}
}

// eased reports whether a period speaks for a return to one thread. Background work may keep a core
// busy for ever, so a fall in traffic counts too.
func (g *Gauge) eased(used, elapsed int64) bool {
	if g.lateCPU == 0 {
		return !fillsACore(used, elapsed) || 2*g.bytes*1e6/elapsed < g.tooMuch
	}
	// The same load would make replies late again, though it does not fill a core. It may be a
	// few requests in each period, so it is judged over the whole stretch.
	lasted := g.held + elapsed
	return (g.heldCPU+used)*100/lasted < max(g.lateCPU/2, lightCore) || 2*(g.heldRead+g.bytes)*1000/(lasted/1000) < g.tooMuch
}

func fillsACore(cpu, elapsed int64) bool { return cpu*100 >= fullCore*elapsed }

// Drill stands in for Look and Judge, and turns the verdict over at regular times.
func (g *Gauge) Drill(now, every int64) {
	if g.began == 0 {
		g.began = now
	}
	if now-g.began >= every {
		g.Spread, g.began = !g.Spread, now
	}
}
