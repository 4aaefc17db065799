// Package explain searches for the changes of timing that cure a symptom.
//
// It delays each message and timer that led up to the symptom, in reruns with no controls. It keeps those that cure,
// finds the least delay of each by bisection, and then confirms that with a whole verdict.
package explain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/simkernel"
)

// An Explanation is what a search has found.
type Explanation struct {
	Symptom format.EventID `json:"symptom"` // the first match
	Text    string         `json:"text"`
	About   string         `json:"about"` // as it was given or found
	// Causes are the closest race first. Unconfirmed ones are listed only if none is confirmed.
	Causes []Cause `json:"causes"`
	// Leads are the delays that removed the symptom only on a guess. There are none if a cause is confirmed.
	Leads []Cause `json:"leads"`
	// Conclusion says what was tried, and what could not be told.
	Conclusion string `json:"conclusion"`
	// RuledOut is set only if every event before the symptom was delayed, and the symptom surely persisted.
	RuledOut bool `json:"timing_ruled_out"`
	// CutShort says that the budget ran out.
	CutShort bool `json:"cut_short"`
	// Untried counts the events that were not delayed, and Inconclusive the delays that had no verdict.
	Untried      int   `json:"untried"`
	Inconclusive int   `json:"inconclusive"`
	Reruns       int64 `json:"reruns"`

	explainer *explainer
}

// A Cause is an event whose timing decides the symptom.
type Cause struct {
	Summary string         `json:"summary"`
	Message format.EventID `json:"message"`
	// Threshold is the least delay that was seen to cure.
	Threshold time.Duration `json:"threshold_ns"`
	// Rival is the event of another request that the message then follows, if one was found.
	Rival      *format.EventID `json:"rival,omitempty"`
	Sources    []Source        `json:"sources"`
	RerunFlags []string        `json:"rerun_flags"`
	Confirmed  bool            `json:"confirmed"`
	Reason     string          `json:"reason"` // of the verdict
	Trials     []Trial         `json:"trials"` // the shortest delay first

	cure *cure
	// inScope says that it cures the story by itself.
	inScope bool
	// isConditional says that it cures with all the traffic, but only if something holds that nothing can show.
	isConditional bool
}

// A Trial is one delay of a cause's event that the search tried, with no controls.
type Trial struct {
	By      time.Duration   `json:"by_ns"`
	Verdict verdict.Verdict `json:"verdict"`
}

func (c Cause) stands() bool { return c.Confirmed || c.inScope || c.isConditional }

// An explainer has one search's state.
type explainer struct {
	*verdict.Rerunner // whose window the story is of
	story             *verdict.Story
	until             int64 // when the longest rerun ends
	probeWith         func(ctx context.Context, change rerun.Change, follow time.Duration) (*verdict.Outcome, error)
	judge             func(context.Context, rerun.Change) (*verdict.Outcome, error)
	reruns            atomic.Int64
	listener          Listener
	told              sync.Map // see report
}

// Explain searches the window of a Rerunner, whose Output it overwrites.
func Explain(ctx context.Context, r *verdict.Rerunner, p verdict.Predicate, l Listener) (*Explanation, error) {
	e, err := newExplainer(ctx, r, p, l)
	if err != nil {
		return nil, err
	}
	return e.search(ctx)
}

func newExplainer(ctx context.Context, r *verdict.Rerunner, p verdict.Predicate, l Listener) (*explainer, error) {
	story, err := r.Story(ctx, p)
	if err != nil {
		return nil, err
	}
	if r.Scratch != nil && len(story.Steps) > 0 {
		r.Scratch.Expect(story.Steps[0].Record.Time)
	}
	judge := func(ctx context.Context, change rerun.Change) (*verdict.Outcome, error) {
		return r.Run(ctx, change, story.Predicate)
	}
	e := &explainer{Rerunner: r, story: story, until: r.Window.To, probeWith: r.Probe, judge: judge, listener: l}
	e.warnOfStores()
	return e, nil
}

func (e *explainer) search(ctx context.Context) (*Explanation, error) {
	first, last := e.story.Symptoms[0], e.story.Symptoms[len(e.story.Symptoms)-1]
	s := &search{
		probe: e.probe, confirm: e.confirm, rivals: e.story.Rivals, untried: e.story.MoreRivals,
		symptomAt: first.Time, workEnd: e.workEnd(), storyEnd: e.story.End, room: time.UnixMicro(e.until).Sub(last.Time),
		workers: e.RunsAtOnce(),
	}
	causes, err := s.run(ctx, e.story.Steps)
	if err != nil && IsSpent(ctx) {
		return e.cutShort(ctx, s, causes), nil
	} else if err != nil {
		return nil, err
	}
	confirmed := 0
	if len(causes) > 0 && causes[0].stands() {
		confirmed = len(causes)
	}
	x := e.explanation(causes, s.conclude(confirmed))
	if confirmed == 0 {
		x.Leads = e.leads(s)
	} else if causes[0].isConditional {
		x.Conclusion = "The symptom depends on timing, if the condition in the cause's reason holds."
	}
	x.RuledOut, x.Untried, x.Inconclusive = strings.HasPrefix(x.Conclusion, ruledOut), s.untried, len(s.with(verdict.Inconclusive))
	return x, nil
}

func (e *explainer) explanation(causes []Cause, conclusion string) *Explanation {
	return &Explanation{Symptom: e.story.Symptoms[0].ID, Text: e.story.Text, About: e.story.About, Causes: causes, Leads: []Cause{}, Conclusion: conclusion, Reruns: e.reruns.Load(), explainer: e}
}

// workEnd is the time of the last step that is not part of the alarm's work, or zero.
func (e *explainer) workEnd() time.Time {
	for _, s := range slices.Backward(e.story.Steps) {
		if !slices.Contains(s.Starts, e.story.Alarm.ID) {
			return s.Time
		}
	}
	return time.Time{}
}

// auditDelay is how late an audit must be to stay clear of the work that a delay moves. It is 0 if it need not move, or there is none.
func (e *explainer) auditDelay(s *verdict.Step, by time.Duration) time.Duration {
	clearance := e.story.Alarm.Time.Sub(e.workEnd())
	if !e.story.IsAudit || clearance < 0 || slices.Contains(s.Starts, e.story.Alarm.ID) {
		return 0
	}
	return max(0, by-clearance/2).Round(time.Millisecond)
}

// change delays a step and the audit, and returns rerun's flags for that too.
func (e *explainer) change(s *verdict.Step, by, auditBy time.Duration) (change rerun.Change, flags []string) {
	change.At = e.Window.To
	add := func(event *inspect.Event, by time.Duration) {
		change.AddDelay(event.Segment.Process, &event.Record, by)
		flags = append(flags, "--delay", fmt.Sprint(event.ID, "=", by))
	}
	if add(&s.Event, by); auditBy > 0 {
		add(&e.story.Alarm, auditBy)
	}
	return change, flags
}

// afterSymptom is how long a probe goes on after the symptom would have shown.
const afterSymptom = time.Second

// probe follows a delay only until the symptom would have shown, unless its verdict needs more.
func (e *explainer) probe(ctx context.Context, s *verdict.Step, by time.Duration) (*verdict.Outcome, error) {
	auditBy := e.auditDelay(s, by)
	change, _ := e.change(s, by, auditBy)
	follow := e.story.Symptoms[len(e.story.Symptoms)-1].Time.Sub(s.Time) + by + auditBy + afterSymptom
	e.listener.Reruns(e.reruns.Add(1))
	o, err := e.probeWith(ctx, change, follow)
	if errors.Is(err, simkernel.ErrFixedTimers) || errors.Is(err, rerun.ErrAbsent) {
		return &verdict.Outcome{Verdict: verdict.Inconclusive, Reason: err.Error() + "."}, nil
	}
	if err == nil && o.Verdict == verdict.Inconclusive && o.Guess == nil && o.To.UnixMicro() < e.until {
		e.listener.Reruns(e.reruns.Add(1))
		o, err = e.probeWith(ctx, change, 0)
	}
	if err == nil {
		e.report(s, by, o)
	}
	return o, err
}

// confirm is confirmCure, and also describes the cause.
func (e *explainer) confirm(ctx context.Context, c *cure) (*Cause, error) {
	cause, err := e.confirmCure(ctx, c)
	if cause == nil {
		return nil, err
	}
	if e.summarize(c, cause); cause.stands() {
		e.listener.News("With its controls: " + cause.Summary)
	}
	if err := e.describe(ctx, c, cause); err != nil && !IsSpent(ctx) {
		return nil, err
	}
	return cause, nil
}

// confirmCure gives a cure a whole verdict: with controls, and to the end. It returns nil if the symptom then shows after all.
func (e *explainer) confirmCure(ctx context.Context, c *cure) (*Cause, error) {
	var cause *Cause
	safe := c.safeDelay()
	for _, delays := range slices.Compact([][2]time.Duration{{safe, 0}, {safe, e.auditDelay(c.Step, safe)}, {c.found, e.auditDelay(c.Step, c.found)}}) {
		change, flags := e.change(c.Step, delays[0], delays[1])
		o, err := e.judge(ctx, change)
		if err != nil {
			return nil, err
		}
		e.listener.Reruns(e.reruns.Add(int64(1 + len(o.Controls))))
		if cause = nil; len(o.Symptom.Rerun) > 0 || o.Hidden {
			continue
		}
		cause = &Cause{Message: c.ID, Threshold: c.least, RerunFlags: flags, Confirmed: o.Confirmed, Reason: o.Reason, Sources: []Source{}, cure: c}
		cause.inScope = o.Verdict == verdict.Cured && o.HeldBack != nil
		cause.isConditional = o.Verdict == verdict.Cured && o.HeldBack == nil && len(o.OnlyIf) > 0
		if cause.stands() {
			break
		}
	}
	return cause, nil
}
