package replay_test

import (
	"context"
	"encoding/json"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/fleetsearch"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/window"
)

func TestARemoteReplaysEachProcessAlone(t *testing.T) {
	w := replaytest.Relay(t).Window
	for lost, name := range []string{"", w.Processes[1].Name} {
		o := replay.Open(t, w, func(s *window.Segment) bool { return s.Process.Name == name })
		var forOne uint64
		for _, p := range o.Pulled.Processes {
			forOne = max(forOne, must.Get(replay.Afford(o.Pulled, p.Segments, 0, 1<<40)))
		}
		if _, err := replay.Run(t.Context(), o.Pulled, replay.Options{Memory: forOne}); err == nil {
			t.Fatal("all the processes fit in the memory of one")
		}
		want := must.Get(replay.Run(t.Context(), o.Pulled, replay.Options{}))
		if got, err := replay.Run(t.Context(), o.Remote, replay.Options{Memory: forOne}); err != nil || got.Counts != want.Counts {
			t.Errorf("with %d caches lost, it gives %+v, %v", lost, got, err)
		}
	}
}

func TestASearchThatIsDealtFindsWhatAPulledWindowsDoes(t *testing.T) {
	w := replaytest.Relay(t).Window
	for lost := range 3 {
		o := replay.Open(t, w, func(s *window.Segment) bool { return lost == 2 || lost == 1 && s.Process.ID == w.Processes[1].ID })
		find := func(w *window.Window, q inspect.Search) (found string, _ error) {
			coverage, err := inspect.New(w).Find(t.Context(), q, func(all []inspect.Message) error {
				for _, m := range all {
					found += string(must.Get(json.Marshal(m))) + "\n"
				}
				return nil
			})
			return found + strings.Join(coverage.List(), "\n"), err
		}
		middle := w.Processes[0].Segments[1]
		for _, q := range []inspect.Search{{Text: "small"}, {Text: "small", Processes: []string{w.Processes[1].Name}, From: middle.From + 1, To: middle.To}} {
			want := must.Get(find(o.Pulled, q))
			q.Apart = fleetsearch.Apart(o.Dealer, o.Plan)
			q.Replay = func(context.Context, *inspect.Inspector, replay.Options) error { panic("it replays here") }
			if got, err := find(o.Remote, q); got != want || err != nil || !strings.Contains(want, "small") {
				t.Errorf("case %d gives %v and\n%.2000s\nand not\n%.2000s", lost, err, got, want)
			}
			q.Most = 1
			if _, err := find(o.Remote, q); err == nil || !strings.Contains(err.Error(), "rarer text") {
				t.Errorf("with too many finds, case %d gives %v", lost, err)
			}
		}
	}
}

func TestATraceFollowsItsProcessesThroughASmallWindowAndOtherwiseSaysThatItDoesNot(t *testing.T) {
	w := replaytest.Relay(t).Window
	o := replay.Open(t, w, func(*window.Segment) bool { return false })
	var id format.EventID
	var want *trace.Trace
	pulled, last := trace.New(inspect.New(o.Pulled)), o.Pulled.Processes[1].Segments[len(o.Pulled.Processes[1].Segments)-1]
	for c := o.Pulled.Records(last); want == nil && c.Next(); {
		id = last.Process.Event(c.Record.Seq)
		want, _ = pulled.Trace(t.Context(), id) // most events have none
	}
	if want == nil || want.Limit != "" {
		t.Fatalf("the pulled window's trace is %+v", want)
	}
	first := must.Get(o.Extend(t.Context(), o.Ordered, "first", func(s *window.Segment) bool { return s.ID() == last.ID() }))
	for _, isSmall := range []bool{true, false} {
		var got *trace.Trace
		var needsAll bool
		must.Get(trace.Fetcher{Extend: o.Extend}.Ask(t.Context(), o.Ordered, first, func(trace.Need) bool { return true }, func(tracer *trace.Tracer) (err error) {
			if !isSmall {
				tracer.SmallWindow = 0
			}
			got, err = tracer.Trace(t.Context(), id)
			for need := range tracer.Needs {
				needsAll = needsAll || need.Process == last.Process.ID && need.From <= last.Process.Segments[0].From && need.To >= o.Pulled.To
			}
			return err
		}))
		if needsAll != isSmall || (got.Limit == "") != isSmall {
			t.Errorf("if the window is small (%v), it asks for the whole process (%v), and its limit is %q", isSmall, needsAll, got.Limit)
		}
	}
}
