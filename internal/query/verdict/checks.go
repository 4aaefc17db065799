package verdict

import (
	"fmt"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/rerun"
)

// A symptom is often raised by a later check, such as an audit or a sweep. A change that only moves the damage past that check is no cure.

// findCheck returns when the check that raised the alarm has run, in the rerun, on the finished story. It objects if it never does.
func (s *silence) findCheck(a alarm) (done int64, missed *objection) {
	if len(a.starts) == 0 {
		return 0, nil
	}
	switch root := a.starts[len(a.starts)-1]; {
	case root.kind == timer:
		return s.findTimer(a, root)
	case root.call != nil && root.call.serves && (s.isAudit(root.call) || s.mayBeAudit(root.call)):
		for _, c := range s.is.calls {
			like := c.method == root.call.method && c.request.process.Name == root.process.Name && s.changed.requests[c.request.id()] == s.recorded.requests[root.id()]
			if like && c.serves && c.request.time >= s.settled && c.answered != never {
				return c.answered, nil
			}
		}
		if s.recorded.beginsStory(root) {
			s.storyGoesFirst = true
		} else if !s.noteRival(root) {
			return 0, neverRan(root)
		}
	}
	return 0, nil
}

func neverRan(audit *step) *objection {
	return &objection{
		why:    fmt.Sprintf("The alarm never ran on the finished story: %s raised it (%v), and the rerun has no such request after the delayed one is over", audit.call.method, audit.id()),
		remedy: "use a shorter delay, delay that request too, or pull a window that has it again; if it is a rival and no audit, apply the change live",

		mayBeRival: true,
	}
}

// beginsStory reports whether a request is the first event that holds the story's text. The story then has no earlier work for it to audit.
func (r *run) beginsStory(request *step) bool {
	at, holds := r.story[request.id()]
	return holds && at == slices.Min(slices.Collect(maps.Values(r.story)))
}

// isAudit reports whether a recorded request from the outside is of another kind than the delayed one, and began after that had ended.
func (s *silence) isAudit(c *call) bool {
	for d := range s.delayed {
		if d.method == c.method && d.request.process.Service == c.request.process.Service {
			return false
		}
	}
	return c.request.time > min(s.settled-s.late, s.settledLive)
}

// mayBeAudit reports whether a recorded request from the outside began after the change's calls had ended, and nothing shows it to be their rival.
// A log does not say whether a request changed anything, so its name proves nothing.
func (s *silence) mayBeAudit(c *call) bool {
	isRival := func(held heldCall) bool {
		return held.until >= c.request.time || held.method == c.method && held.service == c.request.process.Service
	}
	earlier := slices.DeleteFunc(slices.Clone(s.held), func(held heldCall) bool { return held.from > c.request.time })
	return len(earlier) > 0 && !slices.ContainsFunc(earlier, isRival)
}

// A heldCall is one that the change holds up, with its recorded times. For a timer or a plain message it has no method.
type heldCall struct {
	service, method string
	from, until     int64
}

// noteHeld adds an event that was held at a time, and the calls that wait for it, whose answers are late by some µs.
func (s *silence) noteHeld(at int64, waiting []*call, late int64) {
	s.held = append(s.held, heldCall{from: at, until: at})
	for _, c := range waiting {
		s.held = append(s.held, heldCall{c.request.process.Service, c.method, min(at, c.request.time), c.answered - late})
	}
}

// findTimer is findCheck for an alarm that came of a background timer. A log does not say which timer fired. So the check is known by
// what it did, and by its place in a regular series.
func (s *silence) findTimer(a alarm, root *step) (done int64, missed *objection) {
	carried := len(a.starts) > 1 // it only passed the story on, and does that only if there is something to pass
	first := func(t *step) string {
		if len(t.effects) == 0 || t.effects[0] == nil {
			return fmt.Sprint(len(t.effects) > 0)
		}
		return t.effects[0].method
	}
	asks := len(root.effects) > 0 && a.Record.Time > root.time && s.was.at(root.process, a.Record.Seq).cause != root
	like := func(t *step) bool { return carried || t.timers >= root.timers && (!asks || first(t) == first(root)) }
	took := a.Record.Time - root.time
	regular := carried || isRegular(s.was.background(root.process.Name, like), root)
	over := s.settled
	if !carried {
		over = s.storyOverBy(root)
	}
	for _, t := range s.is.background(root.process.Name, like) {
		same := max(t.time-root.time, root.time-t.time) <= rerun.ModelError.Microseconds()
		// The delayed message may itself have set the timer.
		shifted := max(t.time-root.time-s.late, root.time+s.late-t.time) <= rerun.ModelError.Microseconds()
		finished := !slices.ContainsFunc(t.effects, func(c *call) bool { return c != nil && c.answered == never })
		if t.time >= over && (same || shifted || regular && t.time > root.time) && finished && t.time+took < s.end && s.firesAgain(root, over) {
			return t.time + took + rerun.ModelError.Microseconds(), nil
		}
	}
	return 0, &objection{
		why:    fmt.Sprintf("The alarm never ran on the finished story: a timer in %s raised it (%v), and is not known to fire again after the delayed message is dealt with", root.process.Name, root.id()),
		remedy: longerWindow,
	}
}

// isRegular reports whether one of some timers is as far from its neighbours as they usually are from each other.
func isRegular(timers []*step, one *step) bool {
	var gaps, beside []int64
	for i := 1; i < len(timers); i++ {
		gap := timers[i].time - timers[i-1].time
		if gaps = append(gaps, gap); timers[i-1].time <= one.time && one.time-timers[i].time < gap/2 {
			beside = append(beside, gap)
		}
	}
	slices.Sort(gaps)
	return len(beside) > 0 && !slices.ContainsFunc(beside, func(gap int64) bool {
		usual := gaps[len(gaps)/2]
		return max(gap-usual, usual-gap) > usual/10+rerun.ModelError.Microseconds()
	})
}

// storyOverBy returns when the story's work that preceded a recorded check is over in the rerun.
func (s *silence) storyOverBy(check *step) int64 {
	var was, is int64
	for _, at := range s.recorded.story {
		if at < check.time {
			was = max(was, at)
		}
	}
	for _, at := range s.changed.story {
		is = max(is, at)
	}
	return max(s.settled, min(was+s.late, is))
}
