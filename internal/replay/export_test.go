package replay

import (
	"context"
	"path/filepath"
	"testing"

	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// An Opened is a recording as a fleet with two workers has it, for the tests of packages that this one cannot import.
type Opened struct {
	Pulled, Remote *window.Window
	Ordered        *window.Window // a lazy one, which has only the plan
	Extend         func(ctx context.Context, lazy *window.Window, name string, wanted func(*window.Segment) bool) (*window.Window, error)
	Plan           *window.Manifest
	Dealer         *tasks.Dealer
}

// Open returns that of a window, whose hosts have lost the frames of some segments.
func Open(t *testing.T, w *window.Window, isLost func(*window.Segment) bool) (o Opened) {
	f := newFakeFleet(t, w, w)
	o.Pulled, o.Plan = f.ordered(t, w.From, w.To)
	f.loseFramesOf(o.Plan, isLost)
	o.Dealer = f.dealer(t, false, false)
	remote, err := window.OpenRemote(t.Context(), t.TempDir(), o.Plan, o.Pulled.Hash, window.Origin{
		SourceOf: func(context.Context, *window.Manifest) (window.Source, error) { return windowtest.Source(w.Chunk), nil },
		Frames:   (&fakeWorker{fakeFleet: f}).Frames(),
		Rebuild:  RebuildFor(o.Plan, func() (*tasks.Dealer, error) { return o.Dealer, nil }, nil),
	})
	must(t, err)
	o.Remote = remote.Window

	dir, m := filepath.Join(t.TempDir(), "ordered"), window.Plan(f.summaries, window.Span{From: w.From, To: w.To})
	m.Choose(window.Choice{PlanOnly: true})
	_, err = window.Write(t.Context(), dir, m, windowtest.Source(w.Chunk))
	must(t, err)
	o.Ordered = windowtest.Open(t, dir)
	o.Extend = func(ctx context.Context, lazy *window.Window, name string, wanted func(*window.Segment) bool) (*window.Window, error) {
		return lazy.Extension(ctx, name, func(m *window.Manifest) (window.Source, error) {
			m.Choose(window.Choice{Segments: wanted, Frames: (&fakeWorker{fakeFleet: f}).Frames()})
			return windowtest.Source(w.Chunk), nil
		})
	}
	return o
}
