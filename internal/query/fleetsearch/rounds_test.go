package fleetsearch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestAnEarlierAnswerServesOnlyForItsOwnSegmentsAndTime(t *testing.T) {
	plan := windowtest.RandomPlan(t, rand.New(rand.NewPCG(1, 0)), 0)
	segments := plan.Processes[0].Segments
	of := func(some ...*window.Segment) *hearing { return hearingsOf(plan, some)[0] }
	s := segments[1]
	earlier := of(s)
	earlier.from, earlier.to = s.From+1, s.To
	if !earlier.serves(of(s), s.From+1, s.To+1000) {
		t.Error("it does not serve for the same segment and time")
	}
	if earlier.serves(of(s), s.From, s.To) {
		t.Error("it serves for a time that it did not search")
	}
	if earlier.serves(of(s, segments[2]), s.From+1, s.To) || earlier.serves(of(segments[2]), s.From+1, s.To) {
		t.Error("it serves for a segment that it did not replay")
	}
}

// A slowWorker takes a second to find that some segments have lost their frames, and ten to replay. It is its own pool.
type slowWorker struct {
	lost    []window.SegmentID
	stagger time.Duration // each process takes so much longer than the last to find that out

	mu             sync.Mutex
	failed, groups int
}

// rebuild answers a Rebuilder's task at once.
func (w *slowWorker) rebuild(call task.Call) task.Outcome {
	var r struct{ Uncached []window.SegmentID }
	if call.Kind == "replay.probe" {
		for _, p := range must.Get(task.Decode[[]struct{ Segment window.SegmentID }](call.Args)) {
			if slices.Contains(w.lost, p.Segment) {
				r.Uncached = append(r.Uncached, p.Segment)
			}
		}
	}
	return task.Outcome{Result: must.Get(task.Encode(r))}
}

func (w *slowWorker) Run(_ context.Context, call task.Call, _ task.Listener) (task.Outcome, error) {
	if call.Kind != "fleetsearch.hear" {
		return w.rebuild(call), nil
	}
	o, r := must.Get(task.Decode[order](call.Args)), outcome{}
	for _, id := range slices.Concat(o.Goals...) {
		if slices.Contains(w.lost, id) && o.Supply.Covers[id] < window.CoversAll {
			r.Uncached = append(r.Uncached, id)
		}
	}
	w.mu.Lock()
	w.failed, w.groups = w.failed+min(len(r.Uncached), 1), w.groups+min(len(o.Supply.Covers), 1)
	late := time.Duration(w.failed) * w.stagger
	w.mu.Unlock()
	if time.Sleep(time.Second + late); r.Uncached == nil {
		time.Sleep(9 * time.Second)
		for _, ids := range o.Goals {
			r.Answers = append(r.Answers, answer{Heard: map[window.SegmentID][]byte{ids[0]: fmt.Append(nil, ids[0])}})
		}
	}
	return task.Outcome{Result: must.Get(task.Encode(r))}, nil
}

func (w *slowWorker) View() (task.View, <-chan struct{}) {
	return task.View{Workers: []task.Status{{Worker: w, Name: "slow", State: task.Ready, Cores: 100}}}, nil
}
func (*slowWorker) Want(string, int) {}
func (*slowWorker) Close()           {}

func TestAProcessThatLacksFramesDoesNotWaitForTheOthersReplays(t *testing.T) {
	plan := windowtest.RandomPlan(t, rand.New(rand.NewPCG(1, 0)), 0)
	o := catalog.Order{Plan: plan, Moments: func(*window.Segment) []int64 { return nil }}
	for _, p := range plan.Processes {
		o.Segments = append(o.Segments, p.Segments[1])
	}
	for _, guesses := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			worker := &slowWorker{lost: []window.SegmentID{o.Segments[2].ID(), o.Segments[5].ID()}}
			dealer := task.NewDealer(task.Options{Connect: func(*task.Dealer) task.Pool { return worker }})
			defer dealer.Close()
			s, began := NewSpread(t.Context(), dealer, inspect.Search{}), time.Now()
			defer s.Close()
			if guess := o; guesses {
				guess.IsGuess = true
				s.Begin(guess)
			}
			must.Get(s.Begin(o)())
			if took := time.Since(began); took != 11*time.Second+gatherFor {
				t.Errorf("with a guess (%v), it took %v", guesses, took)
			}
			for _, segment := range o.Segments {
				if heard := string(s.heardOf(segment).log); heard != fmt.Sprint(segment.ID()) {
					t.Errorf("%v has the answer %q", segment.ID(), heard)
				}
			}
		})
	}
}

func TestProcessesThatNeedEachOtherAreDealtOnceWheneverEachFails(t *testing.T) {
	plan := windowtest.RandomPlan(t, rand.New(rand.NewPCG(1, 0)), 0)
	o, worker := catalog.Order{Plan: plan, Moments: func(*window.Segment) []int64 { return nil }}, &slowWorker{stagger: time.Second}
	for id, s := range plan.SegmentsByID() {
		if len(s.OuterFrames()) > 0 {
			worker.lost = append(worker.lost, id)
		}
	}
	for _, p := range plan.Processes {
		o.Segments = append(o.Segments, p.Segments...)
	}
	synctest.Test(t, func(t *testing.T) {
		dealer := task.NewDealer(task.Options{Connect: func(*task.Dealer) task.Pool { return worker }})
		defer dealer.Close()
		s := NewSpread(t.Context(), dealer, inspect.Search{})
		defer s.Close()
		if must.Get(s.Begin(o)()); worker.groups != 1 || worker.failed < 2 {
			t.Errorf("%d processes failed alone, and were dealt again in %d tasks", worker.failed, worker.groups)
		}
	})
}
