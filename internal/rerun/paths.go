package rerun

import (
	"context"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// learnPaths replays the lives that changed names in the live run, and that are restarted, or on whose hosts a folder is listed.
// A log has only a digest of each path, and the world needs the paths to keep those changes out of the rerun.
func learnPaths(ctx context.Context, w *window.Window, lives []*baseline.Life) error {
	last, lists := map[string]*baseline.Life{}, map[string]bool{}
	for _, l := range lives {
		last[l.Process.Name] = l
		lists[l.Process.Host] = lists[l.Process.Host] || l.Lists()
	}
	var stops []*replay.Stop
	var owners []*baseline.Life
	var answers []map[uint64]abi.Record
	for _, l := range lives {
		if !l.ChangesNames() || !lists[l.Process.Host] && last[l.Process.Name] == l {
			continue
		}
		for _, s := range l.Segments {
			found := map[uint64]abi.Record{}
			asks := func(r *abi.Record) bool {
				wanted := simkernel.IsPathCall(r)
				if wanted {
					answer := *r
					answer.Data = nil
					found[r.Seq] = answer
				}
				return wanted
			}
			stops = append(stops, &replay.Stop{Segment: s, Through: s.Last, Asks: asks, Keeps: never})
			owners, answers = append(owners, l), append(answers, found)
		}
	}
	if len(stops) > 0 && replay.Reach(ctx, w, stops, replay.Options{}) != nil {
		return ctx.Err() // without the paths, the world lists what it assumes
	}
	for i, stop := range stops {
		for _, seq := range slices.Sorted(maps.Keys(stop.Questions)) {
			q := newQuestion(stop.Questions[seq])
			owners[i].PathCalls = append(owners[i].PathCalls, baseline.PathCall{Record: answers[i][seq], Args: q.Args, Inputs: q.Inputs})
		}
	}
	for _, l := range lives {
		l.PathsKnown = len(l.PathCalls) > 0 || !l.ChangesNames()
	}
	return nil
}

func never(*abi.Record) bool { return false }
