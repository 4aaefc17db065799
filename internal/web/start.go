package web

import (
	"context"
	"errors"
	"os"
	"regexp"
	"time"

	"reprise.dev/reprise/internal/alerts"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pastedtime"
	"reprise.dev/reprise/internal/query/fleetsearch"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

var eventForm = regexp.MustCompile(`^\S+\.[0-9a-f]{6,}\.\d+$`)

// A startQuestion is what was typed on the landing page.
type startQuestion struct {
	Text string `json:"q"`    // any text, or an event's id
	When string `json:"when"` // as people paste times; empty for now
}

// A destination is the view that answers it.
type destination struct {
	Window string `json:"w"`
	Text   string `json:"q,omitempty"`
	Event  string `json:"e,omitempty"`
}

// start finds a text or an event in the fleet's recording.
func (s *Server) start(ctx context.Context, m *meter, q startQuestion) (*destination, error) {
	when, err := pastedtime.Parse(q.When, time.Now())
	switch {
	case err != nil:
		return nil, err
	case s.fleet == nil:
		return nil, errNoFleet
	case q.Text == "":
		return nil, errors.New("type an id, or part of a log line")
	}
	if id, err := format.ParseEventID(q.Text); err == nil && eventForm.MatchString(q.Text) {
		return s.startAtEvent(ctx, m, id, when)
	}
	v, err := s.searchFleet(ctx, m, q.Text, when)
	if err != nil {
		return nil, err
	}
	return &destination{Window: v.address(), Text: q.Text}, nil
}

// startAtEvent looks in the windows that are open, and then pulls the minute around a time.
func (s *Server) startAtEvent(ctx context.Context, m *meter, id format.EventID, when time.Time) (*destination, error) {
	for _, v := range s.windowRegistry.list() {
		if v.holds(id) && v.Derived == "" {
			return &destination{Window: v.address(), Event: id.String()}, nil
		}
	}
	to := min(when.Add(30*time.Second).UnixMicro(), time.Now().UnixMicro())
	address, err := s.pull(ctx, m, pullQuestion{From: to - time.Minute.Microseconds(), To: to, Partial: true})
	return &destination{Window: address, Event: id.String()}, err
}

// searchFleet makes a lazy window, as `reprise history -o` does.
func (s *Server) searchFleet(ctx context.Context, m *meter, text string, when time.Time) (*openWindow, error) {
	c, err := catalog.Open(s.fleet.config)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	dir, err := s.windowRegistry.place(pulledPrefix)
	if err != nil {
		return nil, err
	}
	const gap = 5 * time.Second
	story, err := fleetsearch.Search{
		Search:  inspect.Search{Text: text, Most: maxEvents, Remember: true, Progress: m.of("Searching the hosts, and replaying what they find")},
		Hunt:    inspect.Hunt{Around: when.UnixMicro(), Within: alerts.Before, Gap: gap, SpareEvents: threshold.Of.SpareEvents},
		Request: request(dir, m),
	}.Run(ctx, c)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	v := s.windowRegistry.add(story.Window, false)
	v.story.Store(story)
	return v, nil
}

func (v *openWindow) holds(id format.EventID) bool {
	s, err := v.Locate(id)
	return err == nil && s.Last > s.Checkpoint // a lazy window may have a checkpoint without the events that follow
}

// storyOf returns the history that a lazy window was made for, if that is of a text.
func (v *openWindow) storyOf(text string) *inspect.History {
	if story := v.story.Load(); story != nil && story.Text == text {
		return story
	}
	return nil
}

// whole returns v or, if that is lazy, a window with every process of its time.
func (s *Server) whole(ctx context.Context, m *meter, v *openWindow) (*openWindow, error) {
	if !v.IsLazy() {
		return v, nil
	}
	return s.derive(ctx, m, v.key("whole"), func(ctx context.Context, m *meter) (*openWindow, error) {
		if s.fleet == nil {
			return nil, errNoFleet
		}
		w, err := s.fleet.extender(m)(ctx, v.Window, "whole", nil)
		if err != nil {
			return nil, err
		}
		return &openWindow{Inspector: inspect.New(w), name: v.name}, nil
	})
}

// extender returns a function that fetches the wanted segments as an extension of a lazy window. If wanted is nil, it fetches all.
func (f *fleet) extender(m *meter) func(ctx context.Context, lazy *window.Window, name string, wanted func(*window.Segment) bool) (*window.Window, error) {
	return func(ctx context.Context, lazy *window.Window, name string, wanted func(*window.Segment) bool) (*window.Window, error) {
		c, err := catalog.Open(f.config)
		if err != nil {
			return nil, err
		}
		defer c.Close()
		tell := m.of("Fetching more processes")
		here := task.InProcess(func() (task.Fleet, error) { return catalog.Open(f.config) })
		defer here.Close()
		return lazy.Extension(ctx, name, func(plan *window.Manifest) (window.Source, error) {
			if wanted != nil {
				rebuild := replay.RebuildFor(plan.Clone(), func() (*task.Dealer, error) { return here, nil }, tell)
				plan.Choose(window.Choice{Segments: wanted, Frames: c.Frames(), Rebuild: rebuild})
			}
			return c.SourceOf(ctx, plan, func(chunks, of int, _ int64) { tell(uint64(chunks), uint64(of)) })
		})
	}
}
