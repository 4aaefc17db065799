package check

import (
	"context"

	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// ByEpoch is Window, with a stretch for each epoch however short.
func ByEpoch(ctx context.Context, w *window.Window) (*Report, error) {
	return inStretches(ctx, w, nil, 1)
}

// DealByEpoch is Deal, with a task for each epoch however short.
func DealByEpoch(ctx context.Context, dealer *task.Dealer, plan *window.Manifest) (*Report, error) {
	return deal(ctx, dealer, plan, nil, 1, false)
}
