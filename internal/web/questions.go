package web

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/window"
)

const (
	// mostEvents is as many as a diagram shows one by one.
	mostEvents = 5000
	// coneReach bounds how far from an event its past and future are followed.
	coneReach = 5 * time.Second
	// A search from a time goes no further than the first of these, and ends when the text has been absent for the second.
	huntWithin, huntGap = 10 * time.Minute, 10 * time.Second
)

// A question is about one window. Each sort uses the fields that it needs. Times are in µs.
type question struct {
	ref
	Text      string         `json:"q"`
	Near      int64          `json:"near,string"`
	Event     format.EventID `json:"event"`
	Other     format.EventID `json:"other"`
	From      int64          `json:"from"`
	To        int64          `json:"to"`
	Step      int64          `json:"step"` // a tile's bucket, or how many events to move
	Processes []string       `json:"processes"`
	Goroutine int64          `json:"goroutine"`
	Frame     int            `json:"frame"`
}

// An asking is a question, with the window that it names and the meter that it reports to.
type asking struct {
	question
	*meter
	in   *volume
	jobs *jobs
}

// questions lists all that the page can ask.
func (s *Server) questions() map[string]http.Handler {
	return map[string]http.Handler{
		"shelf":     call(s.listShelf),
		"recording": call(s.recording),
		"pull":      call(s.pull),
		"diff":      call(s.diff),
		"verdict":   call(s.verdict),
		"outline":   about(s, (*asking).outline),
		"tile":      about(s, (*asking).tile),
		"slice":     about(s, (*asking).slice),
		"history":   about(s, (*asking).history),
		"event":     about(s, (*asking).event),
		"neighbour": about(s, (*asking).neighbour),
		"cones":     about(s, (*asking).cones),
		"trace":     about(s, (*asking).trace),
		"why":       about(s, (*asking).why),
		"state":     about(s, (*asking).state),
		"stacks":    about(s, (*asking).stacks),
		"locals":    about(s, (*asking).locals),
		"print":     about(s, (*asking).print),
	}
}

func about[A any](s *Server, answer func(*asking, context.Context) (A, error)) http.Handler {
	return call(func(ctx context.Context, m *meter, q question) (none A, err error) {
		v, err := s.resolve(ctx, m, q.ref)
		if err != nil {
			return none, err
		}
		return answer(&asking{question: q, meter: m, in: v, jobs: &s.jobs}, ctx)
	})
}

type shelfAnswer struct {
	Windows []string          `json:"windows"`
	Given   map[string]string `json:"given"` // the addresses of those from the command line, by name
	Live    bool              `json:"live"`
}

func (s *Server) listShelf(context.Context, *meter, struct{}) (shelfAnswer, error) {
	a := shelfAnswer{Windows: []string{}, Given: map[string]string{}, Live: s.fleet != nil}
	for _, v := range s.shelf.list() {
		a.Windows = append(a.Windows, v.address())
		if v.wasGiven {
			a.Given[v.name] = v.address()
		}
	}
	return a, nil
}

// An outline is what a window's manifest says, less its chunks.
type outline struct {
	Dir       string          `json:"dir"`
	From      int64           `json:"from"`
	To        int64           `json:"to"`
	Derived   string          `json:"derived"`
	Reruns    []*rerun.Report `json:"reruns"`
	Absent    []string        `json:"absent"`
	Missing   []window.Gap    `json:"missing"`
	Holes     []window.Hole   `json:"holes"`
	Processes []life          `json:"processes"`
}

type life struct {
	Name    string `json:"name"`
	Service string `json:"service"`
	Cluster string `json:"cluster"`
	Host    string `json:"host"`
	From    int64  `json:"from"`
	To      int64  `json:"to"`
}

func (a *asking) outline(context.Context) (outline, error) {
	w := a.in
	o := outline{Dir: w.Dir(), From: w.From, To: w.To, Derived: w.Derived, Reruns: w.reports, Absent: w.Absent, Missing: w.Missing, Holes: w.Holes}
	for _, p := range w.Processes {
		o.Processes = append(o.Processes, life{p.Name, p.Service, p.Cluster, p.Host, p.Segments[0].From, p.Segments[len(p.Segments)-1].To})
	}
	return o, nil
}

func (a *asking) tile(ctx context.Context) (*inspect.Tile, error) {
	return a.in.Tile(ctx, a.From, a.Step, inspect.TileBudget)
}

func (a *asking) slice(ctx context.Context) ([]inspect.Message, error) {
	chosen := slices.DeleteFunc(slices.Clone(a.in.Processes), func(p *window.Process) bool { return !slices.Contains(a.Processes, p.Name) })
	return a.in.Slice(ctx, chosen, a.From, a.To, mostEvents)
}

type history struct {
	*inspect.History
	inspect.Races
}

// history searches the whole window, or if it is told roughly when, outwards from there.
func (a *asking) history(ctx context.Context) (history, error) {
	return once(ctx, a.jobs, a.meter, a.in.key("history", a.Text, fmt.Sprint(a.Near)), func(ctx context.Context, m *meter) (h history, err error) {
		q := inspect.Search{Text: a.Text, Most: mostEvents, Remember: true, Progress: m.of("Replaying, to read every message")}
		if a.Near == 0 {
			h.History, err = a.in.History(ctx, q)
		} else {
			h.History, err = inspect.Trace(ctx, q, inspect.Hunt{Reach: a.in.Around(a.Near), Around: a.Near, Within: huntWithin, Gap: huntGap, SpareEvents: inspect.SpareEvents})
		}
		if err != nil {
			return h, err
		}
		m.of("Looking for races")
		if h.Races, err = a.in.Races(h.Events); err != nil {
			return h, err
		}
		h.Events, err = a.in.WithMarks(h.Events)
		return h, err
	})
}

func (a *asking) trace(ctx context.Context) (*trace.Trace, error) {
	return once(ctx, a.jobs, a.meter, a.in.key("trace", a.Event.String()), func(ctx context.Context, m *meter) (*trace.Trace, error) {
		tracer := trace.New(a.in.Inspector)
		tracer.Progress = m.of("Replaying, to follow the request")
		return tracer.Trace(ctx, a.Event)
	})
}

func (a *asking) event(context.Context) (m inspect.Message, err error) {
	if m.Event, err = a.in.Event(a.Event); err == nil {
		err = a.in.MarkOrder(&m.Event)
	}
	if err != nil {
		return m, err
	}
	links, err := a.in.Link([]inspect.Event{m.Event})
	if err == nil {
		m.Links = links[0]
	}
	return m, err
}

func (a *asking) neighbour(context.Context) (format.EventID, error) {
	e, err := a.in.Event(a.Event)
	if err != nil {
		return e.ID, err
	}
	id, err := a.in.Neighbour(e, inspect.Step{Count: int(a.Step), Kinds: inspect.UsualKinds})
	if errors.Is(err, inspect.ErrEdge) {
		return e.ID, nil
	}
	return id, err
}

func (a *asking) cones(ctx context.Context) (*inspect.Cones, error) {
	e, err := a.in.Event(a.Event)
	if err != nil {
		return nil, err
	}
	return a.in.Cones(ctx, e, max(a.From, e.Time.Add(-coneReach).UnixMicro()), min(a.To, e.Time.Add(coneReach).UnixMicro()))
}

func (a *asking) why(ctx context.Context) (*inspect.Explanation, error) {
	first, err := a.in.Event(a.Event)
	second, other := a.in.Event(a.Other)
	if err = errors.Join(err, other); err != nil {
		return nil, err
	}
	if a.Text == "" {
		return a.in.Why(first, second)
	}
	story, err := a.history(ctx)
	if err != nil {
		return nil, err
	}
	return a.in.Why(first, second, story.Events...)
}
