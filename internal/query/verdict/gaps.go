package verdict

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"

	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/window"
)

// A process that is lost, or falls to the messages level, at any time of a rerun is not run at all, so its peers guess from the change on.
// Yet the story may be over by then, and later guesses count for nothing. So such a rerun is made again, up to that gap.
// Invariant: the verdict is that of the short run, and stands only if the long one has the same outcome. For a cure, it must have the same story too.

// An utterance is something that a process said of the story.
type utterance struct {
	process string
	wording uint32
	time    int64
}

// utterances returns those of a run, in order of process and wording.
func (r *run) utterances() (all []utterance) {
	for id, at := range r.story {
		if wording, said := r.wording[id]; said {
			all = append(all, utterance{id.Life, wording, at})
		}
	}
	slices.SortFunc(all, func(a, b utterance) int {
		return cmp.Or(cmp.Compare(a.process, b.process), cmp.Compare(a.wording, b.wording))
	})
	return all
}

// judgeBeforeGap returns the verdict of a run that ends before the first gap in a long one's time, or that one's if this is no better.
func (r *Rerunner) judgeBeforeGap(ctx context.Context, change rerun.Change, long *Outcome) (*Outcome, error) {
	if long.Guess == nil || long.Observed == Absent || r.Scoped || r.predicate.About == "" {
		return long, nil
	}
	w, until := r.Window.Window, long.To.UnixMicro()
	gaps := slices.DeleteFunc(w.Gaps(change.At, until), func(g window.Gap) bool { return g.From.UnixMicro() <= change.At })
	absent := baseline.Absent(w, change.At, until)
	if len(gaps) == 0 || slices.ContainsFunc(r.recorded.symptoms, func(s symptom) bool { return slices.Contains(absent, s.Segment.Process) }) {
		return long, nil
	}
	gap := slices.MinFunc(gaps, func(a, b window.Gap) int { return a.From.Compare(b.From) })
	ends := gap.From.UnixMicro() - rerun.ModelError.Microseconds()
	isCure := long.Observed == Cured
	if ends <= change.At || isCure && slices.ContainsFunc(long.said, func(u utterance) bool { return u.time >= ends }) {
		return long, nil
	}
	dir, err := r.folderBesideOutput(".shorter-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	shorter := *r
	shorter.Output, shorter.For = dir, microseconds(ends-change.At)
	short, err := shorter.judge(ctx, change, true)
	isSame := func(a, b utterance) bool { return a.process == b.process && a.wording == b.wording }
	if err != nil || short.Verdict != long.Observed || isCure && !slices.EqualFunc(short.said, long.said, isSame) {
		return long, err
	}
	short.Reason += fmt.Sprintf(" The rerun ends %v after the change, where the record of %s has a gap.", length(ends-change.At), gap.Whose())
	if isCure {
		short.Reason += " One that goes on without that has the same story, and no more of it."
	}
	return short, cmp.Or(os.RemoveAll(r.Output), os.Rename(dir, r.Output))
}
