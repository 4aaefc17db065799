package baseline

import (
	"cmp"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/shim/abi"
)

// A Tempo is how fast a process went, and when it did not go at all. That is mostly its host's
// doing, so a rerun holds the process to it, whatever it is then working on.
type Tempo struct {
	usual    effort
	computed effort // the slices of plain Go, whose steps are preemption checks
	from     int64
	beats    []effort // from then on
	stalls   []Stall  // in order
	timeouts []Stall  // from the deadline of each wait that reached it, to the wait's end; in order

	// computations are the long ones from then on, in order; see IsLong.
	computations []computation

	longSteps []longStep // in order
	burst     Burst      // the last

	slow      []slowSlice // in order
	sinceSlow int64       // the time since the last of those, less the stalls
}

// A slowSlice is a time slice that had few preemption checks.
type slowSlice struct {
	Stall
	gap     int64 // the time since the one before, less the stalls
	excused bool  // it is the collector's, or has as many checks as plain Go may make
}

// A computation is the preemption checks that a process made between two waits.
type computation struct {
	Stall
	checks, slices uint64
	before         uint64 // the sum of the earlier ones' most
	isOver         bool
}

// most adds a slice, since the last is not counted.
func (c computation) most() uint64 { return c.checks + c.checks/c.slices }

// An effort is some steps, and the time that they took.
type effort struct{ time, steps int64 }

// A Stall is a time in which a process had work, and made no event.
type Stall struct{ From, To int64 }

// All times here are in µs.
const (
	// A process that has left its log is preempted after as many checks as it made in a slice live, and once its
	// events have taken that long. UsualChecks stands for that number if it was seldom preempted.
	UsualChecks = 2048
	SliceTime   = 300

	beat        = 100_000 // how long one pace holds
	longestStep = 500     // the rest of a longer one is a stall
	sameTime    = 500     // a rerun's wait that is this near to a recorded one is taken for it
)

// SliceChecks is how many preemption checks the process makes in one slice. That differs tenfold between loops and processors.
func (t *Tempo) SliceChecks() uint64 {
	const few = 4 // slices, which say less than UsualChecks does
	return uint64((t.computed.steps + few*UsualChecks) * SliceTime / (t.computed.time + few*SliceTime))
}

// Computing estimates how long the process computes for a number of preemption checks.
func (t *Tempo) Computing(checks uint64) int64 { return int64(checks * SliceTime / t.SliceChecks()) }

// IsLong reports whether a computation of so many checks lasts beyond a rerun's own error.
func (t *Tempo) IsLong(checks uint64) bool {
	const modelError = 2000
	return t.Computing(checks) > modelError
}

// LongChecks is about how many preemption checks the process is recorded to make in the long computations that are under way between two times, at most.
func (t *Tempo) LongChecks(from, to int64) uint64 {
	all := t.computations
	first := sort.Search(len(all), func(i int) bool { return all[i].To >= from })
	last := sort.Search(len(all), func(i int) bool { return all[i].From > to }) - 1
	if last < first {
		return 0
	}
	return all[last].before + all[last].most() - all[first].before
}

// noteComputing takes the event that ends a step which began at a time.
func (t *Tempo) noteComputing(since int64, r *abi.Record) {
	const long = 3 // slices; settle leaves fewer still, once it is known what a check takes
	n := len(t.computations)
	isUnderWay := n > 0 && !t.computations[n-1].isOver
	switch {
	case r.Op == abi.OpWait && isUnderWay && t.computations[n-1].slices < long && t.computations[n-1].checks < long*UsualChecks:
		t.computations = t.computations[:n-1]
	case r.Op == abi.OpWait && isUnderWay:
		t.computations[n-1].isOver = true
	case r.Op == abi.OpPreempt && isUnderWay:
		c := &t.computations[n-1]
		c.To, c.checks, c.slices = r.Time, c.checks+r.Checks, c.slices+1
	case r.Op == abi.OpPreempt && r.Time >= t.from:
		t.computations = append(t.computations, computation{Stall: Stall{since, r.Time}, checks: r.Checks, slices: 1})
	}
}

// Pace is the time from one event to the next, at about a time.
func (t *Tempo) Pace(at int64) int64 {
	const (
		few     = 16 // steps, which say less of a beat than the whole life does
		slowest = 4  // times the usual pace; beyond that is a goroutine that computes beside the others
	)
	usual := max(1, t.usual.time/max(t.usual.steps, 1))
	if i := (at - t.from) / beat; at >= t.from && i < int64(len(t.beats)) {
		steps := t.beats[i].steps + few
		return min(max(1, (t.beats[i].time+few*usual+steps/2)/steps), slowest*usual)
	}
	return usual
}

// NextStall is the first that is not over by a time. It reports false if there is none.
func (t *Tempo) NextStall(at int64) (Stall, bool) {
	i := sort.Search(len(t.stalls), func(i int) bool { return t.stalls[i].To > at })
	if i == len(t.stalls) {
		return Stall{}, false
	}
	return t.stalls[i], true
}

// Stalled is how much of the time between two others the process stood still for.
func (t *Tempo) Stalled(from, to int64) (total int64) {
	for s, ok := t.NextStall(from); ok && s.From < to && from < to; s, ok = t.NextStall(from) {
		total, from = total+min(s.To, to)-max(s.From, from), s.To
	}
	return total
}

// SlowSlice is how long a slice of few preemption checks lasted at about a time. It reports false if there was none then.
func (t *Tempo) SlowSlice(at int64) (int64, bool) {
	const near = 20_000
	if len(t.slow) == 0 {
		return 0, false
	}
	i := sort.Search(len(t.slow), func(i int) bool { return t.slow[i].To > at })
	if i == len(t.slow) || i > 0 && t.slow[i].From-at > near && t.slow[i].gap > near {
		i--
	}
	s := t.slow[i]
	return s.To - s.From, (s.From-near <= at || i > 0 && s.gap <= near) && at <= s.To+near
}

// InAssembly reports whether many slices of few preemption checks followed each other, between two times.
// The collector's do not count: they are no request's work, and are part of the pace and the stalls.
func (t *Tempo) InAssembly(from, to int64) bool {
	const many = 16 // a busy host makes a few of them by itself
	run := 0
	for _, s := range t.slow {
		if s.From < from || s.To > to || s.gap > SliceTime {
			run = 0
		} else if !s.excused {
			run++
		}
		if run == many {
			return true
		}
	}
	return false
}

// step notes how long it took from one event to the next, r, unless the process was waiting.
// Only what is before until is kept in detail.
func (t *Tempo) step(since int64, r *abi.Record, until int64) {
	t.noteComputing(since, r)
	if r.Op == abi.OpWait {
		t.sinceSlow += r.Time - since
	}
	if r.Op == abi.OpWait || r.Kind == abi.Checkpoint || r.Kind == abi.Exit {
		return
	}
	const fewChecks = 64 // a goroutine that makes more than this puts more work between them
	computing := int64(r.Checks * SliceTime / UsualChecks)
	if r.Op == abi.OpPreempt && r.Checks > fewChecks && r.Flags&abi.Collecting == 0 {
		computing = min(r.Time-since, SliceTime)
		t.computed.add(effort{computing, int64(r.Checks)})
	}
	took := effort{time: max(0, r.Time-since-computing)}
	if r.Op != abi.OpPreempt { // a rerun may make more or fewer of those, so their time goes to the other steps
		took.steps = 1
		t.usual.add(effort{min(took.time, longestStep), 1})
	}
	if r.Time < t.from || since > until {
		return
	}
	if r.Op == abi.OpPreempt && r.Checks <= fewChecks && took.time >= SliceTime/2 {
		const fewestInGo = 24 // sorting makes 90 checks in a slice, and 40 on a core that is shared
		excused := r.Flags&abi.Collecting != 0 || SliceTime*int64(r.Checks) >= fewestInGo*took.time
		t.slow, t.sinceSlow = append(t.slow, slowSlice{Stall{since, r.Time}, t.sinceSlow, excused}), 0
	} else {
		t.sinceSlow += min(r.Time-since, longestStep)
	}
	t.noteLongStep(r, took.time)
	if took.time > 2*longestStep {
		t.stalls = append(t.stalls, Stall{r.Time - took.time + longestStep, r.Time})
		took.time = longestStep
	}
	if r.Time <= until {
		i := int((r.Time - t.from) / beat)
		t.beats = reaching(t.beats, i)
		t.beats[i].add(took)
	}
}

// reaching lengthens s, if need be, so that it has an element i.
func reaching[T any](s []T, i int) []T { return append(s, make([]T, max(0, i+1-len(s)))...) }

func (e *effort) add(more effort) { e.time, e.steps = e.time+more.time, e.steps+more.steps }

// longestWaking is how long a process may take to wake without being called stalled. Less is left to the messages' latencies, which hold it already.
const longestWaking = 20_000

// timedOut notes a wait that reached its deadline.
func (t *Tempo) timedOut(wait Stall, deadline int64) {
	const usual = 2000 // any later is a stall
	if t.timeouts = append(t.timeouts, Stall{deadline, wait.To}); wait.To-deadline >= usual {
		t.overdue(wait, deadline)
	}
}

// Timeout is when a wait with a deadline ends, if no input comes. If a recorded wait had about that deadline, it ends when
// that did. A loop that sleeps would otherwise gain the kernel's lateness at every turn, and soon be milliseconds ahead.
func (t *Tempo) Timeout(deadline int64) int64 {
	if len(t.timeouts) == 0 {
		return deadline
	}
	recorded := Nearest(t.timeouts, deadline, func(s Stall) int64 { return s.From })
	if deadline < recorded.From-sameTime {
		return deadline
	}
	return max(deadline, recorded.To)
}

// overdue notes that a wait went on past its deadline. The stall began at some time before that. It is
// taken to begin a little before, so that it also covers a timer that is a little early in a rerun.
func (t *Tempo) overdue(wait Stall, deadline int64) {
	early := max(0, min((deadline-wait.From)/2, wait.To-deadline, longestWaking))
	t.stalls = append(t.stalls, Stall{max(wait.From, deadline-early), wait.To})
}

// noteLateWakeup notes that a wait went on after some input had come.
func (t *Tempo) noteLateWakeup(wait Stall, came int64) {
	if wait.From = max(wait.From, came); wait.To-wait.From > longestWaking {
		t.stalls = append(t.stalls, wait)
	}
}

// settle puts the stalls in order, and keeps for each wait the earliest input's. It sums the long computations.
func (t *Tempo) settle() {
	t.computations = slices.DeleteFunc(t.computations, func(c computation) bool { return !t.IsLong(c.most()) })
	for i := 1; i < len(t.computations); i++ {
		t.computations[i].before = t.computations[i-1].before + t.computations[i-1].most()
	}
	slices.SortFunc(t.stalls, func(a, b Stall) int { return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.From, b.From)) })
	t.stalls = slices.CompactFunc(t.stalls, func(a, b Stall) bool { return a.To == b.To })
}
