package verdict

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/query/work"
)

// Work may be under way with no call open: a retry that sleeps, a job in a channel, a timer that is set. A sweep may have yet to run.
// Invariant: a symptom is gone only if the story leaves no more such work as the rerun ends than it does as the recording ends,
// and if the background timer that raised it has fired again.

// pendingWork is some of a request's, as a window ends.
type pendingWork struct {
	request *step
	trace.Work
}

// notePending takes a step of a process, in case it begins work that has not ended.
func (l *logReader) notePending(s *step) {
	if l.tracer == nil {
		return
	}
	for _, w := range l.tracer.Unfinished(l.process.Segment(s.seq), s.seq) {
		l.pending = append(l.pending, pendingWork{s, w})
	}
}

// livePending returns the pending work of the processes that have not exited. It leaves out a context's deadline, since whatever waits for that is pending itself.
func (t *timeline) livePending() []pendingWork {
	return slices.DeleteFunc(slices.Clone(t.pending), func(w pendingWork) bool {
		_, ended := t.ended[w.request.process.ID]
		return ended || w.State == work.Armed && strings.HasPrefix(w.Function, "context.")
	})
}

// stillPending objects to work of the story that is under way as the rerun ends, and is not as the recording ends.
func (s *silence) stillPending() *objection {
	type likeness struct {
		service string
		trace.Work
		inStory bool
	}
	likenessOf := func(r *run, w pendingWork) likeness {
		like := likeness{w.request.process.Service, w.Work, r.story[w.request.id()] != 0}
		if s.change.Restarts(w.request.process) { // another build may have other names
			like.Function = ""
		}
		return like
	}
	hasEnd := s.storyEnd() != 0
	excuses := map[likeness]int{}
	for _, w := range s.was.livePending() {
		if like := likenessOf(s.recorded, w); w.request.time <= s.horizon || like.inStory && hasEnd {
			excuses[like]++
		}
	}
	for _, w := range s.is.livePending() {
		like := likenessOf(s.changed, w)
		isEarly := w.request.time <= s.horizon
		if matters := like.inStory && (isEarly || hasEnd) || s.About == "" && isEarly || s.followsDelay(w.request); !matters {
			continue
		}
		if excuses[like]--; excuses[like] < 0 {
			return &objection{
				why:    fmt.Sprintf("The story has not finished, so the symptom may only be hidden: as the rerun ends, in %s %s", like.service, w.Describe(w.request.id())),
				remedy: s.longerRun(),
			}
		}
	}
	return nil
}

// mayBeParked objects to a call of the story that has failed only in the rerun, and that its caller has not made again. It may have reported the failure, and kept it too.
// No note shows a retry that waits in a slice or a map. But only a loop of the service's own can take it from there.
func (s *silence) mayBeParked() *objection {
	type attempt struct{ service, method string }
	// failures returns the calls whose last attempt has failed.
	failures := func(r *run) map[attempt]*call {
		all := map[attempt]*call{}
		for _, c := range r.timeline.calls {
			if c.serves || r.story[c.request.id()] == 0 {
				continue
			}
			key := attempt{c.request.process.Service, c.method}
			if last := all[key]; last == nil || last.request.time < c.request.time {
				all[key] = c
			}
		}
		maps.DeleteFunc(all, func(_ attempt, c *call) bool { return !r.hasFailed(c) })
		return all
	}
	recorded, failed := failures(s.recorded), failures(s.changed)
	for _, c := range s.is.calls {
		key := attempt{c.request.process.Service, c.method}
		if failed[key] != c || recorded[key] != nil {
			continue
		}
		name := c.request.process.Name
		isOwn := func(loop trace.Sleeper) bool { return !trace.IsLibrarys(loop.Function) }
		if slices.ContainsFunc(slices.Concat(s.was.sleepers(name, 0, never), s.is.sleepers(name, 0, never)), isOwn) {
			return &objection{
				why: fmt.Sprintf("The story may not have finished: %s does not repeat its %s, which has failed (%v), and has a timer that may yet try it again",
					name, c.method, c.request.id()),
				remedy: s.longerRun() + "; if it never tries again, apply the change live",
			}
		}
	}
	return nil
}

// hasFailed reports whether a call has no reply, or one of the class 5xx.
func (r *run) hasFailed(c *call) bool {
	return c.reply == nil || r.statuses[c.reply.id()] == "5" || c.reply.kind == inspect.Fault
}

// followsDelay reports whether a request of the rerun is a delayed one, or came of one.
func (s *silence) followsDelay(request *step) bool {
	starts, err := s.is.trace(request)
	return err != nil || slices.ContainsFunc(starts, func(start *step) bool { return s.delayed[start.call] })
}

var closureSuffix = regexp.MustCompile(`(\.(func|gowrap)?\d+|-range\d+)+$`)

// Timers counts some background timers of one process, by the function that waits for them. A closure counts as the function that
// it is in, since another build may number it otherwise.
type Timers map[string]int

// CountTimers counts the distinct timers among some firings.
func CountTimers(firings []trace.Sleeper) Timers {
	counts, seen := Timers{}, map[trace.Sleeper]bool{}
	for _, f := range firings {
		if !seen[f] {
			seen[f] = true
			counts[TimerName(f)]++
		}
	}
	return counts
}

// TimerName is the key of a timer in Timers.
func TimerName(f trace.Sleeper) string { return closureSuffix.ReplaceAllString(f.Function, "") }

// Covers reports whether another build's timers have one of an old build's: as many of that name, or if it has none, as many under new names.
func (t Timers) Covers(old Timers, name string) bool {
	renamed := 0
	for other, n := range t {
		renamed += max(n-old[other], 0)
	}
	return t[name]+renamed >= max(old[name], 1)
}

// sleepers returns who waited for each of a process's background timers between two times.
func (t *timeline) sleepers(process string, from, to int64) (all []trace.Sleeper) {
	for _, s := range t.between(from, to) {
		if s.process.Name == process && s.kind == timer && s.call == nil && s.sleeper != (trace.Sleeper{}) {
			all = append(all, s.sleeper)
		}
	}
	return all
}

// firesAgain reports whether a recorded background timer is among those that the rerun fires from a time on, if that can be told.
func (s *silence) firesAgain(root *step, from int64) bool {
	is := s.is.sleepers(root.process.Name, from, s.end)
	if root.sleeper == (trace.Sleeper{}) || s.changed.tracer == nil {
		return true
	}
	if !s.change.Restarts(root.process) {
		// A loop that sleeps, and that began before the checkpoint, is known only by its goroutine.
		return slices.ContainsFunc(is, func(other trace.Sleeper) bool {
			return other.Function == root.sleeper.Function && (other.Function != "" || other.ID == root.sleeper.ID)
		})
	}
	was := s.was.sleepers(root.process.Name, root.time, s.end)
	return CountTimers(is).Covers(CountTimers(was), TimerName(root.sleeper))
}
