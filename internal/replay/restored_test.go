package replay

import (
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/replay/replaytest"
	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// uncachedRelay is a fleet in which no cache has anything.
func uncachedRelay(t *testing.T) (*fakeFleet, *window.Window) {
	w := replaytest.Relay(t).Window
	f := newFakeFleet(t, w, w)
	f.loseFramesOf(window.Plan(f.summaries, window.Span{From: w.From, To: w.To}), func(*window.Segment) bool { return true })
	return f, w
}

// lazyOf writes a lazy window of one process up to some time, replays it, and returns it with how many events workers replayed for it.
func (f *fakeFleet) lazyOf(t *testing.T, process int, to int64) (lazy *window.Window, replayed uint64) {
	planned := func() *window.Manifest { return window.Plan(f.summaries, window.Span{From: f.window.From, To: to}) }
	rebuild := RebuildFor(planned(), func() (*tasks.Dealer, error) { return f.dealer(t, false), nil }, func(_, total uint64) { replayed = max(replayed, total) })
	dir, m := filepath.Join(t.TempDir(), "window"), planned()
	isChosen := func(s *window.Segment) bool { return s.Process.ID == f.window.Processes[process].ID }
	m.Choose(window.Choice{Segments: isChosen, Frames: (&fakeWorker{fakeFleet: f}).Frames(), Rebuild: rebuild})
	_, err := window.Write(t.Context(), dir, m, windowtest.Source(f.window.Chunk))
	must(t, err)
	lazy = windowtest.Open(t, dir)
	_, err = Run(t.Context(), lazy, Options{})
	must(t, err)
	return lazy, replayed
}

func TestAnEpochThatNoCacheHasIsReplayedTogetherOnce(t *testing.T) {
	f, w := uncachedRelay(t)
	for process := range 2 {
		if lazy, replayed := f.lazyOf(t, process, w.To); len(lazy.Processes) != 1 || (replayed > 0) != (process == 0) {
			t.Errorf("the window of process %d has %d processes, and %d events were replayed for it", process, len(lazy.Processes), replayed)
		}
	}
}

func TestADealtReplayStoresTheReadsThatNoCacheHas(t *testing.T) {
	f, w := uncachedRelay(t)
	if _, dealt := f.agrees(t, w.From, w.To, false, false); dealt.Regenerated == 0 {
		t.Fatal("the first replay had its frames")
	}
	if _, dealt := f.agrees(t, w.From, w.To, true, false); dealt.Regenerated > 0 || dealt.Recalled == dealt.Segments {
		t.Errorf("for its output, the second regenerated %d segments, and recalled %d of %d", dealt.Regenerated, dealt.Recalled, dealt.Segments)
	}
}

func TestReadsThatWereStoredForAShorterWindowAreNotTakenForAll(t *testing.T) {
	f, w := uncachedRelay(t)
	middle := w.Processes[1].Segments[1]
	f.lazyOf(t, 1, (middle.From+middle.To)/2)
	if _, replayed := f.lazyOf(t, 1, w.To); replayed == 0 {
		t.Error("nothing was replayed for the longer window")
	}
}

func TestStoredReadsThatAreGoneAreMadeAgain(t *testing.T) {
	f, w := uncachedRelay(t)
	f.lazyOf(t, 0, w.To)
	_, plan := f.ordered(t, w.From, w.To)
	d := newDealing(f.dealer(t, false), plan, Options{})
	var all []*window.Segment
	for _, s := range d.segments {
		all, d.pending[s] = append(all, s), true
	}
	must(t, d.rebuilder.Probe(t.Context(), all))
	f.results.Clear()
	if must(t, d.settle(t.Context())); d.diverged != nil || len(d.outcomes) != len(all) || d.dealt.Regenerated == 0 {
		t.Errorf("%d of %d segments have an outcome, %d were regenerated, and the divergence is %v", len(d.outcomes), len(all), d.dealt.Regenerated, d.diverged)
	}
}
