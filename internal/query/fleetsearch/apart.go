package fleetsearch

import (
	"context"
	"fmt"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// Apart returns the Apart of an inspect.Search, for a window whose plan will not change. It has the segments replayed by a dealer's workers.
func Apart(dealer *task.Dealer, plan *window.Manifest) func(context.Context, inspect.Search, []*window.Segment) ([]*inspect.Finds, error) {
	planned := plan.SegmentsByID()
	return func(ctx context.Context, q inspect.Search, segments []*window.Segment) (finds []*inspect.Finds, _ error) {
		s := NewSpread(ctx, dealer, q)
		defer s.Close()
		goals := make([]*window.Segment, len(segments))
		for i, segment := range segments {
			goals[i] = planned[segment.ID()]
		}
		all := hearingsOf(plan, goals)
		for _, h := range all {
			h.from, h.to = q.From, q.To
		}
		r := &rounds{Spread: s, Order: catalog.Order{Plan: plan, Segments: goals}, text: q.Text, traced: tracesNone}
		if err := r.settle(ctx, all, nil); err != nil {
			return nil, err
		}
		for _, h := range all {
			finds = append(finds, &h.answer.Finds)
		}
		return finds, nil
	}
}

// crowded is the error of a search that has found more than its Most.
func crowded(most int) error {
	return task.Mistake(fmt.Errorf("over %d events hold that text, which is too many to list of so large a window; search for rarer text, or in a shorter time or fewer processes", most))
}
