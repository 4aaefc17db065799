package explain

import (
	"context"
	"slices"
	"time"

	"reprise.dev/reprise/internal/query/scope"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
)

// Horizon is when the longest rerun of a search for a story ends, in µs.
func Horizon(story scope.Extent) int64 {
	return story.To + 3*(story.To-story.From) + 2*afterSymptom.Microseconds()
}

// InScope is Explain with only the story's requests, so it confirms nothing. Stands is set if it has found a cause that is worth confirming.
func InScope(ctx context.Context, s *scope.Scope, l Listener) (x *Explanation, stands bool, err error) {
	r, err := s.Rerunner(ctx)
	if err != nil {
		return nil, false, err
	}
	e, err := newExplainer(ctx, r, s.Predicate, l)
	if err != nil {
		return nil, false, err
	}
	e.until, e.probeWith, e.judge = s.Until, s.Probe, s.Run
	if i := slices.IndexFunc(e.story.Steps, func(s verdict.Step) bool { return isRequest(&s) }); i >= 0 {
		placebo, err := e.probe(ctx, &e.story.Steps[i], time.Microsecond)
		if err != nil {
			return nil, false, err
		} else if placebo.Verdict != verdict.Persists {
			return e.explanation([]Cause{}, "No cause was found, and timing is not ruled out: the story by itself is not seen to have the symptom. "+placebo.Reason), false, nil
		}
	}
	if x, err = e.search(ctx); err != nil {
		return nil, false, err
	}
	if len(x.Causes) == 0 && !x.CutShort {
		x.Conclusion = "With the story's requests alone no cause was found, which does not rule out timing."
	}
	return x, slices.ContainsFunc(x.Causes, Cause.stands), nil
}

// Confirm gives each cause that InScope has found a verdict with all the traffic. It leaves out those that do not cure the symptom then.
// If the budget runs out, the rest stay as they are.
func (x *Explanation) Confirm(ctx context.Context, judge func(context.Context, rerun.Change) (*verdict.Outcome, error)) error {
	e := x.explainer
	e.judge = judge
	causes := []Cause{}
	for i, cause := range x.Causes {
		judged, err := e.confirmCure(ctx, cause.cure)
		if err != nil && IsSpent(ctx) {
			causes, x.CutShort = append(causes, x.Causes[i:]...), true
			break
		} else if err != nil {
			return err
		} else if judged != nil {
			cause.Confirmed, cause.Reason, cause.RerunFlags = judged.Confirmed, judged.Reason, append(judged.RerunFlags, "--traffic", "all")
			cause.isConditional = judged.isConditional
			causes = append(causes, cause)
		}
		if judged != nil && judged.Confirmed {
			e.listener.News("Confirmed with all the traffic: " + cause.Summary)
		}
	}
	if slices.ContainsFunc(causes, func(c Cause) bool { return c.Confirmed }) {
		causes = slices.DeleteFunc(causes, func(c Cause) bool { return !c.Confirmed })
	}
	x.Causes, x.Reruns = causes, e.reruns.Load()
	return nil
}
