package cli

import (
	"errors"
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/window"
)

func replayCommand(a *app) *cobra.Command {
	var options replay.Options
	cmd := &cobra.Command{
		Use:   "replay WINDOW",
		Short: "Run a window's processes again, and verify that they do what they did live",
		Long: `Replay restores every process from its checkpoint, in a sandbox, and runs its real code.
Each write must match the live digest, and each epoch must end in the live checkpoint's memory.
It exits 4 with the first differing event if not.

The files that --logs writes cover the window from its start to its end, without the run-up
from the checkpoints before it. The lives of one name follow each other in the same file.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := window.Open(args[0])
			if err != nil {
				return err
			}
			defer w.Close()
			if err := w.Verify(cmd.Context()); err != nil {
				return err
			}
			a.label(w.Manifest)
			options.Progress = a.replayProgress()
			report, err := replay.Run(cmd.Context(), w, options)
			if err != nil {
				return err
			}
			if a.json {
				return a.printJSON(report)
			}
			return a.printReplay(report)
		},
	}
	cmd.Flags().StringVar(&options.Logs, "logs", "", "write the regenerated output to `DIR`/NAME.out and NAME.err")
	cmd.Flags().IntVar(&options.Epochs, "epochs-at-once", 0, "replay at most `N` epochs at once (default: as cores and memory allow)")
	return cmd
}

// replayProgress says now and then how far a replay has got.
func (a *app) replayProgress() func(done, total uint64) {
	say := a.progress()
	return func(done, total uint64) { say("replaying: %d%% of %d events", 100*done/max(total, 1), total) }
}

func (a *app) printReplay(r *replay.Report) error {
	table := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROCESS\tEVENTS\tDELIVERIES\tCHECKPOINTS\tMESSAGES\tSTATE")
	for _, p := range r.Processes {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.16s\t%.16s\n", p.Name, p.Events, p.Deliveries, p.Checkpoints, p.MessageDigest, p.StateDigest)
	}
	err := table.Flush()
	_, last := fmt.Fprintf(a.stdout, "Exact: %d events, %d deliveries and %d checkpoints' memory matched, in %.1f s (%.1f s of CPU).\n",
		r.Events, r.Deliveries, r.Checkpoints, r.Seconds, r.CPUSeconds)
	return errors.Join(err, last)
}
