package verdict

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
)

// The request that raised a symptom may be a rival of the delayed work, or an audit that only looked at its result. Nothing
// recorded tells which. So a control lets that request see the delayed work after all, and the symptom must stay away. Or else
// an experiment shows that it did more than look: the delayed request ends otherwise just when that one goes first.

// A requestKey is what is the same about a request in every run.
type requestKey struct{ process, method, said string }

func (r *run) requestKeyOf(request *step) requestKey {
	g := requestKey{process: request.process.Name, said: r.requests[request.id()]}
	if request.call != nil {
		g.method = request.call.method
	}
	return g
}

// deliveries returns the run's requests that have a requestKey, in order.
func (r *run) deliveries(g requestKey) (all []*step) {
	for _, p := range r.in.Processes {
		for _, s := range r.timeline.steps[p.ID] {
			if p.Name == g.process && s.kind == inspect.Deliver && s.cause == nil && r.requestKeyOf(s) == g {
				all = append(all, s)
			}
		}
	}
	return all
}

// lateWork is an event that the change has held up.
type lateWork struct {
	at, by   int64
	answered int64 // when its call would have ended with no change; or at
	run      *run  // that the steps are of
	held     *step
	starts   []*step // that led to it
}

// noteLateWork adds an event of either run to the silence's. Shift is how late that run has made its call.
func (s *silence) noteLateWork(r *run, held *step, by, shift int64) error {
	if held == nil {
		return nil
	}
	w := lateWork{at: held.time, by: by, answered: held.time, run: r, held: held}
	if held.call != nil {
		w.answered = held.call.answered - shift
	}
	starts, err := r.timeline.trace(held)
	w.starts = starts
	s.lateWork = append(s.lateWork, w)
	return err
}

var leadingWord = regexp.MustCompile(`^\W*[\pL_]*`)

// isTwin reports whether two requests have one method. In a protocol with no hooks, that is their first word.
func isTwin(a, b requestKey) bool {
	return a.method == b.method && (a.method != "" || leadingWord.FindString(a.said) == leadingWord.FindString(b.said))
}

// noteAudit chooses the control for the request that raised an alarm, if some late work may have moved past it.
// That request is the outermost on the way to the alarm which did not lead to the late work too.
func (s *silence) noteAudit(a alarm, w lateWork) {
	var check *step
	for _, start := range a.starts {
		if slices.ContainsFunc(w.starts, func(own *step) bool {
			return own == start || w.run != s.recorded && w.run.requestKeyOf(own) == s.recorded.requestKeyOf(start)
		}) {
			break
		}
		if start.kind == inspect.Deliver {
			check = start
		}
	}
	if check == nil || a.Record.Time < w.at || s.rivals[check].by != 0 || s.storyGoesFirst && s.recorded.beginsStory(check) || s.comesOf(a, check, w) {
		return
	}
	g, fromOutside := s.recorded.requestKeyOf(check), check == a.starts[len(a.starts)-1]
	stayed := func(again *step) bool {
		return again.time > check.time-rerun.ModelError.Microseconds() && again.time < check.time+w.by-min(rerun.ModelError.Microseconds(), w.by/2)
	}
	if !slices.ContainsFunc(s.changed.deliveries(g), stayed) {
		return
	}
	twin := slices.IndexFunc(w.starts, func(own *step) bool {
		return own.kind == inspect.Deliver && own.process.Service == check.process.Service && isTwin(w.run.requestKeyOf(own), g)
	})
	// A delay restages a true race, and so is the stricter control. A likely rival is repeated instead, where that can be done.
	likelyRival := twin >= 0 || check.time <= w.answered
	switch {
	case likelyRival && fromOutside && s.report.Repeatable[check.id()]:
		s.repeats[check] = max(s.repeats[check], check.time+w.by, s.settled)
	case twin >= 0 && s.actsOtherwise(w.run.requestKeyOf(w.starts[twin])): // it has met the other's effect, so that did not only look
	case fromOutside || w.at < check.time:
		s.audits[check] = max(s.audits[check], w.by)
	}
}

// comesOf reports whether the request that raised an alarm is itself the late work's doing, as a job is its producer's. It cannot then go first.
func (s *silence) comesOf(a alarm, check *step, w lateWork) bool {
	if slices.Contains(a.starts, w.held) {
		return true
	}
	sent, _ := s.was.sendOf(check) // tracing the alarm has met any error
	return sent != nil && sent.owner() == w.held.owner() && sent.seq >= w.held.seq
}

// A rivalry is a delayed request that ends otherwise in the rerun, and how late it is.
type rivalry struct {
	late requestKey
	by   int64
}

// noteRival reports whether a delayed request ends otherwise, now that the one which raised an alarm goes first. A control must then show that to be why.
func (s *silence) noteRival(check *step) bool {
	for _, w := range s.lateWork {
		for _, own := range w.starts {
			if g := w.run.requestKeyOf(own); own.kind == inspect.Deliver && w.at < check.time && s.recorded.outcomeOf(g) != s.changed.outcomeOf(g) {
				s.rivals[check] = rivalry{g, w.by}
				return true
			}
		}
	}
	return false
}

// outcomeOf is a digest of the words that a request's process prints and replies for it. Its calls do not count, since a warm cache changes those.
func (r *run) outcomeOf(g requestKey) uint32 {
	return r.wordingFor(g, func(s *step) bool { return s.kind == inspect.Output || s.call != nil && s.call.serves })
}

// actsOtherwise reports whether a request's process says other words for it in the rerun than in the recording. Numbers do not count.
func (s *silence) actsOtherwise(g requestKey) bool {
	all := func(*step) bool { return true }
	return s.recorded.wordingFor(g, all) != s.changed.wordingFor(g, all)
}

// wordingFor is a digest of those of a request's sends and lines of output that pass a test.
func (r *run) wordingFor(g requestKey, counts func(*step) bool) (sum uint32) {
	requests := r.deliveries(g)
	for _, request := range requests[:min(len(requests), 1)] {
		for _, later := range r.timeline.steps[request.process.ID] {
			if (later.kind == inspect.Send || later.kind == inspect.Output) && counts(later) && later.owner() == request {
				sum += r.wording[later.id()]
			}
		}
	}
	return sum
}

// wordingOf is a digest of a text's words that have no digit, in any order.
func wordingOf(text string) (sum uint32) {
	for word := range strings.FieldsFuncSeq(text, func(c rune) bool { return !unicode.IsLetter(c) && !unicode.IsDigit(c) }) {
		if !strings.ContainsAny(word, "0123456789") {
			sum += crc32.ChecksumIEEE([]byte(word))
		}
	}
	return sum
}

// auditControls returns the control runs that noteAudit has chosen.
func (e *experiment) auditControls() (all []control) {
	const remedy = "use a delay that prevents the damage, and does not just put it after the check; if that request is a rival, delay it instead"
	if len(e.audits) > 0 {
		c := control{change: e.change, testsAudit: true, remedy: remedy}
		for _, audit := range inOrder(e.audits) {
			c.change.Label = fmt.Sprintf("the same change, if the check that raised it comes %v later too", e.delayToo(&c.change, audit, e.audits[audit]))
		}
		all = append(all, c)
	}
	if len(e.rivals) > 0 {
		c := control{change: e.change, shows: true, testsAudit: true, remedy: remedy, examine: e.unrivalled}
		for _, rival := range inOrder(e.rivals) {
			c.change.Label = fmt.Sprintf("the same change, if the rival that raised it comes %v later too", e.delayToo(&c.change, rival, e.rivals[rival].by))
		}
		all = append(all, c)
	}
	if len(e.repeats) > 0 {
		c := control{change: e.change, testsAudit: true, remedy: remedy, examine: e.unrepeated}
		for _, audit := range inOrder(e.repeats) {
			c.change.Repeats = append(c.change.Repeats, simkernel.Repeat{Delivery: audit.id(), At: e.repeats[audit]})
		}
		c.change.Label = "the same change, if the request that raised it is made again afterwards"
		all = append(all, c)
	}
	return all
}

// delayToo adds a delay of a recorded request to a control's change, and returns its length.
func (e *experiment) delayToo(c *rerun.Change, request *step, by int64) time.Duration {
	record := abi.Record{Kind: abi.Deliver, Seq: request.seq, Time: request.time}
	if event, err := e.recorded.in.Event(request.id()); err == nil { // otherwise the control reports a missed delay
		record = event.Record
	}
	c.Delays = slices.Clone(c.Delays)
	c.AddDelay(request.process, &record, microseconds(by))
	return microseconds(by)
}

// unrivalled objects if a delayed request still ends otherwise in a control that keeps the recorded order. Its lateness alone then does that.
func (e *experiment) unrivalled(control *run) *objection {
	for _, rival := range inOrder(e.rivals) {
		if late := e.rivals[rival].late; control.outcomeOf(late) != e.recorded.outcomeOf(late) {
			return neverRan(rival)
		}
	}
	return nil
}

// unrepeated objects if a control run has not answered every request that it repeats.
func (e *experiment) unrepeated(control *run) *objection {
	for _, audit := range inOrder(e.repeats) {
		answered := func(again *step) bool { return again.time >= e.repeats[audit] && again.call.answered != never }
		if !slices.ContainsFunc(control.deliveries(e.recorded.requestKeyOf(audit)), answered) {
			return &objection{
				why:    fmt.Sprintf("The alarm never ran on the finished story: %s raised it (%v), and a control that makes it again has no answer", audit.call.method, audit.id()),
				remedy: longerWindow,
			}
		}
	}
	return nil
}

func inOrder[T any](steps map[*step]T) []*step {
	return slices.SortedFunc(maps.Keys(steps), func(a, b *step) int {
		return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.process.ID, b.process.ID))
	})
}

func microseconds(n int64) time.Duration { return time.Duration(n) * time.Microsecond }
