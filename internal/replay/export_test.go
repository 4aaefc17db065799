package replay

import (
	"context"
	"testing"

	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// An Opened is a recording as a fleet with two workers has it, for the tests of packages that this one cannot import.
type Opened struct {
	Pulled, Remote *window.Window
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
	return o
}
