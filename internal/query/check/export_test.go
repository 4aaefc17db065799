package check

import (
	"cmp"
	"context"

	"reprise.dev/reprise/internal/window"
)

// InSlices checks the logs as Window does, but in slices of some µs.
func InSlices(ctx context.Context, w *window.Window, slice int64) (Counts, error) {
	counts, err := newChecker(w).run(ctx, slice, nil)
	return counts, cmp.Or(joins(w), err)
}
