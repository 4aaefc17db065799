package inspect

import (
	"slices"
	"time"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/window"
)

// callAllowance is how much later than its effect a cause may be stamped, in µs, if all processes read one clock.
// The window orders them by that clock, but a system call reads it only after it has had its effect.
const callAllowance = 250_000

// readClocks returns, for each process, a number that is equal in those which read one monotonic window.Clock, or 0.
func (in *Inspector) readClocks() []uint64 {
	numbers, known := make([]uint64, len(in.Processes)), map[window.Clock]uint64{}
	for i, c := range in.processClocks() {
		if c.Kernel != 0 && known[c] == 0 {
			known[c] = uint64(len(known) + 1)
		}
		numbers[i] = known[c]
	}
	return numbers
}

func (in *Inspector) shareAClock(a, b *Event) bool {
	of := func(e *Event) uint64 { return in.clocks()[slices.Index(in.Processes, e.Segment.Process)] }
	return of(a) != 0 && of(a) == of(b)
}

// orderedByOneClock reports whether the stored order is that of a clock which all the processes read.
func (in *Inspector) orderedByOneClock() bool {
	clocks := in.processClocks()
	return !in.InPart() && !slices.ContainsFunc(clocks, func(c window.Clock) bool { return c != clocks[0] })
}

// uncertaintyIn returns how much later than its effect a cause may be stamped between two times, in µs, if it passes
// outside the record. Between clocks that is what the watermarks prove, and clockbounds.Never if there are none.
func (in *Inspector) uncertaintyIn(from, through int64) int64 {
	if in.orderedByOneClock() {
		return callAllowance
	}
	return min(in.Clocks.Watermarks.Width(max(from, in.firstStamp()), min(through, in.To))+minHeld, clockbounds.Never)
}

// Lag returns how much later than an event its cause may be stamped, in µs, if what links them is not recorded.
// It also reports whether the two read one monotonic clock.
func (in *Inspector) Lag(cause, effect *Event) (most int64, oneClock bool) {
	return in.uncertaintyIn(effect.Record.Time, cause.Record.Time), in.shareAClock(cause, effect)
}

func (in *Inspector) firstStamp() int64 {
	first := in.From
	for _, p := range in.Processes {
		first = min(first, p.Segments[0].From)
	}
	return first
}

// An Interval bounds the stamps of the events that may have happened at the same time as one event. Any that is
// stamped before Earliest happened before it, and any that is stamped after Latest happened after it. Either is nil
// if nothing is proved on that side.
type Interval struct {
	Earliest *time.Time `json:"earliest"`
	Latest   *time.Time `json:"latest"`
}

func (in *Inspector) intervalOf(e *Event) (i Interval) {
	t := e.Record.Time
	earliest, latest := t-callAllowance, t+callAllowance
	if !in.orderedByOneClock() {
		earliest, latest = in.Clocks.Watermarks.Earliest(t), in.Clocks.Watermarks.Latest(t)
	}
	if earliest != clockbounds.Always {
		i.Earliest = new(window.Time(earliest))
	}
	if latest != clockbounds.Never {
		i.Latest = new(window.Time(latest))
	}
	return i
}
