// Package explain searches for the changes of timing that cure a symptom.
//
// It delays each message and timer that led up to the symptom, in reruns with no controls. It keeps those that cure,
// finds the least delay of each by bisection, and then confirms that with a whole verdict.
package explain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/simkernel"
)

// An Explanation is what a search has found.
type Explanation struct {
	Symptom format.EventID `json:"symptom"` // the first match
	Text    string         `json:"text"`
	About   string         `json:"about"` // as it was given or found
	// Causes are the best first: those that are confirmed, and of those the closest race.
	Causes []Cause `json:"causes"`
	// Conclusion says what was tried, and what could not be told.
	Conclusion string `json:"conclusion"`
	Reruns     int64  `json:"reruns"`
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
}

// An explainer has one search's state.
type explainer struct {
	*verdict.Rerunner
	story  *verdict.Story
	reruns atomic.Int64
	tell   func(reruns int64)
}

// Explain searches the window of a Rerunner, whose Output it overwrites. It tells progress how many reruns it has made, from any goroutine.
func Explain(ctx context.Context, r *verdict.Rerunner, p verdict.Predicate, progress func(reruns int64)) (*Explanation, error) {
	story, err := r.Story(ctx, p)
	if err != nil {
		return nil, err
	}
	e := &explainer{Rerunner: r, story: story, tell: progress}
	first, last := story.Symptoms[0], story.Symptoms[len(story.Symptoms)-1]
	const processesPerCore = 8 // that a rerun keeps busy
	s := &search{
		probe: e.probe, symptomAt: first.Time, room: time.UnixMicro(r.Window.To).Sub(last.Time),
		workers: max(1, min(8, runtime.GOMAXPROCS(0)/(1+len(r.Window.Processes)/processesPerCore))),
	}
	cures, err := s.run(ctx, story.Steps)
	if err != nil {
		return nil, err
	}
	x := &Explanation{Symptom: first.ID, Text: story.Text, About: story.About, Causes: []Cause{}}
	for _, c := range cures {
		cause, err := e.confirm(ctx, c)
		if err != nil {
			return nil, err
		} else if cause != nil {
			x.Causes = append(x.Causes, *cause)
		}
	}
	unconfirmed := func(c Cause) int { return map[bool]int{false: 1}[c.Confirmed] }
	slices.SortStableFunc(x.Causes, func(a, b Cause) int { return cmp.Compare(unconfirmed(a), unconfirmed(b)) })
	x.Conclusion, x.Reruns = s.conclude(len(x.Causes)), e.reruns.Load()
	return x, nil
}

func (e *explainer) change(s *verdict.Step, by time.Duration) rerun.Change {
	change := rerun.Change{At: e.Window.To}
	change.AddDelay(s.Segment.Process, &s.Record, by)
	return change
}

// probe follows a delay only until the symptom would have shown, unless its verdict needs more.
func (e *explainer) probe(ctx context.Context, s *verdict.Step, by time.Duration) (*verdict.Outcome, error) {
	const aftermath = time.Second
	follow := e.story.Symptoms[len(e.story.Symptoms)-1].Time.Sub(s.Time) + by + aftermath
	e.tell(e.reruns.Add(1))
	o, err := e.Probe(ctx, e.change(s, by), follow)
	if errors.Is(err, simkernel.ErrFixedTimers) {
		return &verdict.Outcome{Verdict: verdict.Inconclusive, Reason: err.Error() + "."}, nil
	}
	if err == nil && o.Verdict == verdict.Inconclusive && o.Guess == nil && o.To.UnixMicro() < e.Window.To {
		e.tell(e.reruns.Add(1))
		return e.Probe(ctx, e.change(s, by), 0)
	}
	return o, err
}

// confirm gives a cure a whole verdict: with controls, and to the window's end. It returns nil if the symptom then shows after all.
func (e *explainer) confirm(ctx context.Context, c *cure) (*Cause, error) {
	var cause *Cause
	for _, by := range slices.Compact([]time.Duration{c.safeDelay(), c.found}) {
		o, err := e.Run(ctx, e.change(c.Step, by), e.story.Predicate)
		if err != nil {
			return nil, err
		}
		e.tell(e.reruns.Add(int64(1 + len(o.Controls))))
		if len(o.Symptom.Rerun) > 0 {
			continue
		}
		cause = &Cause{Message: c.ID, Threshold: c.least, RerunFlags: []string{"--delay", fmt.Sprint(c.ID, "=", by)}, Confirmed: o.Confirmed, Reason: o.Reason}
		if o.Confirmed {
			break
		}
	}
	if cause == nil {
		return nil, nil
	}
	return cause, e.describe(ctx, c, cause)
}
