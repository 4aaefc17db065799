package baseline

import (
	"cmp"
	"fmt"
	"time"

	"reprise.dev/reprise/internal/window"
)

// An Overload is a run of consecutive seconds in each of which a recorded process was mostly stalled.
//
// A rerun reproduces those stalls, so the process builds up about the same queue of requests. But the model's small
// timing errors add up in that queue, so the rerun cannot predict which requests time out or win a race.
type Overload struct {
	Process string        `json:"process"` // the one that had the longest
	From    time.Time     `json:"from"`
	For     time.Duration `json:"for_ns"`
	Others  int           `json:"others"` // how many more processes had one
	// Began has the start of each process's first overload, in µs.
	Began map[string]int64 `json:"-"`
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
	starved = second * 3 / 4 // a second counts towards an overload if the process was stalled for this much of it
	// longestWait is the longest stall that may be a wait for a core. Longer ones are pauses, which a rerun reproduces well.
	longestWait = 2 * second
)

// LongestOverload returns the longest overload that overlaps the time between from and until, or nil.
// The lives' logs must have been read already, so that each has its Tempo.
func LongestOverload(lives []*Life, from, until int64) *Overload {
	var longest Overload
	firsts := map[string]int64{}
	for _, l := range lives {
		first, began, lasted := l.Tempo.overload(from, until)
		if lasted > 0 {
			firsts[l.Process.Name] = cmp.Or(firsts[l.Process.Name], first)
		}
		if lasted > longest.For.Microseconds() {
			longest = Overload{Process: l.Process.Name, From: window.Time(began), For: time.Duration(lasted) * time.Microsecond}
		}
	}
	if len(firsts) == 0 {
		return nil
	}
	longest.Others, longest.Began = len(firsts)-1, firsts
	return &longest
}

// overload is LongestOverload for one process, and also returns when its first overload began.
// An overload's length includes its time outside from and until, so a short rerun does not hide a long overload.
func (t *Tempo) overload(from, until int64) (first, began, lasted int64) {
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
			first, began, lasted = cmp.Or(first, start), start, end-start
		}
	}
	return first, began, lasted
}

// MostStalled returns the most time for which any of the lives was stalled within one second.
func MostStalled(lives []*Life) time.Duration {
	var most int64
	for _, l := range lives {
		for _, s := range l.Tempo.stalls {
			most = max(most, l.Tempo.Stalled(s.From, s.From+second))
		}
	}
	return time.Duration(most) * time.Microsecond
}
