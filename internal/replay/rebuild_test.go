package replay

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/replaytest"
	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// loseFramesOf has the hosts' caches lack all the frames of some segments of a plan.
func (f *fakeFleet) loseFramesOf(plan *window.Manifest, isLost func(*window.Segment) bool) {
	lost := map[format.Hash]bool{}
	for _, s := range f.summaries {
		for _, run := range s.Reports[0].Runs {
			i := slices.IndexFunc(plan.Processes, func(p *window.Process) bool { return p.ID == s.Reports[0].ID })
			lost[run.Frame] = plan.Processes[i].Segment(run.First) != nil && isLost(plan.Processes[i].Segment(run.First))
		}
	}
	f.lost = func(frame format.Hash) bool { return lost[frame] }
}

// Whichever frames are gone, a task has no sender that can run alone, and has every sender that cannot. Nothing is regenerated twice.
func TestATaskHasOnlyTheSendersThatLackFrames(t *testing.T) {
	w := replaytest.Relay(t).Window
	f := newFakeFleet(t, w, w)
	_, plan := f.ordered(t, w.From, w.To)
	joined, supplied, sendersOf := 0, 0, plan.Senders()
	for seed := range uint64(4) {
		dice, lost := rand.New(rand.NewPCG(seed, 0)), map[*window.Segment]bool{}
		r := NewRebuilder(f.dealer(t, false, false), plan)
		var units [][]*window.Segment
		for _, p := range plan.Processes {
			for _, s := range p.Segments {
				lost[s] = dice.Uint64N(5) <= seed && len(s.OuterFrames()) > 0
				if lost[s] && dice.IntN(2) == 0 { // the Rebuilder must find the others
					units = append(units, []*window.Segment{s})
					r.Lose(s.ID())
				}
			}
		}
		f.loseFramesOf(plan, func(s *window.Segment) bool { return lost[s] })
		groups, err := r.Groups(t.Context(), units, nil)
		must(t, err)
		runs, dealt := map[*window.Segment]int{}, 0
		for _, g := range groups {
			dealt, joined = dealt+len(g.Units), joined+len(g.Run)-1
			for _, s := range g.Run {
				if runs[s]++; !lost[s] || runs[s] > 1 || g.Supply.Covers[s.ID()] < window.CoversAll {
					t.Fatalf("seed %d: %v has its frames, runs twice or is not covered", seed, s.ID())
				}
				for _, sender := range sendersOf(s, window.CoversAll) {
					if lost[sender] && !slices.Contains(g.Run, sender) {
						t.Fatalf("seed %d: a task lacks %v", seed, sender.ID())
					}
				}
				supplied += len(g.Supply.Reads[s.ID()])
			}
		}
		if dealt != len(units) {
			t.Errorf("seed %d: %d units were dealt %d times", seed, len(units), dealt)
		}
	}
	if joined == 0 || supplied == 0 {
		t.Errorf("%d senders ran beside their readers, and %d reads were supplied", joined, supplied)
	}
}

// Whichever frames are gone or were never cached, each unit is in one group, which runs just what its units need.
func TestAGroupRunsJustWhatItsUnitsNeed(t *testing.T) {
	joined, dealer := 0, tasks.NewDealer(tasks.Options{}) // which is given no task
	defer dealer.Close()
	for seed := range uint64(40) {
		dice := rand.New(rand.NewPCG(seed, 0))
		plan := windowtest.RandomPlan(t, dice, byte(seed%3*60))
		g := &gathering{Rebuilder: NewRebuilder(dealer, plan), supplied: map[route]window.Cover{}}
		var units [][]*window.Segment
		for _, p := range plan.Processes {
			var unit []*window.Segment
			for _, s := range p.Segments {
				if g.probed[s.ID()] = true; dice.Uint64N(8) < seed%8 {
					g.Lose(s.ID())
				}
				if dice.IntN(3) == 0 {
					unit = append(unit, s)
				}
			}
			if unit != nil {
				units = append(units, unit)
			}
		}
		readers, err := g.trace(t.Context(), slices.Concat(units...))
		must(t, err)
		for _, x := range readers { // as workers would
			for _, sender := range x.senders {
				if g.suppliesAlone(sender) {
					g.supplied[route{x.ID(), sender.ID()}] = x.cover
				}
			}
		}
		dealt, rebuilt, senders := make([]int, len(units)), map[*window.Segment]int{}, plan.Senders()
		for _, group := range g.join(units, readers) {
			var queue []*window.Segment
			for _, i := range group.Units {
				dealt[i], queue = dealt[i]+1, append(queue, units[i]...)
			}
			needed := map[*window.Segment]bool{}
			for ; len(queue) > 0; queue = queue[1:] {
				if s := queue[0]; !needed[s] && g.Lacks(s) {
					queue = append(queue, slices.DeleteFunc(slices.Clone(senders(s, g.needs(s))), g.suppliesAlone)...)
					if rebuilt[s]++; rebuilt[s] > 1 || group.Supply.Covers[s.ID()] < g.needs(s) {
						t.Fatalf("seed %d: %v is not rebuilt by just the group that needs it", seed, s.ID())
					}
				}
				if needed[queue[0]] = true; !slices.Contains(group.Run, queue[0]) {
					t.Fatalf("seed %d: a group lacks %v", seed, queue[0].ID())
				}
			}
			if len(group.Run) != len(needed) {
				t.Fatalf("seed %d: a group runs %d segments, and needs %d", seed, len(group.Run), len(needed))
			}
			joined += len(group.Units) - 1
		}
		if slices.ContainsFunc(dealt, func(n int) bool { return n != 1 }) {
			t.Fatalf("seed %d: the units are in %v groups", seed, dealt)
		}
	}
	if joined == 0 {
		t.Error("no two units ever shared a group")
	}
}

func TestALazyWindowOfALostHostHoldsNoSenderAndTheSecondReplaysNone(t *testing.T) {
	w := replaytest.Relay(t).Window
	f, reader := newFakeFleet(t, w, w), w.Processes[1].ID
	planned := func() *window.Manifest { return window.Plan(f.summaries, window.Span{From: w.From, To: w.To}) }
	isReader := func(s *window.Segment) bool { return s.Process.ID == reader }
	f.loseFramesOf(planned(), isReader)
	for _, isFirst := range []bool{true, false} {
		var replayed uint64
		rebuild := RebuildFor(planned(), func() (*tasks.Dealer, error) { return f.dealer(t, false), nil }, func(_, total uint64) { replayed = total })
		dir, m := filepath.Join(t.TempDir(), "window"), planned()
		m.Choose(window.Choice{Segments: isReader, Frames: (&fakeWorker{fakeFleet: f}).Frames(), Rebuild: rebuild})
		_, err := window.Write(t.Context(), dir, m, windowtest.Source(w.Chunk))
		must(t, err)
		lazy := windowtest.Open(t, dir)
		_, err = Run(t.Context(), lazy, Options{})
		if err != nil || len(lazy.Processes) != 1 || isFirst != (replayed > 0) {
			t.Errorf("the first (%v) replayed %d events of senders, has %d processes, and gives %v", isFirst, replayed, len(lazy.Processes), err)
		}
	}
}

func TestASendersDivergenceIsReportedThoughOnlyItsBytesWereWanted(t *testing.T) {
	w := replaytest.Relay(t).Window
	f := newFakeFleet(t, w, w)
	_, plan := f.ordered(t, w.From, w.To)
	isReader := func(s *window.Segment) bool { return s.Process == plan.Processes[1] }
	f.loseFramesOf(plan, isReader)
	d := newDealing(f.dealer(t, true), plan, Options{})
	for id, s := range d.segments {
		if isReader(s) {
			d.pending[s] = true
			d.rebuilder.Lose(id)
		}
	}
	_, err := d.batches(t.Context(), 1)
	if must(t, err); len(d.suspected) == 0 {
		t.Error("no divergence was noted")
	}
}

func TestHostsThatWereWronglyTakenForLostAreStillAskedBeforeTheyRunTogether(t *testing.T) {
	w := replaytest.Relay(t).Window
	f := newFakeFleet(t, w, w)
	_, plan := f.ordered(t, w.From, w.To)
	var asked atomic.Bool
	f.lost = func(format.Hash) bool { asked.Store(true); return false }
	d := newDealing(f.dealer(t), plan, Options{})
	for id, s := range d.segments {
		d.pending[s] = true
		d.rebuilder.Lose(id)
	}
	if must(t, d.settle(t.Context())); !asked.Load() {
		t.Error("all ran together, and no host was asked for its frames")
	}
}
