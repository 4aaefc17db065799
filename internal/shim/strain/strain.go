// Package strain judges whether a process has outgrown its one thread, and when it would fit again.
//
// A wrong "yes" costs every window that the hole touches, so it takes three signs at once, for as
// long as the operator says: in every period goroutines queue for the thread and traffic is coming
// in, and over all those periods the thread really has a core. A process that is starved, that is
// starting, or that computes in the background shows at most two. But traffic may not queue without
// limit, so a long queue that lasts ten times as long and never empties is enough, however little CPU
// the thread gets. All times are in µs.
package strain

const (
	period = 250_000

	// Queues are in half goroutines, on average over a period, and include the one that is running.
	// One background goroutine and light traffic come to two at most.
	shortQueue   = 5
	longQueue    = 16
	longestQueue = 64 // so that a moment's burst cannot make the average
	leastReads   = 4  // in a period
	fullCore     = 85 // percent

	// A process must fit for so many times as long as it took to outgrow, lest it go to and fro.
	caution = 3
	// A process without a full core must queue for so many times as long.
	starvedPatience = 10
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
}

// Read notes input from a socket.
func (g *Gauge) Read(bytes int64) { g.reads, g.bytes = g.reads+1, g.bytes+bytes }

// Idle notes that the thread has nothing to do. On a crowded host input piles up while the thread waits
// for a core, but a process that then works it all off is keeping up.
func (g *Gauge) Idle() { g.backedUp = 0 }

// Look notes how many goroutines have been waiting since the last look. If it reports true, the
// caller must read the CPU time and call Judge. That is never while the process is at ease.
func (g *Gauge) Look(now, waiting int64) (judge bool) {
	g.queued += min(2*waiting, longestQueue) * min(now-g.looked, period)
	g.looked = now
	elapsed := now - g.began
	if elapsed < period {
		return false
	}
	if g.Spread || g.queued >= shortQueue*elapsed && g.reads >= leastReads {
		return true
	}
	*g = Gauge{began: now, looked: now}
	return false
}

// Judge ends the period of the last Look. cpu is the CPU time of the one thread, or if the
// verdict is Spread, of them all.
func (g *Gauge) Judge(cpu, patience int64) {
	elapsed, used := g.looked-g.began, cpu-g.cpu
	// On any shared machine a neighbour takes the core for a moment, and that must not begin it all again.
	against := fillsACore(g.heldCPU+used, g.held+elapsed)
	if g.Spread {
		// Background work may keep a core busy for ever, so a fall in traffic counts too.
		against, patience = !fillsACore(used, elapsed) || 2*g.bytes*1e6/elapsed < g.tooMuch, caution*patience
	}
	if against && g.cpu != 0 {
		g.held, g.heldRead, g.heldCPU = g.held+elapsed, g.heldRead+g.bytes, g.heldCPU+used
	} else {
		g.held, g.heldRead, g.heldCPU = 0, 0, 0
	}
	if g.backedUp += elapsed; g.Spread || g.queued < longQueue*elapsed {
		g.backedUp = 0
	}
	input := g.bytes * 1e6 / elapsed
	g.began, g.cpu, g.queued, g.reads, g.bytes = g.looked, cpu, 0, 0, 0
	switch {
	case g.held > patience:
		*g = Gauge{Spread: !g.Spread, began: g.looked, looked: g.looked, tooMuch: g.heldRead * 1000 / (g.held / 1000)}
	case g.backedUp > starvedPatience*patience:
		*g = Gauge{Spread: true, began: g.looked, looked: g.looked, tooMuch: input}
	}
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
