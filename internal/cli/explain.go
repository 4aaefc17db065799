package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/query/explain"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/verdict"
)

func explainCommand(a *app) *cobra.Command {
	var f rerunFlags
	cmd := &cobra.Command{
		Use:   "explain WINDOW --symptom REGEXP [--about TEXT]",
		Short: "Search for the changes of timing that cure a symptom",
		Long: `Explain reruns the window many times, delaying each message and timer that led up to the symptom.
It keeps the delays that cure it, finds the least of each, and confirms that with a verdict and its
controls. For each cause it gives the race, its source lines, and the rerun that repeats the proof.

A delay that only postpones or hides the alarm is no cure. The exit code is 0 even if no cause is found.
With no --about, it explains the first match, by the id that this shares with requests.`,
		Args: cobra.ExactArgs(1),
		RunE: a.withInspector(func(cmd *cobra.Command, in *inspect.Inspector, _ []string) error {
			return untilInterrupted(cmd, func(ctx context.Context) error { return a.explain(ctx, in, &f) })
		}),
	}
	cmd.Flags().StringVar(&f.symptom, "symptom", "", "explain the lines of output and the messages that match this `regexp`")
	cmd.Flags().StringVar(&f.about, "about", "", "count only the symptoms of one story: those that hold this `text`, or answer a request that does")
	scratchFlag(cmd, &f.scratch)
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
	if f.symptom == "" {
		return misuse("--symptom is empty")
	}
	predicate, err := f.predicate()
	if err != nil {
		return err
	}
	stores, err := openScratch(f.scratch)
	if err != nil {
		return err
	}
	defer stores.Close()
	dir, err := os.MkdirTemp("", "reprise-explain-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	a.label(in.Manifest)
	var saying sync.Mutex
	say := a.progress()
	x, err := explain.Explain(ctx, &verdict.Rerunner{Window: in, Output: filepath.Join(dir, "rerun"), Scratch: stores}, predicate, func(reruns int64) {
		saying.Lock()
		defer saying.Unlock()
		say("searching: rerun %d", reruns)
	})
	if err != nil {
		return err
	}
	if a.json {
		return a.printJSON(x)
	}
	a.printCauses(x, in.Dir(), f)
	return nil
}

func (a *app) printCauses(x *explain.Explanation, window string, f *rerunFlags) {
	quoted := func(text string) string { return "'" + strings.ReplaceAll(printable(text), "'", `'\''`) + "'" }
	fmt.Fprintf(a.stdout, "%v: %.200s\n%s\n", x.Symptom, printable(x.Text), printable(x.Conclusion))
	predicate := "--symptom " + quoted(f.symptom)
	if x.About != "" {
		predicate += " --about " + quoted(x.About)
	}
	if f.scratch != "" {
		predicate += " --scratch " + quoted(f.scratch)
	}
	for i, c := range x.Causes {
		fmt.Fprintf(a.stdout, "\n%d. %s\n", i+1, printable(c.Summary))
		for _, s := range c.Sources {
			fmt.Fprintf(a.stdout, "     %s:%d  %s\n", printable(s.File), s.Line, printable(s.What))
		}
		fmt.Fprintf(a.stdout, "   %s. %s\n", map[bool]string{true: "CONFIRMED", false: "NOT CONFIRMED"}[c.Confirmed], printable(c.Reason))
		fmt.Fprintf(a.stdout, "   reprise rerun %s %s %s -o what-if\n", window, strings.Join(c.RerunFlags, " "), predicate)
	}
}
