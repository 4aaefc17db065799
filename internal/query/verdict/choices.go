package verdict

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/simkernel"
)

// A proxy may give a retry to any replica, and may or may not cancel the first attempt; see simkernel/choices.go. These interact, and one
// way of a choice may lead to further choices.
// Invariant: a verdict stands only if every combination has been run, and each has the same outcome with no guess of its own.

// mostCombinations bounds those runs. Beyond it, the choices are a guess.
const mostCombinations = 12

// A combination has the ways of some choices. Those that it lacks take their first, and are still to be varied.
type combination struct {
	ways  map[simkernel.ChoiceID]int
	words []string
	guess simkernel.Guess // of the last that it has varied
}

// openChoices returns the rerun's choices that may bear on the verdict and are not among some, in order of time.
func (e *experiment) openChoices(fixed map[simkernel.ChoiceID]int) (open []simkernel.Choice) {
	for _, c := range e.report.Choices {
		_, isFixed := fixed[c.ID]
		isListed := slices.ContainsFunc(open, func(other simkernel.Choice) bool { return other.ID == c.ID })
		if !isFixed && !isListed && c.Guess.Time.UnixMicro() <= e.until && e.reaches(c.Guess, e.watched, e.until) {
			open = append(open, c)
		}
	}
	slices.SortStableFunc(open, func(a, b simkernel.Choice) int { return a.Guess.Time.Compare(b.Guess.Time) })
	return open
}

// variations returns the combinations that first differ from c in one of the choices which its run left open.
func (c combination) variations(open []simkernel.Choice) (all []combination) {
	fixed := map[simkernel.ChoiceID]int{}
	maps.Copy(fixed, c.ways)
	for _, choice := range open {
		for way := 1; way < len(choice.Ways); way++ {
			fixed[choice.ID] = way
			all = append(all, combination{maps.Clone(fixed), append(slices.Clone(c.words), choice.Ways[way]), choice.Guess})
		}
		fixed[choice.ID] = 0
	}
	return all
}

func (c combination) of(change rerun.Change) rerun.Change {
	change.Imposed.Ways, change.Label = c.ways, "the same change, if "+strings.Join(c.words, ", and ")
	return change
}

// tryChoices adds a control to an outcome for each other combination, up to the first that disagrees.
func (e *experiment) tryChoices(runs *controlRuns, o *Outcome) (*objection, error) {
	shows := len(e.changed.symptoms) > 0
	all := combination{}.variations(e.openChoices(nil))
	for i := 0; i < len(all); i++ {
		if len(all) > mostCombinations {
			found := e.objectTo(all[0].guess)
			found.why += fmt.Sprintf(". With the like choices that follow, that may go over %d ways, which are too many to try", mostCombinations)
			return found, nil
		}
		for _, c := range all[i:] {
			runs.start(c.of(e.change))
		}
		c := all[i]
		change := c.of(e.change)
		report, seen, err := runs.await(change)
		if err != nil {
			return nil, fmt.Errorf("the control with %s: %w", change.Label, err)
		}
		agrees := len(seen.symptoms) > 0 == shows
		o.Controls = append(o.Controls, Control{change.Label, len(seen.symptoms), agrees})
		if !agrees {
			return &objection{why: disagreement(shows, change.Label), remedy: c.guess.Remedy, guess: &c.guess.Doubt}, nil
		}
		control, found, err := e.objectToControl(change, report, seen)
		if err != nil || found != nil {
			return found, err
		}
		all = append(all, c.variations(control.openChoices(c.ways))...)
	}
	return nil, nil
}

// objectToControl returns the experiment that a control which agrees makes by itself, and any guess that its outcome rests on.
func (e *experiment) objectToControl(change rerun.Change, report *rerun.Report, seen *run) (control *experiment, found *objection, err error) {
	control = &experiment{Predicate: e.Predicate, change: change, report: report, recorded: e.recorded, changed: seen, was: e.was, overdue: e.overdue}
	seen.tracer = nil // only the calls are needed
	if control.is, err = seen.readTimeline(); err != nil {
		return nil, nil, err
	}
	control.watched, control.until = e.watched, max(e.until, storyEnd(seen))
	var early *objection
	if len(seen.symptoms) > 0 {
		control.watched, control.until = map[string]bool{seen.symptoms[0].Process: true}, seen.symptoms[0].Record.Time
	} else {
		early = endedEarly(report)
	}
	if found = cmp.Or(control.guess(control.watched, control.until), early); found != nil {
		found.why = fmt.Sprintf("It is not known what comes of %s. %s", change.Label, found.why)
	}
	return control, found, nil
}

func endedEarly(report *rerun.Report) *objection {
	if report.Ended == "" {
		return nil
	}
	return &objection{why: "The rerun ends early, where " + report.Ended}
}
