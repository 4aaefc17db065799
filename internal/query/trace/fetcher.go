package trace

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// Which processes a request reached is known only by tracing it, and a lazy window may lack them. So this file traces with
// what the window has, fetches the segments that the trace says it needs, and traces again, until no more can be fetched. The
// lazy window itself never changes: each round makes an extension of it.

// A Fetcher traces requests in a window that may be lazy, and fetches the segments that they reach.
type Fetcher struct {
	// Extend returns the extension of a lazy window that has a name and some segments. If it is nil, nothing is fetched.
	Extend func(ctx context.Context, lazy *window.Window, name string, wanted func(*window.Segment) bool) (*window.Window, error)
	// ExtendImageless is the same for an extension that is Imageless.
	ExtendImageless func(ctx context.Context, lazy *window.Window, name string, wanted func(*window.Segment) bool) (*window.Window, error)
	// AllLogs returns a window that has every log of a lazy one's time, for a Tracer's Whole. It may be nil.
	// Done is called once that has been read, and returns why some of it could not be.
	AllLogs func(ctx context.Context, lazy *window.Window) (_ *window.Window, done func() error, _ error)
	// Source returns that of a lazy window's plan, from which a few logs are read to see where a proxy passed a request. It may be nil.
	Source   func(lazy *window.Window, plan *window.Manifest) window.Source
	Progress func(done, total uint64) // as a Tracer's
	// Elsewhere replays the segments of a window that is Imageless, given the lazy one that has its plan. It may be nil.
	Elsewhere func(lazy *window.Window) Elsewhere

	shared *sharedTracer // or nil
}

// A sharedTracer follows a search from window to window.
type sharedTracer struct{ *Tracer }

func (s *sharedTracer) of(in *inspect.Inspector) *Tracer {
	if s.Tracer == nil || s.in.Window != in.Window {
		s.Tracer = s.moveTo(in)
	}
	return s.Tracer
}

// Sharing returns a Fetcher that hears the replays of a search, and need not repeat them.
func (f Fetcher) Sharing(q *inspect.Search) Fetcher {
	f.shared = new(sharedTracer)
	q.Replay = func(ctx context.Context, in *inspect.Inspector, o replay.Options) error {
		return f.shared.of(in).share(ctx, o)
	}
	return f
}

// connect gives the tracer of an Imageless window its Elsewhere, and loads what a shared search has replayed there.
func (f Fetcher) connect(ctx context.Context, t *Tracer, lazy *window.Window) error {
	if !t.in.Imageless || f.Elsewhere == nil {
		return nil
	}
	t.elsewhere = f.Elsewhere(lazy)
	return t.Load(ctx, replay.Options{Only: func(s *window.Segment) bool { return f.shared != nil && t.isUnread(s) && t.elsewhere.HasSearched(s) }})
}

// Prepare does ahead of Story what can be done once a lazy window has been searched. The Fetcher must be Sharing that search.
func (f Fetcher) Prepare(ctx context.Context, in *inspect.Inspector) {
	_ = f.connect(ctx, f.shared.of(in), in.Window) // Story meets any error again
}

// Ask calls ask with a Tracer of w, which is lazy or one of its extensions. It fetches those of the traces' needs
// that pass a test, if any can be fetched, and asks again. It returns the window that was asked last.
func (f Fetcher) Ask(ctx context.Context, lazy, w *window.Window, fetches func(Need) bool, ask func(*Tracer) error) (_ *inspect.Inspector, failure error) {
	chosen := map[format.EventID]bool{}
	latest := cmp.Or(f.shared, new(sharedTracer))
	var logs *Tracer
	var doneWithLogs func() error
	defer func() {
		if logs != nil {
			failure = cmp.Or(doneWithLogs(), failure)
		}
	}()
	known := loadReceivers(lazy)
	for {
		tracer := latest.of(inspect.New(w))
		tracer.Progress, tracer.Whole, tracer.receivers = f.Progress, logs, known
		tracer.countPlan(lazy)
		if err := f.connect(ctx, tracer, lazy); err != nil {
			return nil, err
		}
		in, answer := tracer.in, ask(tracer)
		if !w.IsLazy() || f.Extend == nil || ctx.Err() != nil {
			return in, answer
		}
		if len(tracer.relayed) > 0 && f.Source != nil {
			if err := known.find(ctx, f, tracer.elsewhere, lazy, slices.Collect(maps.Keys(tracer.relayed))); err != nil {
				return nil, err
			}
			clear(tracer.relayed)
			answer = ask(tracer)
		}
		name, grows, err := chooseNeeded(lazy, w, tracer.Needs, fetches, chosen)
		if err == nil && !grows && tracer.NeedsLogs && logs == nil && f.AllLogs != nil {
			var all *window.Window
			if all, doneWithLogs, err = f.AllLogs(ctx, lazy); err != nil {
				return nil, err
			}
			logs = New(inspect.New(all))
			tracer.Whole = logs
			answer = ask(tracer)
			name, grows, err = chooseNeeded(lazy, w, tracer.Needs, fetches, chosen)
		}
		if err != nil {
			return nil, err
		}
		if !grows {
			return in, answer
		}
		extend, kind := f.Extend, "trace-"
		if w.Imageless {
			extend, kind = f.ExtendImageless, "trace-logs-"
		}
		w, err = extend(ctx, lazy, kind+format.Sum(name).String()[:16], func(s *window.Segment) bool { return chosen[firstEvent(s)] })
		if err != nil {
			return nil, err
		}
	}
}

// chooseNeeded adds to chosen the segments that w holds, and those of the needs that pass a test. It returns a text
// that stands for them all, and reports whether w lacks any.
func chooseNeeded(lazy, w *window.Window, needs map[Need]bool, fetches func(Need) bool, chosen map[format.EventID]bool) (name []byte, grows bool, err error) {
	if !mayLack(w, needs, fetches) {
		return nil, false, nil
	}
	plan, err := lazy.SharedPlan()
	if err != nil {
		return nil, false, err
	}
	for _, p := range plan.Processes {
		for _, s := range p.Segments {
			held := w.Holds(s) || chosen[firstEvent(s)]
			needed := !held && isNeeded(s, needs, fetches)
			grows = grows || needed
			if held || needed {
				chosen[firstEvent(s)] = true
				name = fmt.Appendln(name, firstEvent(s))
			}
		}
	}
	return name, grows, nil
}

// mayLack reports whether a window's plan, which is as large as the fleet, could have more of any need that counts.
func mayLack(w *window.Window, needs map[Need]bool, counts func(Need) bool) bool {
	for need := range needs {
		p := w.Process(need.Process)
		if counts(need) && (p == nil || need.From < w.From || w.Lacks(p, need.From, need.To)) {
			return true
		}
	}
	return false
}

func firstEvent(s *window.Segment) format.EventID { return s.Process.Event(s.First) }

func isNeeded(s *window.Segment, needs map[Need]bool, counts func(Need) bool) bool {
	for need := range needs {
		if need.Covers(s) && counts(need) {
			return true
		}
	}
	return false
}

// A Story is a history with the requests that its events belong to.
type Story struct {
	*inspect.History
	Traces []*Trace `json:"traces"`
	// Untraced counts the events that hold the text and are in none of those: background work, and any past the limit.
	Untraced int `json:"untraced"`
	// Inspector has every event: its window is the History's, or an extension of that.
	Inspector *inspect.Inspector `json:"-"`
}

// Story adds its requests to a history, and their other messages to its events.
func (f Fetcher) Story(ctx context.Context, h *inspect.History) (*Story, error) {
	var holding []format.EventID
	listed, traced := map[format.EventID]bool{}, map[format.EventID]bool{}
	for _, m := range h.Events {
		if listed[m.ID] = true; !m.Linking {
			holding = append(holding, m.ID)
		}
	}
	t := &Story{History: h}
	in, err := f.Ask(ctx, h.Window, h.Window, func(n Need) bool { return n.Certain }, func(tracer *Tracer) (err error) {
		t.Traces, err = tracer.Traces(ctx, holding[:min(len(holding), threshold.Of.MostTraced)])
		return err
	})
	if err != nil {
		return nil, err
	}
	t.Inspector = in
	for i := 0; in.Window != h.Window && i < len(h.Events); i++ { // each window corrects its stamps for itself
		m := &h.Events[i]
		e, err := in.Event(m.ID)
		if err != nil {
			return nil, err
		}
		m.Time, m.Record.Time = e.Time, e.Record.Time
	}
	t.Traces = slices.DeleteFunc(t.Traces, func(request *Trace) bool {
		if !isSharedStream(&request.Spans[0], holding) {
			return false
		}
		for _, s := range request.Spans {
			for _, id := range s.Events {
				listed[id] = listed[id] && slices.Contains(holding, id)
			}
		}
		return true
	})
	h.Events = slices.DeleteFunc(h.Events, func(m inspect.Message) bool { return !listed[m.ID] })
	var others []format.EventID
	spans := map[format.EventID]*Span{}
	for _, request := range t.Traces {
		for _, s := range request.Spans {
			for _, m := range s.Marks {
				traced[m.ID] = true
			}
			for _, id := range s.Events {
				if !listed[id] && !traced[id] {
					others, spans[id] = append(others, id), &s
				}
				traced[id] = true
			}
		}
	}
	isTraced := func(id format.EventID) bool { return traced[id] }
	h.Unfinished = append(slices.Clip(h.Unfinished), pastTheLimit(holding, isTraced)...)
	t.Untraced = len(slices.DeleteFunc(holding, isTraced))
	linking, err := in.LinkingMessages(others)
	h.Events = append(h.Events, nameOperations(linking, spans, h.Events)...)
	slices.SortStableFunc(h.Events, func(a, b inspect.Message) int { return causal.Compare(a.Stamp(), b.Stamp()) })
	return t, err
}

// nameOperations gives each of some messages of a store its span's request or answer. One that took several writes or reads is shown
// once, at the last of those, unless the history lists one already. The others are parts.
func nameOperations(linking []inspect.Message, spans map[format.EventID]*Span, listed []inspect.Message) []inspect.Message {
	type half struct {
		first format.EventID // of its span
		kind  inspect.Kind
	}
	kinds, isShown := map[format.EventID]inspect.Kind{}, map[half]bool{}
	for _, m := range listed {
		kinds[m.ID] = m.Kind
	}
	for i := range slices.Backward(linking) {
		m, s := &linking[i], spans[linking[i].ID]
		if s.Protocol == "" {
			continue
		}
		own := half{s.Events[0], m.Kind}
		m.Protocol, m.Method = s.Protocol, &s.Method
		m.Part = isShown[own] || slices.ContainsFunc(s.Events, func(id format.EventID) bool { return kinds[id] == m.Kind })
		switch isShown[own] = true; {
		case m.Part:
			m.Body = new("")
		case m.Kind == inspect.Deliver:
			m.Body = new(cmp.Or(s.Answer, s.Outcome))
		default:
			m.Body = &s.Statement
		}
	}
	return linking
}

// pastTheLimit says, as in a History's Unfinished, which of its hits the limit has left untraced.
func pastTheLimit(holding []format.EventID, isTraced func(format.EventID) bool) []string {
	left := slices.DeleteFunc(slices.Clone(holding[min(len(holding), threshold.Of.MostTraced):]), isTraced)
	if len(left) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("in the requests of %d events, from %v on: only the first %d that hold the text are traced, so those requests' other messages are not listed; search for rarer text, or give one of them to `reprise trace`",
		len(left), left[0], threshold.Of.MostTraced)}
}

// Races returns the races of a history, and then makes it a Story. Its other messages show where there may be more.
func (f Fetcher) Races(ctx context.Context, in *inspect.Inspector, h *inspect.History) (inspect.Races, *Story, error) {
	tried := slices.Clone(h.Events)
	races, err := in.Races(tried)
	if err != nil {
		return races, nil, err
	}
	story, err := f.Story(ctx, h)
	if err == nil {
		races.NoteUntried(tried, h.Events)
	}
	return races, story, err
}

// isSharedStream reports whether a trace's root is a stream that was not opened for a story, such as one of replication.
// Its other items belong to other stories.
func isSharedStream(root *Span, holding []format.EventID) bool {
	messages := len(root.Events)
	for _, m := range root.Marks {
		if m.Kind == "timer" {
			messages--
		}
	}
	return messages > 2 && !slices.Contains(holding, root.Events[0])
}
