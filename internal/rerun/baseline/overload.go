package baseline

import (
	"fmt"
	"time"

	"reprise.dev/reprise/internal/window"
)

// An Overload is some seconds in a row, for most of each of which a process was stalled.
//
// A rerun holds it to the same tempo, so it falls about as far behind. But behind it is a queue, in
// which the model's small errors add up. Which requests time out, and who wins a race, is then chance.
type Overload struct {
	Process string        `json:"process"` // the one that had the longest
	From    time.Time     `json:"from"`
	For     time.Duration `json:"for_ns"`
	Others  int           `json:"others"` // how many more processes had one
}

func (o *Overload) String() string {
	s := fmt.Sprintf("%s stood still, with work waiting, for most of the %v from %s", o.Process, o.For, o.From.Format("15:04:05.000"))
	if o.Others > 0 {
		s += fmt.Sprintf(", and %d more did for a second or longer", o.Others)
	}
	return s
}

// These are in µs; journal/rerun-overload.md has the recordings that they come from.
const (
	second  = 1_000_000
	starved = second * 3 / 4 // how much of each second
	// longestWait is the longest stall that may be a wait for a core. The rest are pauses, which a rerun copies well.
	longestWait = 2 * second
)

// LongestOverload returns that of studied lives which touches the stretch between two times, or nil.
func LongestOverload(lives []*Life, from, until int64) *Overload {
	var longest Overload
	overloaded := 0
	for _, l := range lives {
		began, lasted := l.Tempo.overload(from, until)
		if lasted > 0 {
			overloaded++
		}
		if lasted > longest.For.Microseconds() {
			longest = Overload{Process: l.Process.Name, From: window.Time(began), For: time.Duration(lasted) * time.Microsecond}
		}
	}
	if overloaded == 0 {
		return nil
	}
	longest.Others = overloaded - 1
	return &longest
}

// overload is LongestOverload for one process. Its margins count, so that a short rerun in the midst of a long one is no way round.
func (t *Tempo) overload(from, until int64) (began, lasted int64) {
	var stalled []int64 // in each second
	for _, s := range t.stalls {
		for at := max(s.From, t.from); at < s.To && s.To-s.From <= longestWait; {
			i := int((at - t.from) / second)
			end := min(s.To, t.from+int64(i+1)*second)
			stalled = reaching(stalled, i)
			stalled[i], at = stalled[i]+end-at, end
		}
	}
	start, end := t.from, t.from
	for _, long := range stalled {
		if end += second; long < starved {
			start = end
		} else if end-start > lasted && end > from && start < until {
			began, lasted = start, end-start
		}
	}
	return began, lasted
}

// MostStalled returns the most of any one second for which one of some studied lives stood still.
func MostStalled(lives []*Life) time.Duration {
	var most int64
	for _, l := range lives {
		for _, s := range l.Tempo.stalls {
			most = max(most, l.Tempo.Stalled(s.From, s.From+second))
		}
	}
	return time.Duration(most) * time.Microsecond
}
