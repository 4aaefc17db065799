package verdict

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
)

// A Story is what led up to a symptom in the recording.
type Story struct {
	// Predicate has an About if one was given or found.
	Predicate
	Symptoms []inspect.Event
	Text     string // of the first
	// Steps are the messages, timers and lines of output that may have led to the first symptom, in order of time.
	Steps []Step
	// Rivals are the other requests and background timers that came before it. Any of them may have raced
	// with the story without holding its text. Those in the story's own processes come first, and then the latest.
	Rivals []Step
	// MoreRivals counts those that are left out of that list.
	MoreRivals int
	// End is the time of the story's last event, which may follow the symptom.
	End time.Time
	// Alarm is the request from the outside, or the timer, whose work raised the symptom. IsAudit says that it is a request, which may only have looked.
	Alarm   inspect.Event
	IsAudit bool
}

// A Step is one event of a story.
type Step struct {
	inspect.Event
	// Starts are the requests and timers that led to it, from that of its own process back to the one from the outside.
	Starts []format.EventID
	// Said is the statement or the answer, if the event has a Protocol.
	Said string
}

// ErrNoSymptom is returned by Story.
var ErrNoSymptom = errors.New("the window does not have the symptom, so there is nothing to explain")

// Story finds the symptom in the recording, and what led up to it. With no About, it picks out the story of the first match.
func (r *Rerunner) Story(ctx context.Context, p Predicate) (*Story, error) {
	if err := r.observeRecording(ctx, r.Window.From, p); err != nil {
		return nil, err
	}
	recorded := r.recorded
	if len(recorded.symptoms) == 0 {
		return nil, ErrNoSymptom
	}
	if p.About == "" {
		if p.About = recorded.subjectOf(recorded.symptoms[0]); p.About != "" {
			return r.Story(ctx, p)
		}
	}
	story := &Story{Predicate: p, Text: strings.TrimSpace(recorded.symptoms[0].text)}
	for _, s := range recorded.symptoms {
		story.Symptoms = append(story.Symptoms, s.Event)
	}
	chains, err := recorded.involved(p.About == "")
	if err != nil {
		return nil, err
	}
	for _, s := range recorded.timeline.between(r.Window.From, story.Symptoms[0].Record.Time) {
		if chains[s.owner()] == nil {
			continue
		}
		e, err := r.Window.Event(s.id())
		if err != nil {
			return nil, err
		}
		step := Step{Event: e}
		if m := recorded.statements[e.ID]; m != nil {
			step.Event, step.Said = m.Event, *m.Body
		}
		for _, start := range chains[s.owner()] {
			step.Starts = append(step.Starts, start.id())
		}
		story.Steps = append(story.Steps, step)
	}
	if err := recorded.findRivals(story, chains); err != nil {
		return nil, err
	}
	first := story.Symptoms[0]
	story.End = time.UnixMicro(slices.Max(append(slices.Collect(maps.Values(recorded.story)), first.Record.Time)))
	chain := chains[recorded.timeline.at(first.Segment.Process, first.Record.Seq).owner()]
	root := chain[len(chain)-1]
	story.IsAudit = root.call != nil && root.call.serves
	story.Alarm, err = r.Window.Event(root.id())
	return story, err
}

// findRivals fills in those of a story, given its own work.
func (r *run) findRivals(story *Story, chains map[*step][]*step) error {
	const most = 24
	elsewhere := map[string]int{}
	for _, p := range r.in.Processes {
		elsewhere[p.Name] = 1
	}
	for own := range chains {
		elsewhere[own.process.Name] = 0
	}
	rivals := slices.DeleteFunc(r.timeline.between(r.in.From, story.Symptoms[0].Record.Time), func(s *step) bool {
		isRequest := s.kind == inspect.Deliver && s.owner() == s && (s.call == nil || s.call.serves)
		return chains[s.owner()] != nil || !isRequest && (s.kind != timer || s.call != nil)
	})
	slices.SortStableFunc(rivals, func(a, b *step) int {
		return cmp.Or(elsewhere[a.process.Name]-elsewhere[b.process.Name], cmp.Compare(b.time, a.time))
	})
	story.MoreRivals = max(len(rivals)-most, 0)
	for _, s := range rivals[:len(rivals)-story.MoreRivals] {
		e, err := r.in.Event(s.id())
		if err != nil {
			return err
		}
		story.Rivals = append(story.Rivals, Step{Event: e, Starts: []format.EventID{e.ID}})
	}
	return nil
}

// owner is the request or the background timer whose work a step is part of, within its process.
func (s *step) owner() *step {
	start := s.start()
	if start.call != nil && start.call.serves {
		return start.call.request
	}
	return start
}

// between returns the steps of all processes from one time through another, in order.
func (t *timeline) between(from, to int64) (all []*step) {
	for _, id := range slices.Sorted(maps.Keys(t.steps)) {
		for _, s := range t.steps[id] {
			if from <= s.time && s.time <= to {
				all = append(all, s)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b *step) int { return cmp.Compare(a.time, b.time) })
	return all
}

// involved returns the requests and timers whose work holds the story's text or led to the first symptom, each with those that led to it.
// If no text names the story, a rival may be any request that was being served beside one of those.
func (r *run) involved(nameless bool) (map[*step][]*step, error) {
	t, first := r.timeline, r.symptoms[0]
	chains := map[*step][]*step{}
	add := func(s *step) error {
		if chains[s.owner()] != nil {
			return nil
		}
		starts, err := t.trace(s)
		starts = slices.Compact(append([]*step{s.owner()}, starts...))
		for i, start := range starts {
			chains[start] = starts[i:]
		}
		return err
	}
	if err := add(t.at(first.Segment.Process, first.Record.Seq)); err != nil {
		return nil, err
	}
	alarm := slices.Collect(maps.Keys(chains))
	for _, s := range t.between(r.from, first.Record.Time) {
		overlaps := func(a *step) bool {
			return a.call != nil && s.call != nil && s.call.serves && s.process.Service == a.process.Service && s.time <= a.call.ended && a.time <= s.call.ended
		}
		if r.story[s.id()] != 0 || nameless && slices.ContainsFunc(alarm, overlaps) {
			if err := add(s); err != nil {
				return nil, err
			}
		}
	}
	return chains, nil
}
