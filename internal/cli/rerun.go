package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/inspect"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/world"
)

func rerunCommand(a *app) *cobra.Command {
	var delays []string
	var dir, faults string
	var options rerun.Options
	cmd := &cobra.Command{
		Use:   "rerun WINDOW (--delay EVENT=DURATION | --faults FILE) -o NEW",
		Short: "Run a window again with one message late, or with faults, and keep what happens as a new window",
		Long: `Rerun runs the real processes again under a simulated kernel and network. Each follows its
log until the change reaches it, and from there really does whatever it then would: timeouts
fire, retries go out, connections open. Files go to a scratch layer.

Outside peers answer from the recording. Where that may no longer be what they would say, the
answer is reported as assumed; what the recording cannot answer is reported as unanswered.
The new window is marked as derived, and every command works on it.

Where a process could not keep up for a second or more, timeouts and races may come out otherwise
whatever the change. The new window's label then says so, and names the process.`,
		Args: cobra.ExactArgs(1),
		RunE: withInspector(func(cmd *cobra.Command, in *inspect.Inspector, _ []string) error {
			ctx, stop := untilHangUp(cmd.Context())
			defer stop()
			if sameFolder(in.Dir(), dir) {
				return misuse("the new window must not replace the one that it is made from")
			}
			change, err := delaying(in, delays)
			if err == nil && faults != "" {
				err = addFaults(&change, in, faults)
			}
			if err != nil {
				return err
			}
			a.label(in.Manifest)
			debug.SetGCPercent(50) // the processes need the memory
			say := a.progress()
			options.Progress = func(done, total int64) { say("rerunning: %d%% of %v", 100*done/max(total, 1), showLength(total)) }
			report, err := rerun.Run(ctx, in.Window, change, dir, options)
			if errors.Is(err, context.Canceled) && ctx.Err() != nil {
				return errors.New("interrupted")
			} else if err != nil {
				return err
			}
			if a.json {
				return a.printJSON(report)
			}
			a.printRerun(report, in.Dir(), dir)
			return nil
		}),
	}
	cmd.Flags().StringArrayVar(&delays, "delay", nil, "make a message late, given its send or its delivery, as `EVENT=1s`")
	cmd.Flags().StringVarP(&dir, "output", "o", "", "write the new window in this `folder`")
	cmd.Flags().DurationVar(&options.For, "for", 0, "follow the change for this long (default: to the window's end)")
	cmd.Flags().StringVar(&faults, "faults", "", "apply the faults in this `file`, as if at the window's start")
	cmd.MarkFlagsOneRequired("delay", "faults")
	cmd.MarkFlagsOneRequired("output")
	return cmd
}

func sameFolder(a, b string) bool {
	first, err := os.Stat(a)
	second, other := os.Stat(b)
	return err == nil && other == nil && os.SameFile(first, second)
}

func addFaults(change *rerun.Change, in *inspect.Inspector, path string) error {
	faults, err := fault.Load(path)
	if err != nil {
		return err
	}
	return change.AddFaults(in.Window, faults)
}

// delaying reads the values of --delay.
func delaying(in *inspect.Inspector, flags []string) (rerun.Change, error) {
	change := rerun.Change{At: in.To}
	for _, flag := range flags {
		id, by, err := rerun.ParseDelay(flag)
		if err != nil {
			return change, misuse("--delay %w", err)
		}
		delivery, err := in.Delivery(id)
		if err != nil {
			return change, err
		}
		change.AddDelay(delivery.Segment.Process, &delivery.Record, by)
	}
	return change, nil
}

func (a *app) printRerun(r *rerun.Report, from, to string) {
	fmt.Fprintf(a.stdout, "%s is a rerun, not what happened: %s.\n", to, r.Derived)
	if r.FirstDifference == nil {
		fmt.Fprintln(a.stdout, "Nothing differs.")
		return
	}
	fmt.Fprintf(a.stdout, "The first difference is %v, and the change reached %s.\n", r.FirstDifference, showCount(len(r.Departures), "process", "processes"))
	for _, list := range []struct {
		title  string
		doubts []*world.Doubt
	}{{"Assumed", r.Assumed}, {"Unanswered", r.Unanswered}} {
		if len(list.doubts) == 0 {
			fmt.Fprintf(a.stdout, "%s: nothing.\n", list.title)
			continue
		}
		fmt.Fprintf(a.stdout, "%s:\n", list.title)
		for _, line := range doubtLines(list.doubts) {
			fmt.Fprintln(a.stdout, " ", line)
		}
	}
	fmt.Fprintf(a.stdout, "See what came of it: reprise diff %s %s\n", from, to)
}

// doubtLines gives one line to each doubt, however many processes have it. A large fleet has few kinds.
func doubtLines(doubts []*world.Doubt) (lines []string) {
	type kind struct{ peer, why string }
	alike := map[kind][]*world.Doubt{}
	for _, d := range doubts {
		alike[kind{d.Peer, d.Why}] = append(alike[kind{d.Peer, d.Why}], d)
	}
	for _, d := range doubts {
		all, who, count := alike[kind{d.Peer, d.Why}], d.Process, 0
		if all[0] != d {
			continue
		} else if len(all) > 1 {
			who += fmt.Sprintf(" and %d more", len(all)-1)
		}
		for _, each := range all {
			count += each.Count
		}
		lines = append(lines, fmt.Sprintf("%s, %s: %s (%s, from %v)", who, d.Peer, d.Why, showCount(count, "time", "times"), d.First))
	}
	return lines
}
