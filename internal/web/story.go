package web

import (
	"context"
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/scope"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/threshold"
)

// A search from a time goes no further than the first of these, and ends when the text has been absent for the second.
const huntWithin, huntGap = 10 * time.Minute, 10 * time.Second

type history struct {
	*trace.Story
	inspect.Races
}

// history searches the whole window, or if it is told roughly when, outwards from there. It then traces the requests that it has found.
func (a *asking) history(ctx context.Context) (history, error) {
	return once(ctx, a.jobs, a.meter, a.in.key("history", a.Text, fmt.Sprint(a.Near)), func(ctx context.Context, m *meter) (h history, err error) {
		found, err := a.search(ctx, m)
		if err != nil {
			return h, err
		}
		m.of("Looking for races")
		fetcher := trace.Fetcher{Progress: m.of("Replaying, to follow each request")}
		if a.fleet != nil {
			fetcher.Extend = a.fleet.extender(m)
		}
		if h.Races, h.Story, err = fetcher.Races(ctx, a.in.Inspector, found); err != nil {
			return h, err
		}
		for i := range h.Races.Races {
			race := &h.Races.Races[i]
			race.Unsure = race.Unsure || a.in.IsLazy() // a cause may have passed through a process that it lacks
		}
		if a.in.IsLazy() && a.fleet != nil { // so that a search for the cause need not fetch the rest
			if err := scope.ExtentOf(a.Text, h.Events, h.Traces).NoteIn(a.in.Window); err != nil {
				return h, err
			}
		}
		h.Events, err = h.Inspector.WithMarks(h.Events)
		return h, err
	})
}

// search returns a history that the caller may change.
func (a *asking) search(ctx context.Context, m *meter) (*inspect.History, error) {
	if story := a.in.storyOf(a.Text); story != nil {
		own := *story
		own.Events = slices.Clone(own.Events)
		return &own, nil
	}
	q := inspect.Search{Text: a.Text, Most: maxEvents, Remember: true, Progress: m.of("Replaying, to read every message")}
	if a.Near == 0 {
		return a.in.History(ctx, q)
	}
	return inspect.Trace(ctx, q, inspect.Hunt{Reach: a.in.Around(a.Near), Around: a.Near, Within: huntWithin, Gap: huntGap, SpareEvents: threshold.Of.SpareEvents})
}

func (a *asking) trace(ctx context.Context) (*trace.Trace, error) {
	return once(ctx, a.jobs, a.meter, a.in.key("trace", a.Event.String()), func(ctx context.Context, m *meter) (*trace.Trace, error) {
		tracer := trace.New(a.in.Inspector)
		tracer.Progress = m.of("Replaying, to follow the request")
		return tracer.Trace(ctx, a.Event)
	})
}
