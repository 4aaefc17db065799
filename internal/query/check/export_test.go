package check

import (
	"cmp"
	"context"

	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// InSlices checks the logs as Window does, but in slices of some µs.
func InSlices(ctx context.Context, w *window.Window, slice int64) (Counts, error) {
	counts, err := newChecker(w, w.Share(w.Held)).run(ctx, slice, nil)
	return counts, cmp.Or(joins(w.Manifest), err)
}

// DealByEpoch is Deal, with a task for each epoch however short.
func DealByEpoch(ctx context.Context, dealer *task.Dealer, plan *window.Manifest) (*Report, error) {
	return deal(ctx, dealer, plan, nil, 1)
}
