package rerun

import (
	"context"

	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/window"
)

// startCopies gives a rerun its own copy of each store in a set.
func startCopies(ctx context.Context, set *scratch.Set, w *window.Window, change Change, until int64) (scratch.Copies, error) {
	return set.Start(ctx, scratch.Run{
		Window: w, Change: change.At, Until: until, Tolerance: change.tolerance().Microseconds(), LearnRequests: learnRequests, Memory: MemoryAt,
	})
}
