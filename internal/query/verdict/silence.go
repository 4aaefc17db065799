package verdict

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/shim/abi"
)

const longerWindow = "pull a window that ends later, or use a shorter delay"

// A silence is a rerun that does not show the symptom. That means something only if all that could have raised it has finished.
type silence struct {
	*experiment
	cured bool
	end   int64 // of the rerun
	late  int64 // the most by which the change holds anything up

	released    int64          // when the last delayed message arrives
	delayed     map[*call]bool // in the rerun: the calls that a delayed message is part of, or holds up
	lost        map[*call]bool // and those of which the change has dropped or failed a message
	held        []heldCall
	lateWork    []lateWork
	alarms      []alarm // in the recording
	settled     int64   // when the story's delayed part is over
	settledLive int64   // and when the delayed calls were in the recording, or never
	horizon     int64   // when the symptom would have shown, were it only late
}

// An alarm is an occurrence of the symptom, and the requests and timers that led to it, the nearest first.
type alarm struct {
	symptom
	starts []*step
}

var times = regexp.MustCompile(`\d\d:\d\d:\d\d(\.\d+)?|\b1\d{9,18}(\.\d+)?\b`)

// findAlarms traces the recorded symptoms. It leaves out those in which a periodic check only repeats itself.
func (s *silence) findAlarms() error {
	seen := map[string]bool{}
	for _, found := range s.recorded.symptoms {
		starts, err := s.was.trace(s.was.at(found.Segment.Process, found.Record.Seq))
		if err != nil {
			return err
		}
		polls := false
		if n := len(starts); n > 0 {
			root := starts[n-1]
			polls = root.kind == timer && n == 1 || root.call != nil && s.isAudit(root.call)
		}
		key := found.Process + " " + times.ReplaceAllString(found.text, "")
		if !polls || !seen[key] {
			s.alarms, seen[key] = append(s.alarms, alarm{found, starts}), true
		}
	}
	return nil
}

// ledToAlarm reports whether a step that passes a test led to any alarm.
func (s *silence) ledToAlarm(test func(*step) bool) bool {
	return slices.ContainsFunc(s.alarms, func(a alarm) bool { return slices.ContainsFunc(a.starts, test) })
}

func (e *experiment) newSilence(v Verdict) (s *silence, err error) {
	s = &silence{experiment: e, cured: v == Cured, end: e.changed.in.To, released: e.change.At, delayed: map[*call]bool{}, lost: map[*call]bool{}}
	e.audits, e.repeats, e.rivals = map[*step]int64{}, map[*step]int64{}, map[*step]rivalry{}
	if err := s.findDelayed(); err != nil {
		return nil, err
	}
	s.settled = s.released
	for _, c := range e.is.calls {
		if c.answered != never && (s.delayed[c] || s.inStory(c) && c.request.time <= s.released) {
			s.settled = max(s.settled, c.answered)
		}
	}
	if len(s.lost) > 0 { // a retry may have made the story late by all that time
		s.late += s.settled - s.change.At
	}
	s.horizon = max(s.settled, s.storyEnd()+s.late)
	if s.cured {
		if err := s.findAlarms(); err != nil {
			return nil, err
		}
		s.horizon = max(s.settled, s.alarms[len(s.alarms)-1].Record.Time+s.late)
	}
	return s, nil
}

// findDelayed finds the messages that the change has held, and how late it can make anything.
func (s *silence) findDelayed() error {
	for _, h := range s.report.Holds {
		held := s.is.at(s.changed.in.Process(h.Process), h.Fault)
		s.late += h.By.Microseconds()
		s.released = max(s.released, held.time+h.By.Microseconds())
		if h.Instead != 0 {
			s.lost[held.call] = true
		}
		calls, err := s.is.waitingFor(held)
		if err != nil {
			return err
		}
		for _, c := range calls {
			s.delayed[c] = true
		}
		recorded := s.was.at(s.recorded.in.Process(h.Process), h.Seq)
		if err := s.noteLateWork(s.recorded, recorded, h.By.Microseconds(), 0); err != nil {
			return err
		}
		if calls, err = s.was.waitingFor(recorded); err != nil {
			return err
		}
		s.noteHeld(h.Time, calls, 0)
		for _, c := range calls {
			s.settledLive = max(s.settledLive, c.answered)
		}
	}
	s.settledLive = cmp.Or(s.settledLive, never)
	var longest int64
	for _, f := range s.change.Faults {
		if f.Kind == abi.Partition || f.Kind == abi.Pause || f.Kind == abi.Drop {
			f.By = f.Until - f.Start
		}
		longest = max(longest, f.By)
	}
	s.late += longest
	if len(s.change.Faults) == 0 {
		return nil
	}
	// A fault may go on firing, at other requests, after the story is over.
	storyOver := int64(never)
	if s.cured {
		storyOver = s.recorded.symptoms[len(s.recorded.symptoms)-1].Record.Time
	} else if at := s.storyEnd(); at != 0 {
		storyOver = at
	}
	for _, steps := range s.is.steps {
		for _, fired := range steps {
			if fired.kind != inspect.Fault || fired.time < s.change.At || fired.time > storyOver {
				continue
			}
			s.released = max(s.released, fired.time+longest)
			calls, err := s.is.waitingFor(fired)
			if err != nil {
				return err
			}
			s.noteHeld(fired.time, calls, longest)
			if s.About != "" && fired.call != nil && !s.inStory(fired.call) {
				continue
			}
			if err := s.noteLateWork(s.changed, fired, longest, longest); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *silence) inStory(c *call) bool { return s.changed.story[c.request.id()] != 0 }

// storyEnd is the time of the story's last recorded event. It is 0 if there is no story, or its requests keep coming.
func (s *silence) storyEnd() int64 { return storyEnd(s.recorded) }

// storyEnd is the same for any run whose timeline has been read.
func storyEnd(r *run) (end int64) {
	const many = 5
	requests := map[[2]string]int{}
	for _, c := range r.timeline.calls {
		if r.story[c.request.id()] != 0 {
			key := [2]string{c.request.process.Name, c.method}
			if requests[key]++; requests[key] >= many {
				return 0
			}
		}
	}
	for _, at := range r.story {
		end = max(end, at)
	}
	return end
}

func (s *silence) objection() *objection {
	if s.report.FirstDifference == nil && s.end == s.recorded.in.To {
		return cmp.Or(s.guess(nil, s.end), s.alarmGone(), s.ambiguity(), s.undecoded())
	}
	var check int64
	var missed *objection
	for _, a := range s.alarms {
		done, o := s.findCheck(a)
		for _, w := range s.lateWork {
			s.noteAudit(a, w)
		}
		check, missed = max(check, done), cmp.Or(missed, o)
	}
	// A request that hung for want of a recorded answer is best explained by that.
	var processes map[string]bool
	bound := s.end
	if s.cured {
		processes, bound = map[string]bool{}, max(s.horizon, check)
		for _, a := range s.alarms {
			processes[a.Process] = true
		}
		for c := range s.delayed {
			processes[c.request.process.Name] = true
		}
		for _, c := range s.is.calls {
			if s.inStory(c) && c.serves && c.answered != never && s.storyEnd() != 0 {
				bound = max(bound, c.answered)
			}
		}
	}
	return cmp.Or(s.endsTooSoon(), s.checkedEarly(), s.doubt(processes, bound), s.unfinished(), s.unserved(), s.alarmGone(), missed, s.stillPending(), s.mayBeParked(), s.ambiguity(), s.undecoded())
}

// longerRun is the remedy for a rerun that ends too soon.
func (s *silence) longerRun() string {
	if s.end < s.recorded.in.To {
		return "follow the change for longer, with --for"
	}
	return longerWindow
}

func (s *silence) endsTooSoon() *objection {
	remedy := s.longerRun()
	needed := s.horizon + rerun.ModelError.Microseconds()
	switch {
	case s.report.Ended != "":
		return endedEarly(s.report)
	case s.released > s.end:
		return &objection{why: fmt.Sprintf("The window ends too soon: the rerun stops %v before the delayed message arrives", length(s.released-s.end)), remedy: remedy}
	case needed > s.end:
		return &objection{why: fmt.Sprintf("The window ends too soon: if the change only makes the story late, the symptom could come %v after the rerun stops", length(needed-s.end)), remedy: remedy}
	case s.cured && s.recorded.symptoms[len(s.recorded.symptoms)-1].Record.Time > s.end:
		return &objection{why: "The rerun ends too soon: the recording has the symptom after its end", remedy: remedy}
	}
	return nil
}

// unfinished objects to a request that was never answered, unless that is so in the recording too, or it was made again and answered.
func (s *silence) unfinished() *objection {
	type likeness struct {
		process, method, said string
		serves                bool
	}
	likenessOf := func(r *run, c *call) likeness {
		return likeness{c.request.process.Name, c.method, r.requests[c.request.id()], c.serves}
	}
	excuses, repeated := map[likeness]int{}, map[likeness]int64{}
	for _, c := range s.was.calls {
		if c.request.time <= s.end && c.answered > s.end {
			excuses[likenessOf(s.recorded, c)]++
		}
	}
	for _, c := range s.is.calls {
		if c.answered != never {
			like := likenessOf(s.changed, c)
			repeated[like] = max(repeated[like], c.request.time)
			if like.said = ""; s.inStory(c) {
				repeated[like] = max(repeated[like], c.request.time)
			}
		}
	}
	var first *call
	for _, c := range s.is.calls {
		like := likenessOf(s.changed, c)
		raises := s.ledToAlarm(func(a *step) bool {
			return a.call != nil && a.call.method == c.method && a.process.Name == like.process
		})
		matters := s.delayed[c] || (s.About == "" || s.inStory(c) || raises && !c.delivered) && c.request.time <= s.horizon
		// A caller that gives up has finished, unless the symptom may have gone with its request, or a fault has lost the reply.
		gaveUp := !c.serves && !s.cured && len(s.change.Faults)+len(s.lost) == 0
		retried := len(s.lost) > 0 && repeated[likeness{like.process, like.method, "", like.serves}] > c.request.time
		switch {
		case c.answered != never || !matters || gaveUp || retried || s.lost[c] && c.serves && !s.cured || repeated[like] > c.request.time:
		case excuses[like] > 0 && !s.delayed[c]:
			excuses[like]--
		case s.timesOutAsRecorded(c):
		case first == nil || c.request.time > first.request.time: // the innermost
			first = c
		}
	}
	if first == nil {
		return nil
	}
	what := map[bool]string{true: "never answered", false: "got no answer to"}[first.serves]
	return &objection{
		why:    fmt.Sprintf("A request did not finish, so the symptom may only be hidden: %s %s %s (%v)", first.request.process.Name, what, first.method, first.request.id()),
		remedy: "use a change that lets it finish, or pull a window that ends later",
	}
}

// alarmGone objects if a process on the way to the alarm has ended only in the rerun, and so may have lost what it knew.
func (s *silence) alarmGone() *objection {
	for _, found := range s.recorded.symptoms {
		if s.changed.in.Lacks(found.Segment.Process, s.change.At, s.end) {
			return &objection{
				why:    fmt.Sprintf("The alarm never ran: %s raised it, and is not recorded exactly, so it cannot be rerun", found.Process),
				remedy: "rerun an occurrence from a time in which that process is exact",
			}
		}
	}
	for _, p := range s.recorded.in.Processes {
		at, ended := s.is.ended[p.ID]
		if _, endedLive := s.was.ended[p.ID]; ended && !endedLive && !s.change.Restarts(p) && at <= s.horizon && s.ledToAlarm(func(a *step) bool { return a.process == p }) {
			return &objection{why: fmt.Sprintf("The alarm never ran: %s, which led to it, ends in the rerun before it could", p.Name), remedy: "use a change that spares that process"}
		}
	}
	return nil
}

// undecoded objects to a body that may hide the symptom. A symptom that the recording shows in plain is taken to stay so, unless only the rerun has such bodies.
func (s *silence) undecoded() *objection {
	was, is := s.recorded.coverage.UndecodedBodies(), s.changed.coverage.UndecodedBodies()
	if len(was)+len(is) == 0 || s.cured && len(was) > 0 {
		return nil
	}
	return &objection{
		why:    fmt.Sprintf("The symptom may be in a body that could not be decoded, such as that of %v", slices.Concat(is, was)[0]),
		remedy: "have the service compress with gzip, deflate or zstd, or apply the change live",
	}
}

// isAnothers reports whether a match in the rerun came of a request outside the story, and is worded as one in the recording.
func (s *silence) isAnothers(found symptom) bool {
	at := s.is.at(found.Segment.Process, found.Record.Seq)
	if at == nil || s.changed.tracer == nil {
		return false
	}
	isSame := func(was symptom) bool {
		return was.Process == found.Process && times.ReplaceAllString(was.text, "") == times.ReplaceAllString(found.text, "")
	}
	request := at.start().call
	return request != nil && request.serves && !s.inStory(request) && slices.ContainsFunc(s.recorded.unrelated, isSame)
}

// ambiguity objects if no symptom holds the story's text, and yet some may belong to the story.
func (s *silence) ambiguity() *objection {
	if s.cured {
		return s.anotherVictim()
	}
	if len(s.changed.unrelated)+len(s.recorded.unrelated) == 0 {
		return nil
	}
	during := func(found symptom) bool {
		return !s.isAnothers(found) && slices.ContainsFunc(s.is.calls, func(c *call) bool {
			return s.inStory(c) && c.request.process.Name == found.Process && c.request.time <= found.Record.Time && found.Record.Time <= c.answered
		})
	}
	var recorded int
	for _, found := range s.recorded.unrelated {
		if found.Record.Time <= s.end {
			recorded++
		}
	}
	if recorded == len(s.changed.unrelated) && !slices.ContainsFunc(s.changed.unrelated, during) {
		return nil
	}
	example := slices.Concat(s.changed.unrelated, s.recorded.unrelated)[0]
	return &objection{
		why:    fmt.Sprintf("No match of the symptom holds %q, so it is not known whether one such as %s belongs to the story", s.About, quote(example)),
		remedy: "leave out --about, or give it text that the symptom has",
	}
}

// anotherVictim objects to a match that only the rerun has, if the story's work raised it, or it names a rival of the story's.
// The change has then only turned who loses the race.
func (s *silence) anotherVictim() *objection {
	if s.hasBothRivals() {
		return nil
	}
	timeless := func(found symptom) string { return times.ReplaceAllString(found.text, "") }
	texts, named := map[string]bool{}, map[string]bool{} // of the recorded matches
	for i, names := range s.recorded.namesIn(s.recorded.unrelated...) {
		texts[timeless(s.recorded.unrelated[i])], named[strings.Join(names, " ")] = true, len(names) > 0
	}
	for i, names := range s.changed.namesIn(s.changed.unrelated...) {
		found := s.changed.unrelated[i]
		if texts[timeless(found)] || named[strings.Join(names, " ")] {
			continue
		}
		starts, err := s.is.trace(s.is.at(found.Segment.Process, found.Record.Seq))
		isStorys := err != nil || slices.ContainsFunc(starts, func(start *step) bool { return start.call != nil && s.inStory(start.call) })
		if isStorys || slices.ContainsFunc(names, s.namesRival) {
			return &objection{
				why:    fmt.Sprintf("The symptom may only have moved: the rerun has %s, which does not hold %q and yet came of the story or its rival", quote(found), s.About),
				remedy: "leave out --about, or use a longer delay",
			}
		}
	}
	return nil
}

// namesRival reports whether an id is in a recorded request that was served beside a like one of the story's.
func (s *silence) namesRival(id string) bool {
	var own, named []*call
	for _, c := range s.was.calls {
		if c.serves && s.recorded.story[c.request.id()] != 0 {
			own = append(own, c)
		} else if c.serves && strings.Contains(s.recorded.requests[c.request.id()], id) {
			named = append(named, c)
		}
	}
	return slices.ContainsFunc(own, func(a *call) bool { return slices.ContainsFunc(named, a.mayRace) })
}

// hasBothRivals reports whether two of the story's own requests from outside may have raced.
// Its text then names what they raced for, and a match without it is of another race.
func (s *silence) hasBothRivals() bool {
	var own []*call
	for _, c := range s.was.calls {
		if c.serves && c.peer == 0 && s.recorded.story[c.request.id()] != 0 {
			own = append(own, c)
		}
	}
	return slices.ContainsFunc(own, func(a *call) bool { return slices.ContainsFunc(own, a.mayRace) })
}

// mayRace reports whether another request is like this one, and was served beside it.
func (c *call) mayRace(other *call) bool {
	return c != other && c.method == other.method && c.request.process.Service == other.request.process.Service && c.began <= other.ended && other.began <= c.ended
}
