package rerun

import (
	"context"
	"maps"

	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A runUp is what the world needs to know of a process's events before the change. They are no
// different from a replay's, so that is what makes them, in no global order. The world then goes
// over the same events with no process behind them, to learn who holds which socket and file.
type runUp struct {
	questions map[uint64]abi.Record
	writes    map[uint64][]byte // those that may be in flight at the change
}

// replayRunUp brings each actor's process to the change.
func replayRunUp(ctx context.Context, w *window.Window, actors []*actor, progress func(done, total uint64)) error {
	var stops []*replay.Stop
	var owners []*actor
	for _, a := range actors {
		a.runUp = runUp{questions: map[uint64]abi.Record{}, writes: map[uint64][]byte{}}
		for _, s := range a.life.Segments {
			if a.life.Resumes > s.Checkpoint {
				through := min(s.Last, a.life.Resumes-1)
				over := a.life.Ends && s.Next == nil && through == s.Last
				stops, owners = append(stops, &replay.Stop{
					Segment: s, Through: through, Hold: !over && (s.Next == nil || a.life.Resumes <= s.Next.Checkpoint),
					Asks: simkernel.NeedsQuestion, Keeps: a.life.MayBeInFlight,
				}), append(owners, a)
			}
		}
	}
	if len(stops) == 0 {
		return nil
	}
	err := replay.Reach(ctx, w, stops, replay.Options{Progress: progress})
	for i, stop := range stops {
		a := owners[i]
		if stop.Process != nil {
			stop.Process.Patience = tracee.DefaultPatience
			a.drive(stop.Process)
		}
		maps.Copy(a.runUp.questions, stop.Questions)
		maps.Copy(a.runUp.writes, stop.Writes)
	}
	return err
}
