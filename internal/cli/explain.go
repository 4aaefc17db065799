package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/query/explain"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/scope"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/rerun"
)

func explainCommand(a *app) *cobra.Command {
	var f rerunFlags
	cmd := &cobra.Command{
		Use:   "explain WINDOW --symptom REGEXP [--about TEXT]",
		Short: "Search for the changes of timing that cure a symptom",
		Long: `Explain reruns the window many times, delaying each message and timer that led up to the symptom.
It keeps the delays that cure it, finds the least of each, and confirms that with a verdict and its
controls. For each cause it gives the race, its source lines, and the rerun that repeats the proof.

A delay that only postpones or hides the alarm is no cure. One that removes it only on a guess is listed
as a lead. The exit code is 0 even if no cause is found.
With no --about, it explains the first match, by the id that this shares with requests.

In a large fleet it searches with the story's requests alone, and then confirms each cause with all the
traffic. --traffic story stops before that. It reports what it finds as it goes, and with --budget it
stops after that time and gives what it has.`,
		Args: cobra.ExactArgs(1),
		RunE: a.onStoryWorker(&f, a.withWindow(a.pulled, func(cmd *cobra.Command, in *inspect.Inspector, _ []string) error {
			return untilInterrupted(cmd, func(ctx context.Context) error { return a.explain(ctx, in, &f) })
		})),
	}
	cmd.Flags().StringVar(&f.symptom, "symptom", "", "explain the lines of output and the messages that match this `regexp`")
	cmd.Flags().StringVar(&f.about, "about", "", "count only the symptoms of one story: those that hold this `text`, or answer a request that does")
	cmd.Flags().DurationVar(&f.budget, "budget", 0, "stop after this long, and give what has been found (default: no limit)")
	scratchFlag(cmd, &f.scratch)
	trafficFlag(cmd, &f.traffic, "story for the search in a large fleet, and all to confirm")
	cmd.MarkFlagsOneRequired("symptom")
	return cmd
}

// untilInterrupted does some work that cleans up after itself when its context ends.
func untilInterrupted(cmd *cobra.Command, work func(context.Context) error) error {
	ctx, stop := untilHangUp(cmd.Context())
	defer stop()
	err := work(ctx)
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return errors.New("interrupted")
	}
	return err
}

func (a *app) explain(ctx context.Context, in *inspect.Inspector, f *rerunFlags) error {
	x, err := a.searchForCauses(ctx, in, f)
	if err != nil {
		return err
	}
	return a.giveCauses(x, in.Root().Dir(), f)
}

func (a *app) giveCauses(x *explain.Explanation, window string, f *rerunFlags) error {
	if a.json {
		return a.printJSON(x)
	}
	a.printCauses(x, window, f)
	return nil
}

func (a *app) searchForCauses(ctx context.Context, in *inspect.Inspector, f *rerunFlags) (*explain.Explanation, error) {
	if f.symptom == "" {
		return nil, misuse("--symptom is empty")
	}
	if f.budget < 0 {
		return nil, misuse("--budget %v: want a time above 0, as in 45s", f.budget)
	}
	predicate, err := f.predicate()
	if err != nil {
		return nil, err
	}
	ctx, free := replay.WithCache(ctx)
	defer free()
	l, err := a.newRerunSession(in, f)
	if err != nil {
		return nil, err
	}
	defer l.close()
	return l.searchWithinBudget(ctx, predicate, f)
}

func (l *rerunSession) searchWithinBudget(ctx context.Context, predicate verdict.Predicate, f *rerunFlags) (*explain.Explanation, error) {
	ctx, stop := explain.WithBudget(l.tellingSteps(ctx), f.budget)
	defer stop()
	x, err := scope.WithinMemory(ctx, func(ctx context.Context) (*explain.Explanation, error) { return l.explain(ctx, predicate, f.traffic) })
	if err != nil && explain.IsSpent(ctx) {
		return explain.NotBegun(ctx, predicate), nil
	}
	return x, err
}

func (l *rerunSession) explain(ctx context.Context, p verdict.Predicate, traffic string) (*explain.Explanation, error) {
	say := l.progress()
	var telling sync.Mutex
	listener := explain.Listener{Reruns: func(made int64) {
		l.advanced()
		say("searching: rerun %d", made)
	}, News: func(sentence string) {
		telling.Lock()
		defer telling.Unlock()
		fmt.Fprintln(l.stderr, printable(sentence))
	}}
	var ofStory *explain.Explanation
	if traffic != allTraffic {
		x, final, err := l.explainStory(ctx, p, traffic == storyTraffic, listener)
		if ofStory = x; final || err != nil {
			return x, err
		}
	}
	if err := l.canJudgeWhole(); err != nil && ofStory != nil {
		ofStory.Conclusion += fmt.Sprintf(" Only the story ran, since %v.", err)
		return ofStory, nil
	} else if err != nil {
		return nil, err
	}
	var x *explain.Explanation
	whole, err := l.wholeRerunner(ctx)
	if err == nil {
		x, err = explain.Explain(ctx, whole, p, listener)
	}
	if ofStory != nil && explain.IsSpent(ctx) && (err != nil || len(x.Causes)+len(x.Leads) == 0) {
		ofStory.Conclusion, ofStory.CutShort = fmt.Sprintf("No cause was confirmed, and timing is not ruled out: %v during the search with all the traffic.", context.Cause(ctx)), true
		return ofStory, nil
	}
	return x, err
}

// explainStory searches with scoped reruns. Unless only those may run, it confirms what it finds. Its answer is not final if that leaves no cause, and may then be nil.
func (l *rerunSession) explainStory(ctx context.Context, p verdict.Predicate, only bool, listener explain.Listener) (x *explain.Explanation, final bool, err error) {
	if !only && !scope.MaySave(l.given.Manifest) {
		return nil, false, nil
	}
	if p.About == "" {
		if err := l.canJudgeWhole(); err != nil {
			return nil, false, fmt.Errorf("%w; name the story with --about", err)
		}
		whole, err := l.wholeRerunner(ctx)
		if err != nil {
			return nil, false, err
		}
		story, err := whole.Story(ctx, p)
		if err != nil || story.About == "" {
			return nil, false, err
		}
		p = story.Predicate
	}
	s, err := l.scopeOf(ctx, p)
	if s == nil {
		return nil, false, cmp.Or(err, cannotScope(p, only))
	}
	s.Until = min(explain.Horizon(s.Extent), s.Plan.To)
	if !only && !s.Saves() {
		return nil, false, nil
	}
	x, stands, err := explain.InScope(ctx, s, listener)
	switch {
	case only, err == nil && x.CutShort:
		return x, true, err
	case errors.Is(err, verdict.ErrNoSymptom), err == nil && !stands:
		if l.canJudgeWhole() == nil {
			listener.News("The story by itself shows no cause, so the search is made with all the traffic.")
		}
		return x, false, nil
	case err != nil:
		return nil, false, err
	}
	if err := s.CanConfirm(rerun.Change{}, 0); err != nil && scope.Noted(l.given.Window, p.About) != nil {
		x.Conclusion += fmt.Sprintf(" That is of the story alone, since %v.", err)
		return x, true, nil
	}
	listener.News("That was with the story alone. It is now to be confirmed with all the traffic.")
	err = x.Confirm(ctx, func(ctx context.Context, change rerun.Change) (*verdict.Outcome, error) {
		if scope.Noted(l.given.Window, p.About) != nil { // the window is a history's
			return s.Confirm(ctx, change, 0)
		}
		s.Release()
		whole, err := l.wholeRerunner(ctx)
		if err == nil {
			change, err = change.In(whole.Window.Window)
		}
		if err != nil {
			return nil, err
		}
		return whole.Run(ctx, change, p)
	})
	return x, len(x.Causes) > 0, err
}

func (a *app) printCauses(x *explain.Explanation, window string, f *rerunFlags) {
	if x.Text != "" {
		fmt.Fprintf(a.stdout, "%v: %.200s\n", x.Symptom, printable(x.Text))
	}
	fmt.Fprintln(a.stdout, printable(x.Conclusion))
	for i, c := range slices.Concat(x.Causes, x.Leads) {
		label := map[bool]string{true: "CONFIRMED", false: "NOT CONFIRMED"}[c.Confirmed]
		if i >= len(x.Causes) {
			label = "ONLY A LEAD"
		}
		fmt.Fprintf(a.stdout, "\n%d. %s\n", i+1, printable(c.Summary))
		for _, s := range c.Sources {
			fmt.Fprintf(a.stdout, "     %s:%d  %s\n", printable(s.File), s.Line, printable(s.What))
		}
		fmt.Fprintf(a.stdout, "   %s. %s\n", label, printable(c.Reason))
		fmt.Fprintln(a.stdout, "  ", proofCommand(window, c.RerunFlags, x.About, f))
	}
}

// proofCommand returns the rerun that applies a cure, and gives its verdict.
func proofCommand(window string, cure []string, about string, f *rerunFlags) string {
	quoted := func(text string) string { return "'" + strings.ReplaceAll(printable(text), "'", `'\''`) + "'" }
	predicate := "--symptom " + quoted(f.symptom)
	if about != "" {
		predicate += " --about " + quoted(about)
	}
	if f.scratch != "" {
		predicate += " --scratch " + quoted(f.scratch)
	}
	return fmt.Sprintf("reprise rerun %s %s %s -o what-if", window, strings.Join(cure, " "), predicate)
}
