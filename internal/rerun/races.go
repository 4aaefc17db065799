package rerun

import (
	"context"
	"errors"

	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/window"
)

// findDivergences replays to its end each segment that a life resumes in after it has offloaded a goroutine.
// A data race may have given the rerun other memory than the live process had, and only a later event or checkpoint shows that.
func findDivergences(ctx context.Context, w *window.Window, lives []*baseline.Life) error {
	suspects := map[*window.Segment]*baseline.Life{}
	for _, l := range lives {
		if s := l.Process.Segment(l.Resumes - 1); s != nil && l.Offloading.EndsBetween(s.First, l.Resumes) {
			suspects[s] = l
		}
	}
	if replay.IsKept(ctx, w) { // every segment has been replayed, and no process that has raced is among the lives
		return nil
	}
	for len(suspects) > 0 { // a replay reports only its earliest divergence
		_, err := replay.Run(ctx, w, replay.Options{Only: func(s *window.Segment) bool { return suspects[s] != nil }})
		d, diverged := errors.AsType[*replay.Divergence](err)
		if !diverged {
			return err
		}
		before := len(suspects)
		for s, l := range suspects {
			if s.Process.Event(d.Event.Seq) == d.Event {
				l.Diverges = d.Event.Seq
				delete(suspects, s)
			}
		}
		if len(suspects) == before {
			return err
		}
	}
	return nil
}
