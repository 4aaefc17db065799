package verdict

import (
	"cmp"
	"context"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
)

// An Account is all that was said in one window, and which of that is a story's. Package incident makes a test of it.
type Account struct {
	Said     []inspect.Message
	Symptoms []Sighting
	// InStory has the events of Said that come of the story's requests and timers.
	InStory map[format.EventID]bool
	// Wakeups are the background timers. Those that led to the story's events are in Timers too.
	Wakeups, Timers []Sighting
	// Sleeps are the timers of the requests' own work.
	Sleeps []Sighting
	// Ended has the processes that exited, and Faults the injected ones that befell the story's messages.
	Ended  []Sighting
	Faults []inspect.Event
	// Pending has in words, by service, the work that the story's requests have left unfinished.
	Pending map[string][]string
	// Undecoded are the messages whose bodies may hide the symptom.
	Undecoded []format.EventID
}

// A Sighting is an event, with its text if it has any.
type Sighting struct {
	ID      format.EventID
	Process string
	Time    int64
	Text    string
	Sleeper trace.Sleeper // of a timer, in an account that is traced
}

// AccountOf replays a window for its account. InStory, Timers, Faults, Pending and the links of Said are filled in only if it is to be traced.
func AccountOf(ctx context.Context, in *inspect.Inspector, p Predicate, traced bool) (_ *Account, err error) {
	r, a := newRun(in, 0), &Account{InStory: map[format.EventID]bool{}}
	if a.Said, err = in.FindIn(ctx, in.Window, inspect.Search{To: in.To, WholeBodies: true, Streams: true, Covered: &r.coverage}); err != nil {
		return nil, err
	}
	for i := range a.Said {
		r.hear(&a.Said[i], p)
	}
	for _, s := range r.symptoms {
		a.Symptoms = append(a.Symptoms, Sighting{ID: s.ID, Process: s.Process, Time: s.Record.Time, Text: s.text})
	}
	if traced {
		r.tracer = func() (*trace.Tracer, error) {
			t := trace.New(in)
			return t, t.LoadAll(ctx)
		}
	}
	t, err := r.readTimeline()
	if err != nil {
		return nil, err
	}
	for _, process := range in.Processes {
		if at, ended := t.ended[process.ID]; ended {
			a.Ended = append(a.Ended, Sighting{Process: process.Name, Time: at})
		}
	}
	for _, s := range t.between(0, never) {
		if fired := (Sighting{ID: s.id(), Process: s.process.Name, Time: s.time, Sleeper: s.sleeper}); s.kind == timer && s.call == nil {
			a.Wakeups = append(a.Wakeups, fired)
		} else if s.kind == timer {
			a.Sleeps = append(a.Sleeps, fired)
		}
	}
	if a.Undecoded = r.coverage.UndecodedBodies(); !traced {
		return a, nil
	}
	a.Pending = map[string][]string{}
	for _, w := range t.livePending() {
		if service := w.request.process.Service; p.About == "" || r.story[w.request.id()] != 0 {
			a.Pending[service] = append(a.Pending[service], w.Describe(w.request.id()))
		}
	}
	return a, cmp.Or(a.link(in), a.findStory(r))
}

func (a *Account) link(in *inspect.Inspector) error {
	events := make([]inspect.Event, len(a.Said))
	for i, m := range a.Said {
		if !m.Part {
			events[i] = m.Event
		}
	}
	links, err := in.Link(events)
	for i := range links {
		a.Said[i].Links = links[i]
	}
	return err
}

func (a *Account) findStory(r *run) error {
	work := newWorkSet(r)
	if err := work.add(r.storyEvents()); err != nil {
		return err
	}
	for _, s := range work.between(0, never) {
		held, _, err := work.holds(s)
		if err != nil {
			return err
		}
		if a.InStory[s.id()] = held; held && s.kind == inspect.Fault {
			e, err := r.in.Event(s.id())
			if err != nil {
				return err
			}
			a.Faults = append(a.Faults, e)
		}
	}
	a.Timers = slices.DeleteFunc(slices.Clone(a.Wakeups), func(s Sighting) bool { return !a.InStory[s.ID] })
	return nil
}
