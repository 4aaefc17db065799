package explain

import (
	"context"
	"errors"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/verdict"
)

func TestASearchThatIsCutShortKeepsTheCuresOfItsFinishedProbes(t *testing.T) {
	var steps []verdict.Step
	for _, at := range []uint64{first, second} {
		id := format.EventID{Seq: at}
		steps = append(steps, verdict.Step{Event: inspect.Event{ID: id, Kind: inspect.Deliver, Time: time.UnixMilli(int64(at))}, Starts: []format.EventID{id}})
	}
	ctx, spend := context.WithCancelCause(t.Context())
	s := &search{workers: 2, symptomAt: time.UnixMilli(1000), workEnd: time.UnixMilli(1000), room: time.Minute}
	s.probe = func(_ context.Context, s *verdict.Step, by time.Duration) (*verdict.Outcome, error) {
		return &verdict.Outcome{Verdict: curedIf(s.ID.Seq == second && by >= 190*ms)}, nil
	}
	s.confirm = func(context.Context, *cure) (*Cause, error) {
		spend(budgetSpent(time.Minute))
		return nil, ctx.Err()
	}
	causes, err := s.run(ctx, steps)
	if len(causes) > 0 || !errors.Is(err, context.Canceled) || !IsSpent(ctx) {
		t.Fatalf("the search ends with %v, and the causes %+v", err, causes)
	}
	if cures := s.unproved(); len(cures) != 1 || cures[0].ID.Seq != second || cures[0].least < 190*ms {
		t.Errorf("it has found %+v", cures)
	}
}
