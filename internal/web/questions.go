package web

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/window"
)

const (
	// maxEvents is as many as a diagram shows one by one.
	maxEvents = 5000
	// coneReach bounds how far from an event its past and future are followed.
	coneReach = 5 * time.Second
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
	in    *openWindow
	jobs  *jobs
	fleet *fleet // or nil
}

// questions lists all that the page can ask.
func (s *Server) questions() map[string]http.Handler {
	return map[string]http.Handler{
		"shelf":     call(s.listRegistry),
		"recording": call(s.recording),
		"pull":      call(s.pull),
		"start":     call(s.start),
		"explain":   call(s.explain),
		"report":    call(s.report),
		"diff":      call(s.diff),
		"verdict":   call(s.verdict),
		"outline":   aboutStory(s, (*asking).outline),
		"tile":      about(s, (*asking).tile),
		"slice":     about(s, (*asking).slice),
		"history":   aboutStory(s, (*asking).history),
		"event":     aboutStory(s, (*asking).event),
		"neighbour": about(s, (*asking).neighbour),
		"cones":     about(s, (*asking).cones),
		"trace":     about(s, (*asking).trace),
		"why":       about(s, (*asking).why),
		"state":     aboutStory(s, (*asking).state),
		"stacks":    aboutStory(s, (*asking).stacks),
		"locals":    aboutStory(s, (*asking).locals),
		"print":     aboutStory(s, (*asking).print),
	}
}

func about[A any](s *Server, answer func(*asking, context.Context) (A, error)) http.Handler {
	return call(func(ctx context.Context, m *meter, q question) (none A, err error) {
		v, err := s.resolve(ctx, m, q.ref)
		if err != nil {
			return none, err
		}
		return answer(&asking{question: q, meter: m, in: v, jobs: &s.jobs, fleet: s.fleet}, ctx)
	})
}

// aboutStory is about, for a question that a lazy window can answer by itself if it is of its own text or events.
func aboutStory[A any](s *Server, answer func(*asking, context.Context) (A, error)) http.Handler {
	return call(func(ctx context.Context, m *meter, q question) (none A, err error) {
		v, err := s.lookUp(q.Window)
		if err == nil && (len(q.Delays) > 0 || !v.holds(q.Event) && (q.Event.Life != "" || v.storyOf(q.Text) == nil)) {
			v, err = s.resolve(ctx, m, q.ref)
		}
		if err != nil {
			return none, err
		}
		return answer(&asking{question: q, meter: m, in: v, jobs: &s.jobs, fleet: s.fleet}, ctx)
	})
}

type registryAnswer struct {
	Windows []string          `json:"windows"`
	Given   map[string]string `json:"given"` // the addresses of those from the command line, by name
	Live    bool              `json:"live"`
	Scratch string            `json:"scratch"` // the file of scratch stores, if any
}

func (s *Server) listRegistry(context.Context, *meter, struct{}) (registryAnswer, error) {
	a := registryAnswer{Windows: []string{}, Given: map[string]string{}, Live: s.fleet != nil, Scratch: s.windowRegistry.scratchFile}
	for _, v := range s.windowRegistry.list() {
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
	o := outline{Dir: w.Dir(), From: w.From, To: w.To, Derived: w.Derived, Reruns: w.reports, Absent: w.Absent, Holes: w.Holes}
	// What a lazy window has not fetched is no loss: any question that needs it fetches it.
	for _, gap := range w.Missing {
		if gap.Cause != window.NotFetched {
			o.Missing = append(o.Missing, gap)
		}
	}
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
	return a.in.Slice(ctx, chosen, a.From, a.To, maxEvents)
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
