package verdict

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun"
)

// unserved objects if a service was restarted, and a part of the story then did not reach it. A build that refuses or loses a request has not cured it.
func (s *silence) unserved() *objection {
	if len(s.change.Builds) == 0 {
		return nil
	}
	return cmp.Or(s.refused(), s.unanswered(), s.bypassed())
}

const restartRemedy = "see what the new build printed, or pull a window that begins earlier"

// refused objects if the new build was not yet listening, or no longer, when it was called during the story.
func (s *silence) refused() *objection {
	const restart = 500_000 // µs; if no text names the story, it is taken to begin no sooner after the restart than this
	begins := s.change.At + restart
	if s.About != "" {
		begins = slices.Min(slices.Collect(maps.Values(s.recorded.story)))
	}
	for _, a := range s.alarms {
		for _, start := range a.starts {
			begins = min(begins, start.time)
		}
	}
	for _, at := range s.report.Refusals {
		if begins-rerun.ModelError.Microseconds() <= at && at <= s.horizon {
			return &objection{
				why:    fmt.Sprintf("The new build was not listening when it was called, %v after the restart, so the symptom may only be hidden", length(at-s.change.At)),
				remedy: restartRemedy,
			}
		}
	}
	return nil
}

// unanswered objects to a request of the story from the outside that only the recording answers.
func (s *silence) unanswered() *objection {
	matched := map[*call]bool{}
	for _, was := range s.was.calls {
		id := was.request.id()
		inStory := s.About == "" || s.recorded.story[id] != 0
		if !was.serves || was.peer != 0 || !inStory || was.request.time < s.change.At || was.request.time > s.horizon || was.answered > s.end {
			continue
		}
		i := slices.IndexFunc(s.is.calls, func(c *call) bool {
			return c.serves && c.answered != never && c.method == was.method && !matched[c] &&
				c.request.process.Service == was.request.process.Service && s.changed.requests[c.request.id()] == s.recorded.requests[id]
		})
		if i < 0 {
			return &objection{
				why:    fmt.Sprintf("A request was lost in the restart, so the symptom may only be hidden: the rerun has no answer to %s (%v)", was.method, id),
				remedy: restartRemedy,
			}
		}
		matched[s.is.calls[i]] = true
	}
	return s.unreached()
}

// timesOutAsRecorded reports whether an unanswered call is the timeout that the incident had, though a new build may word it otherwise, or
// reach another replica. Each attempt must have reached a server, and no more may be left unanswered there, or the symptom may have gone with one.
func (s *silence) timesOutAsRecorded(c *call) bool {
	if len(s.change.Builds) == 0 || !s.concerns(s.changed, c) {
		return false
	}
	type tally struct{ made, givenUp, served, hung int }
	count := func(r *run) (n tally) {
		for _, other := range r.timeline.calls {
			all, unanswered := &n.made, &n.givenUp
			if other.serves {
				all, unanswered = &n.served, &n.hung
			}
			if other.method != c.method || other.serves && (other.peer == 0 || !other.delivered) || !s.concerns(r, other) {
				continue
			}
			if *all++; other.answered == never {
				*unanswered++
			}
		}
		return n
	}
	was, is := count(s.recorded), count(s.changed)
	return was.givenUp > 0 && is.served >= is.made && is.hung <= was.hung && (!c.serves || c.peer != 0 && c.delivered)
}

// entries returns the story's recorded requests that came to a restarted service from elsewhere, up to the symptom. It leaves out retries.
func (e *experiment) entries() (all []*call) {
	last := int64(never)
	if n := len(e.recorded.symptoms); n > 0 {
		last = e.recorded.symptoms[n-1].Record.Time
	}
	roots := map[*step]bool{}
	for _, s := range e.was.between(e.change.At, last) {
		c := s.call
		if c == nil || c.request != s || !c.serves || c.answered > e.changed.in.To || !e.change.Restarts(s.process) || !e.concerns(e.recorded, c) {
			continue
		}
		starts, err := e.was.trace(s)
		if err != nil {
			starts = []*step{s}
		}
		root := starts[len(starts)-1]
		if !roots[root] && !slices.ContainsFunc(starts[1:], func(earlier *step) bool { return e.change.Restarts(earlier.process) }) {
			all, roots[root] = append(all, c), true
		}
	}
	return all
}

// concerns reports whether a call is of the story. With no About, that is one that led to the symptom, or any if there is none.
func (e *experiment) concerns(r *run, c *call) bool {
	if e.About != "" {
		return r.story[c.request.id()] != 0
	}
	return len(r.symptoms) == 0 || e.isPrincipal(r.requestKeyOf(c.request))
}

// counterparts returns the answered call of a run that stands for each of some recorded ones: the nearest in time, with the same words. It may be nil.
func (e *experiment) counterparts(r *run, recorded []*call) (found []*call) {
	for _, was := range recorded {
		g, wording := e.recorded.requestKeyOf(was.request), wordingOf(e.recorded.requests[was.request.id()])
		rank := func(c *call) int64 {
			distance := max(c.request.time-was.request.time, was.request.time-c.request.time)
			if r.requestKeyOf(c.request) != g {
				return never/2 + distance
			}
			return distance
		}
		var best *call
		for _, c := range r.timeline.calls {
			like := c.serves && c.answered != never && c.method == was.method && c.request.process.Service == was.request.process.Service &&
				c.request.time >= e.change.At && (e.About == "" || r.story[c.request.id()] != 0)
			if like && (best == nil || rank(c) < rank(best)) && !slices.Contains(found, c) && wordingOf(r.requests[c.request.id()]) == wording {
				best = c
			}
		}
		found = append(found, best)
	}
	return found
}

// unreached objects if a restarted service has not answered one of its entries, though a gateway may have answered for it.
func (e *experiment) unreached() *objection {
	entries := e.entries()
	i := slices.Index(e.counterparts(e.changed, entries), nil)
	if i < 0 {
		return nil
	}
	return &objection{
		why:    fmt.Sprintf("The new build never answered %s (%v), so the symptom may only be hidden", entries[i].method, entries[i].request.id()),
		remedy: restartRemedy,
	}
}

// raceWidened objects if two entries come to the new build at a distance that has brought the symptom about neither in the recording
// nor in the control. The build may then have missed the race, and not fixed it.
func (e *experiment) raceWidened(control *run) *objection {
	if e.apparent() != Cured {
		return nil
	}
	if moved := e.respread(); moved != nil {
		return moved
	}
	was := e.entries()
	is, old := e.counterparts(e.changed, was), e.counterparts(control, was)
	for i := 1; i < len(was); i++ {
		gap := func(calls []*call) int64 { return calls[i].request.time - calls[i-1].request.time }
		known := []int64{gap(was)}
		if old[i] != nil && old[i-1] != nil {
			known = append(known, gap(old))
		}
		overlapped := was[i].request.time < was[i-1].answered
		slack := max(rerun.ModelError.Microseconds(), gap(was)/10)
		waited := !overlapped && gap(is)-gap(was) <= is[i-1].answered-is[i-1].request.time-(was[i-1].answered-was[i-1].request.time)+slack
		parted := overlapped && is[i].request.time > is[i-1].answered && gap(is) > slices.Max(known)
		if parted || gap(is) > slices.Max(known)+slack && !waited || gap(is) < min(slices.Min(known), 0)-slack {
			return &objection{
				why: fmt.Sprintf("The restart has moved the race: %s reaches the new build %v after %s, and not %v as in the recording (%v)",
					was[i].method, length(gap(is)), was[i-1].method, length(gap(was)), was[i].request.id()),
				remedy: "pull a window that begins earlier, so that the new build has settled, or restore the order with --delay",
			}
		}
	}
	return nil
}

// respread objects if two rivals that one process of a restarted service had served are now served by two, or the reverse.
// A mutex parts them only within a process, and a race in memory needs them there.
func (e *experiment) respread() *objection {
	entries := e.entries()
	was := slices.Clone(entries)
	for _, c := range e.was.calls {
		if c.serves && c.answered != never && c.request.time >= e.change.At && e.change.Restarts(c.request.process) && !slices.Contains(entries, c) && e.concerns(e.recorded, c) {
			was = append(was, c)
		}
	}
	is := e.counterparts(e.changed, was)
	together := func(a, b *call) bool { return a.request.process.Name == b.request.process.Name }
	for j, b := range was {
		for i, a := range was[:j] {
			areRivals := j < len(entries) || a.request.time <= b.answered && b.request.time <= a.answered
			if !areRivals || a.request.process.Service != b.request.process.Service || is[i] == nil || is[j] == nil || together(a, b) == together(is[i], is[j]) {
				continue
			}
			return &objection{
				why: fmt.Sprintf("The restart has spread the rivals otherwise: %s and %s served %v and %v in the recording, and %s and %s do in the rerun",
					a.request.process.Name, b.request.process.Name, a.request.id(), b.request.id(), is[i].request.process.Name, is[j].request.process.Name),
				remedy: "pull a window that begins at another time, or keep the incident and test the build",
			}
		}
	}
	return nil
}

// bypassed objects if the story calls a method of a restarted service only in the recording, though its caller is the same build.
// That caller may be waiting to connect again, as gRPC does, or may have taken the service out of its pool.
func (s *silence) bypassed() *objection {
	served := map[[2]string]bool{}
	for _, c := range s.is.calls {
		if c.serves && c.delivered && (s.About == "" || s.inStory(c)) && c.request.time >= s.change.At {
			served[[2]string{c.request.process.Service, c.method}] = true
		}
	}
	called := map[string]bool{} // the calls after the first may depend on what the new build answers
	for _, step := range s.was.between(s.change.At, s.horizon) {
		c, p := step.call, step.process
		if c == nil || c.request != step || !c.serves || !s.change.Restarts(p) || called[p.Service] || s.About != "" && s.recorded.story[step.id()] == 0 {
			continue
		}
		called[p.Service] = true
		if caller := s.recorded.in.Process(c.peer); caller != nil && !s.change.Restarts(caller) && !served[[2]string{p.Service, c.method}] {
			return &objection{
				why:    fmt.Sprintf("The story never reached the new build, so the symptom may only be hidden: the rerun has no request like %s (%v)", c.method, step.id()),
				remedy: restartRemedy,
			}
		}
	}
	return nil
}

// secondStarts returns a control of each build, given the old one's first. A restart can leave a race so close that the random seeds
// of each start decide it. So the old build must do the same with the rivals a little further apart, and the new one with them a little closer.
func (e *experiment) secondStarts(old control) []control {
	both := []control{{change: old.change, shows: old.shows}, {change: e.change, shows: !old.shows}}
	entries := e.entries()
	for i := range both {
		c := &both[i]
		c.change.Label += ", on a second start"
		c.remedy = "rerun another occurrence, in which the race was less close, or pull a window that begins earlier"
		if len(entries) < 2 || !old.shows {
			continue
		}
		c.change.Label += " that has the rivals " + []string{"further apart", "closer"}[i]
		c.change.Stagger = map[format.EventID]int64{}
		for n, entry := range entries {
			steps := []int{n, len(entries) - 1 - n}[i]
			starts, _ := e.was.trace(entry.request) // entries has met any error
			if len(starts) > 0 {
				c.change.Stagger[starts[len(starts)-1].id()] = int64(steps) * rerun.ModelError.Microseconds()
			}
		}
	}
	return both
}
