package rerun

import (
	"context"

	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/replay/driver"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/window"
)

// findLastPauses replays the lives that end in a silence, to learn what each was asking then. A log holds
// only the questions that were answered. A life that cannot be asked stays assumed to be idle.
func findLastPauses(ctx context.Context, w *window.Window, lives []*baseline.Life, until int64) error {
	var silent []*baseline.Life
	var stops []*replay.Stop
	for _, l := range lives {
		if !l.MayBePaused(until) {
			continue
		}
		stop := &replay.Stop{Segment: l.LastSegment(), Through: l.LastSegment().Last, Hold: true, RunOn: true, Slow: l.EndsInAssembly(), Asks: never, Keeps: never}
		if l.Ends { // the last event is its kill
			stop.Through--
		}
		if stop.Through >= stop.Segment.Checkpoint {
			silent, stops = append(silent, l), append(stops, stop)
		}
	}
	if len(stops) == 0 {
		return nil
	}
	failed := replay.Reach(ctx, w, stops, replay.Options{}) != nil
	for i, stop := range stops {
		if stop.Process == nil {
			continue
		}
		if !failed {
			askLast(ctx, stop.Process, silent[i])
		}
		stop.Process.Close()
	}
	return ctx.Err()
}

func askLast(ctx context.Context, p *driver.Driver, l *baseline.Life) {
	if q, err := p.Question(ctx); err == nil { // without an answer, nothing is noted
		args, _ := tracee.Arguments(q)
		l.NoteLastQuestion(q.Op, int64(args[0]))
	}
}
