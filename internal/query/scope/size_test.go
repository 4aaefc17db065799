package scope

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/window"
)

const minute = int64(time.Minute / time.Microsecond)

// fleetOf plans 20 minutes of processes that are as busy as the production profile's, and selects 10 s of them all.
func fleetOf(processes int) (*window.Manifest, rerun.Selection) {
	const eventsPerMinute = 112_500
	plan := &window.Manifest{To: 20 * minute}
	all := rerun.Selection{Processes: map[format.ProcessID]bool{}, RunUp: 10 * minute, ShortRunUp: 10 * minute, To: 10*minute + minute/6}
	for id := range format.ProcessID(processes) {
		p := &window.Process{Process: format.Process{ID: id}}
		for i := range int64(20) {
			p.Segments = append(p.Segments, &window.Segment{From: i * minute, To: (i+1)*minute - 1, First: uint64(i) * eventsPerMinute, Last: uint64(i+1)*eventsPerMinute - 1})
		}
		plan.Processes, all.Processes[id] = append(plan.Processes, p), true
	}
	return plan, all
}

func TestAllTheTrafficIsRefusedOnlyIfWhatIsSelectedDoesNotFit(t *testing.T) {
	const worker = 32 << 30
	plan, all := fleetOf(2400)
	if e, ok := errors.AsType[*TooLarge](fit(plan, all, worker)); !ok || e.Processes != 2400 || e.Need <= e.Free {
		t.Errorf("2,400 processes on a worker: %v", e)
	}
	for id := range all.Processes {
		all.Processes[id] = id < 240
	}
	if err := fit(plan, all, worker); err != nil {
		t.Errorf("10 s of 240 of them: %v", err)
	}
	if all.To = plan.To; fit(plan, all, worker) == nil {
		t.Error("10 minutes of 240 of them fit")
	}
}

func setFreeMemory(t *testing.T, bytes uint64) *atomic.Uint64 {
	free, was := new(atomic.Uint64), freeMemory
	free.Store(bytes)
	freeMemory = free.Load
	t.Cleanup(func() { freeMemory = was })
	return free
}

func TestAStoryThatDoesNotFitIsRefusedBeforeAnythingIsFetched(t *testing.T) {
	setFreeMemory(t, 1<<30)
	plan, _ := fleetOf(200)
	s := &Scope{Source: Source{Plan: plan}, Extent: Extent{From: 10 * minute, To: 10 * minute}, Until: 10*minute + minute/20, Dir: t.TempDir()}
	s.Fetch = func(context.Context, []*window.Segment) (*window.Window, error) {
		return nil, errors.New("it was fetched")
	}
	for i, p := range plan.Processes {
		p.Name = fmt.Sprint("desk-", i)
		s.Extent.Processes = append(s.Extent.Processes, p.Name)
	}
	_, err := s.Rerunner(t.Context())
	if e, ok := errors.AsType[*TooLarge](err); !ok || !e.OfStory {
		t.Errorf("the wide story gives %v", err)
	}

	wide := s.Extent.Processes
	s.Extent.Processes, s.current = wide[:3:3], new(verdict.Rerunner)
	var needs verdict.Needs
	for _, p := range plan.Processes {
		needs.Processes = append(needs.Processes, p.ID)
	}
	if wider, err := s.widen(t.Context(), s.current, needs); wider || err != nil || s.noRoom == nil || len(s.Extent.Processes) != 3 {
		t.Errorf("a narrow one is widened to %d processes: %v, %v", len(s.Extent.Processes), wider, err)
	}
}

func TestRerunsEndBeforeTheyTakeTheLastOfTheMemory(t *testing.T) {
	free := setFreeMemory(t, 32<<30)
	_, err := WithinMemory(t.Context(), func(ctx context.Context) (struct{}, error) {
		free.Store(1 << 30)
		<-ctx.Done()
		return struct{}{}, ctx.Err()
	})
	if !errors.Is(err, errNoMemoryLeft) {
		t.Error(err)
	}
}
