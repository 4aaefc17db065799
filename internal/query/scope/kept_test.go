package scope

import (
	"context"
	"errors"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestAWindowThatStoodInForAFailedFetchIsNotKeptAsTheFetchedOne(t *testing.T) {
	b := windowtest.New(t)
	till := b.Start("till", 1)
	till.Add(abi.Record{Kind: abi.Clock})
	w, fetches := b.Window(), 0
	s := &Scope{Source: Source{Plan: w.Manifest, Kept: t.TempDir(), Holding: func([]*window.Segment) *window.Window { return w }}}
	s.Fetch = func(context.Context, []*window.Segment) (*window.Window, error) {
		if fetches++; fetches == 1 {
			return nil, errors.New("the recorders are out of reach")
		}
		return w, nil
	}
	chosen := rerun.Selection{Processes: map[format.ProcessID]bool{till.ID: true}, From: w.From, To: w.To}
	for range 3 {
		must.Get(s.windowOf(t.Context(), chosen, nil))
	}
	if fetches != 2 {
		t.Errorf("it was fetched %d times; want once in vain, and once more", fetches)
	}
}
