package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/query/explain"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/scope"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/replay"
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
traffic. --traffic story stops before that.`,
		Args: cobra.ExactArgs(1),
		RunE: a.withWindow(a.pulled, func(cmd *cobra.Command, in *inspect.Inspector, _ []string) error {
			return untilInterrupted(cmd, func(ctx context.Context) error { return a.explain(ctx, in, &f) })
		}),
	}
	cmd.Flags().StringVar(&f.symptom, "symptom", "", "explain the lines of output and the messages that match this `regexp`")
	cmd.Flags().StringVar(&f.about, "about", "", "count only the symptoms of one story: those that hold this `text`, or answer a request that does")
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
	if a.json {
		return a.printJSON(x)
	}
	a.printCauses(x, in.Dir(), f)
	return nil
}

func (a *app) searchForCauses(ctx context.Context, in *inspect.Inspector, f *rerunFlags) (*explain.Explanation, error) {
	if f.symptom == "" {
		return nil, misuse("--symptom is empty")
	}
	predicate, err := f.predicate()
	if err != nil {
		return nil, err
	}
	ctx, free := replay.WithCache(ctx)
	defer free()
	l, err := a.newRerunSession(ctx, in, f)
	if err != nil {
		return nil, err
	}
	defer l.close()
	return l.explain(ctx, predicate, f.traffic)
}

func (l *rerunSession) explain(ctx context.Context, p verdict.Predicate, traffic string) (*explain.Explanation, error) {
	say := l.progress()
	progress := func(reruns int64) { say("searching: rerun %d", reruns) }
	if traffic != allTraffic {
		if x, err := l.explainStory(ctx, p, traffic == storyTraffic, progress); x != nil || err != nil {
			return x, err
		}
	}
	whole, err := l.whole()
	if err != nil {
		return nil, err
	}
	return explain.Explain(ctx, whole, p, progress)
}

// explainStory searches with scoped reruns. Unless only those may run, it confirms what it finds, and returns nil if that leaves no cause.
func (l *rerunSession) explainStory(ctx context.Context, p verdict.Predicate, only bool, progress func(int64)) (*explain.Explanation, error) {
	if !only && !scope.MaySave(l.given.Manifest) {
		return nil, nil
	}
	if p.About == "" {
		whole, err := l.whole()
		if err != nil {
			return nil, err
		}
		story, err := whole.Story(ctx, p)
		if err != nil || story.About == "" {
			return nil, err
		}
		p = story.Predicate
	}
	s, err := l.scopeOf(ctx, p)
	if s == nil {
		return nil, cmp.Or(err, cannotScope(p, only))
	}
	s.Until = min(explain.Horizon(s.Extent), s.Plan.To)
	if !only && !s.Saves() {
		return nil, nil
	}
	x, stands, err := explain.InScope(ctx, s, progress)
	switch {
	case only:
		return x, err
	case errors.Is(err, verdict.ErrNoSymptom), err == nil && !stands:
		fmt.Fprintln(l.stderr, "The story by itself shows no cause, so the search is made with all the traffic.")
		return nil, nil
	case err != nil:
		return nil, err
	}
	fmt.Fprintln(l.stderr, "Found with the story alone, and now to be confirmed with all the traffic:", printable(x.Causes[0].Summary))
	whole, err := l.whole()
	if err == nil {
		err = x.Confirm(ctx, whole)
	}
	if err != nil || len(x.Causes) == 0 {
		return nil, err
	}
	return x, nil
}

func (a *app) printCauses(x *explain.Explanation, window string, f *rerunFlags) {
	fmt.Fprintf(a.stdout, "%v: %.200s\n%s\n", x.Symptom, printable(x.Text), printable(x.Conclusion))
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
