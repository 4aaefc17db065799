package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/window"
)

func replayCommand(a *app) *cobra.Command {
	var options replay.Options
	var verdictFile string
	cmd := &cobra.Command{
		Use:   "replay WINDOW",
		Short: "Run a window's processes again, and verify that they do what they did live",
		Long: `Replay restores every process from its checkpoint, in a sandbox, and runs its real code.
Each write must match the live digest, and each epoch must end in the live checkpoint's memory.
It exits 4 with the first differing event if not. Of a partial window it verifies what is there, and
lists what is not. A process at the messages level is not run: its stored bytes are checked.

The files that --logs writes cover the window from its start to its end, without the run-up
from the checkpoints before it. The lives of one name follow each other in the same file.
If a process was killed as it printed, and that last output is not known to have been written
live, it is quoted in NAME.unconfirmed instead.

A window from "reprise open" is replayed by the fleet's workers, if it has any. They do not verify
again a segment that they have verified for anyone, unless its output is wanted and was not stored.
They do not order a large window, whose two ends are then by the stamps as recorded. The report says so.

To share a pulled window among N machines, run each with its own --part I/N and a --verdict file, and
give the files to "reprise merge". A machine needs only what "reprise pull --part I/N" fetches.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			verdict, err := saving(verdictFile, func() (*replay.Verdict, error) { return a.judge(cmd.Context(), args[0], options) })
			if err != nil {
				return err
			}
			if options.Part.Of > 1 {
				fmt.Fprintf(a.stderr, "This is part %v alone; `reprise merge` gives the verdict on the window.\n", options.Part)
			}
			a.printUnrepeated(verdict)
			return a.printReplay(verdict.Result())
		},
	}
	cmd.Flags().Var(&options.Part, "part", "replay only the epochs of part `I/N`")
	cmd.Flags().StringVar(&verdictFile, "verdict", "", "write the verdict to `FILE`, for \"reprise merge\"")
	cmd.Flags().StringVar(&options.Logs, "logs", "", "write the regenerated output to `DIR`/NAME.out and NAME.err")
	cmd.Flags().Bool("any-cluster", false, "ignored: a task stays in the cluster that has its data")
	cobra.CheckErr(cmd.Flags().MarkHidden("any-cluster"))
	cmd.Flags().IntVar(&options.Epochs, "epochs-at-once", 0, "replay at most `N` epochs at once (default: one of a large fleet, several of a small one)")
	return cmd
}

func (a *app) judge(ctx context.Context, dir string, o replay.Options) (*replay.Verdict, error) {
	w, err := window.OpenShare(dir, o.Part)
	if err != nil {
		return nil, err
	}
	if w.Opened != nil && !w.InPart() {
		if verdict, err := a.judgeOpened(ctx, w, o); verdict != nil || err != nil && (ctx.Err() != nil || !hasWhole(w)) {
			return verdict, err
		}
	}
	w, err = a.pulled(ctx, w)
	if err == nil && o.Part.Of == 0 { // a part checks each chunk as it reads it
		err = w.Verify(ctx)
	}
	if err != nil {
		return nil, err
	}
	a.label(w.Manifest)
	o.Progress = a.replayProgress()
	return replay.Judge(ctx, w, o)
}

// saving leaves a verdict in a file, if one is named. If no verdict is reached, it leaves no file, so
// that an earlier run's cannot be taken for this one's.
func saving(file string, judge func() (*replay.Verdict, error)) (*replay.Verdict, error) {
	if file == "" {
		return judge()
	}
	f, err := os.OpenFile(file, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o640) // another user of the group may merge it
	if err != nil {
		return nil, err
	}
	verdict, err := judge()
	if err == nil {
		err = json.NewEncoder(f).Encode(verdict)
	}
	err = errors.Join(err, f.Close())
	if info, _ := os.Lstat(file); err != nil && info != nil && info.Mode().IsRegular() {
		_ = os.Remove(file) // what is left of it would not merge
	}
	return verdict, err
}

func mergeCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "merge VERDICT...",
		Short: "Give the verdict on a window that was replayed in parts",
		Long: `Merge reads the files that "reprise replay --part I/N --verdict FILE" wrote, and answers as a replay
of the whole window would have, exit code included. It needs no window. It refuses the files if a
part is missing, is given twice, or is of another window. A file may hold several verdicts.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, files []string) error {
			var verdicts []*replay.Verdict
			for _, file := range files {
				text, err := os.ReadFile(file)
				if err != nil {
					return err
				}
				for each, more := json.NewDecoder(bytes.NewReader(text)), true; more; more = each.More() {
					verdict := new(replay.Verdict)
					if err := each.Decode(verdict); err != nil {
						return fmt.Errorf("%s is not a verdict; replay its part again: %w", file, err)
					}
					verdicts = append(verdicts, verdict)
				}
			}
			report, err := replay.Merge(verdicts)
			if err == nil {
				a.label(&window.Manifest{Derived: report.Derived, Absent: report.Absent, Missing: report.Missing})
			}
			a.printUnrepeated(verdicts...)
			return a.printReplay(report, err)
		},
	}
}

func (a *app) printUnrepeated(verdicts ...*replay.Verdict) {
	for _, v := range verdicts {
		for _, u := range v.Unrepeated() {
			if u.Divergence != nil { // the verdict may come from a file
				fmt.Fprintf(a.stderr, "On worker %s, %s\nAnother machine replayed that exactly, so the worker may be faulty.\n", printable(u.Worker), printableLines(u.Divergence.Error()))
			}
		}
	}
}

func (a *app) printReplay(r *replay.Report, err error) error {
	if err != nil {
		return err
	}
	if a.json {
		return a.printJSON(r)
	}
	table := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROCESS\tEVENTS\tDELIVERIES\tCHECKPOINTS\tMESSAGES\tSTATE")
	for _, p := range r.Processes {
		state := p.StateDigest.String()
		if p.StateDigest.IsZero() {
			state = "unknown"
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.16s\t%.16s\n", p.Name, p.Events, p.Deliveries, p.Checkpoints, p.MessageDigest, state)
	}
	err = table.Flush()
	for _, p := range r.Processes {
		if p.Unconfirmed != (replay.Unconfirmed{}) {
			fmt.Fprintln(a.stdout, p.Unconfirmed)
		}
	}
	verdict, lacks := "Exact", &window.Manifest{Absent: r.Absent, Missing: r.Missing}
	if !lacks.Complete() {
		verdict = "Exact in what the window has"
	}
	_, last := fmt.Fprintf(a.stdout, "%s: %d events, %d deliveries and %d checkpoints' memory matched, in %.1f s (%.1f s of CPU).\n",
		verdict, r.Events, r.Deliveries, r.Checkpoints, r.Seconds, r.CPUSeconds)
	if r.Stored > 0 {
		fmt.Fprintf(a.stdout, "%d of those events are at the messages level. Their stored bytes were checked, and they were not replayed.\n", r.Stored)
	}
	if r.EndsAsRecorded {
		fmt.Fprintln(a.stdout, "The window is large, so its two ends are by the stamps as recorded. A pull corrects those, which may move a few events across.")
	}
	if r.Dealt != nil && r.Dealt.Recalled > 0 {
		fmt.Fprintf(a.stdout, "Workers had verified %d of the %d segments before. --local verifies all of them again.\n", r.Dealt.Recalled, r.Dealt.Segments)
	}
	printLacks(a.stdout, lacks)
	return errors.Join(err, last)
}
