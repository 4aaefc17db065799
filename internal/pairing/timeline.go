package pairing

import (
	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/shim/abi"
)

// A Clock is what exchanges showed of a process's monotonic clock. It is zero if that was not measured.
type Clock struct {
	// Machine is equal for the processes that are proved to read one clock.
	Machine uint64
	// Scale is nil if no other clock was measured against it.
	Scale *clockbounds.Scale
}

// A timeline is the clock by which a process's crossings are ordered.
type timeline struct {
	Clock
	kernel uint64 // as its first checkpoint gives it, or 0
	near   int    // for Scale.TimeNear
}

// measuredTimeline numbers the timeline of all the clocks that have a Scale.
const measuredTimeline = 1

// number is equal for the processes whose readings can be compared, or 0. Clocks that were not measured are
// taken to be one if their kernels seem to be. That is wrong for clones, and so it proves nothing.
func (t *timeline) number() uint64 {
	if t.Scale != nil {
		return measuredTimeline
	}
	return t.kernel
}

// place returns where on the timeline an event's reading is.
func (t *timeline) place(r *abi.Record) int64 {
	if t.Scale != nil {
		return t.Scale.TimeNear(r.Mono, &t.near)
	}
	return r.Mono
}

// identifyClock takes the first event after the Start, which begins a segment.
func (p *process) identifyClock(r *abi.Record) {
	if !r.BeginsSegment() {
		return
	}
	p.setClock(r.Stream)
	for by := range paths {
		p.crossings[by] = crossings{timeline: p.timeline, pausesGain: r.Offset != abi.StampsFollowReadings}
	}
}

func (p *process) setClock(kernel uint64) {
	if p.timeline.kernel = kernel; p.Clock != nil && kernel != 0 {
		p.timeline.Clock = p.Clock(kernel)
	}
	p.clock = p.timeline.number()
}

func (p *process) sharesKernel(q *process) bool {
	a, b := &p.timeline, &q.timeline
	return a.kernel != 0 && a.kernel == b.kernel && (a.Machine == b.Machine || a.Scale == nil || b.Scale == nil)
}

// kindOfEqualBytes says how sure an edge is that rests on bytes which only p and q have. One kernel's clock can
// refute it. The order of two machines' clocks is only an estimate, and cannot.
func (p *process) kindOfEqualBytes(q *process) edgeKind {
	if p.sharesKernel(q) {
		return probable
	}
	return alike
}

// An instant is an event's time by each of its process's clocks.
type instant struct{ stamp, mono, wall int64 }

func instantOf(r *abi.Record) instant { return instant{r.Time, r.Mono, r.Mono + r.Wall} }

// longBefore is how much earlier than a write a read must seem, in µs, for the two to be taken for strangers.
const longBefore = 250_000

// wasLongBefore reports whether an event of p was over longBefore before one of q: by their monotonic clocks
// if those can be compared, and otherwise by both their stamps and their wall clocks.
func (p *process) wasLongBefore(a instant, q *process, b instant) bool {
	if gap, measured := p.timeUntil(a, q, b); measured {
		return gap > longBefore
	}
	return b.stamp-a.stamp > longBefore && b.wall-a.wall > longBefore
}

// wasMeasuredBefore reports whether an instant of p's precedes one of q's by one clock, or by two that were measured.
func (p *process) wasMeasuredBefore(a instant, q *process, b instant) bool {
	gap, measured := p.timeUntil(a, q, b)
	return measured && gap >= 0
}

func (p *process) timeUntil(a instant, q *process, b instant) (micros int64, measured bool) {
	switch first, second := p.timeline.Scale, q.timeline.Scale; {
	case p.sharesKernel(q):
		return b.mono - a.mono, true
	case first != nil && second != nil:
		return second.Time(b.mono) - first.Time(a.mono), true
	}
	return 0, false
}
