package incident

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// This file says when a timing has things happen.

// usualPeriods is a time, in µs, that most tickers' periods divide.
const usualPeriods = 6_000_000

// A schedule is that of one run, in µs.
type schedule struct {
	due []int64 // by request
	// awaits has, for each request, the earlier ones whose replies it waits for.
	awaits [][]int
	// later is how much later than recorded the story's background timers and pinned messages come.
	later int64
	until int64
}

func (s schedule) equals(other schedule) bool {
	return slices.Equal(s.due, other.due) && slices.EqualFunc(s.awaits, other.awaits, slices.Equal) && s.later == other.later
}

func (inc *Incident) hasTimers() bool {
	return slices.ContainsFunc(inc.Processes, func(p Process) bool { return p.Timer != 0 })
}

func (inc *Incident) schedule(t Timing) schedule {
	s := schedule{due: inc.dueTimes(t), awaits: make([][]int, len(inc.Requests)), until: inc.Until}
	for i := range inc.Requests {
		for j := range i {
			if inc.thinkingTime(j, i) >= 0 && !inc.swaps(t, j, i) {
				s.awaits[i] = append(s.awaits[i], j)
			}
		}
	}
	if t.slower != nil {
		inc.makeUp(t, &s)
	}
	if len(s.due) > 0 && t.isApart {
		s.until = slices.Max(s.due) + apart
	}
	return s
}

// dueTimes returns when each request arrives, if the builds have the recorded pace. Nothing but a reply orders two of the story's,
// so a timing may move the later one.
func (inc *Incident) dueTimes(t Timing) (due []int64) {
	var first, until int64 // of the latest series that overlap
	rivals := int64(-1)
	for _, r := range inc.Requests {
		at := r.Arrived
		if !r.IsExtra {
			if rivals++; r.Arrived >= until {
				first = r.Arrived
			}
			until = max(until, r.Arrived, r.Answered)
			at = first + int64(t.Gaps*float64(r.Arrived-first)) + rivals*t.Step
		}
		if t.isApart {
			at = r.Arrived + max(rivals, 0)*apart
		}
		due = append(due, at)
	}
	return due
}

// thinkingTime returns that from one request's reply to a later one's arrival, as recorded. It is negative if they overlapped.
func (inc *Incident) thinkingTime(earlier, later int) int64 {
	return inc.Requests[later].Arrived - cmp.Or(inc.Requests[earlier].Answered, math.MaxInt64)
}

// swaps reports whether a timing has a request come before a reply that it had followed. That is for two changes, of which the later
// has slowed down too much to meet the other's work otherwise, and names nothing that the reply made up.
func (inc *Incident) swaps(t Timing, earlier, later int) bool {
	a, b := inc.Requests[earlier], inc.Requests[later]
	if !t.isSwapped || a.IsExtra || !mayChange(a.Text) || !mayChange(b.Text) || t.slower[later]-max(t.slower[earlier], 0) <= inc.thinkingTime(earlier, later) {
		return false
	}
	reply, _ := parse(a.Reply)
	return !slices.ContainsFunc(token.FindAllString(string(reply.Body), -1), func(word string) bool {
		return inc.isID(word) && !strings.Contains(a.Text, word) && strings.Contains(b.Text, word)
	})
}

// makeUp has each request come as much earlier as its work is slower than the timers'. So does each that it must wait for.
// All is then put off, so that nothing comes before the story begins, by a time that leaves most tickers as they are.
func (inc *Incident) makeUp(t Timing, s *schedule) {
	early := slices.Clone(t.slower)
	for i := len(early) - 1; i >= 0; i-- {
		for _, j := range s.awaits[i] {
			early[j] = max(early[j], early[i]+max(t.slower[j], 0)-inc.thinkingTime(j, i))
		}
	}
	s.later = slices.Max(early) - t.slowerTimers
	if inc.hasTimers() {
		s.later = (max(s.later, 0) + usualPeriods - 1) / usualPeriods * usualPeriods
	}
	for i := range s.due {
		s.due[i] += s.later + t.slowerTimers - early[i]
	}
	s.until += s.later + t.slowerTimers - min(slices.Min(early), t.slowerTimers, 0)
}
