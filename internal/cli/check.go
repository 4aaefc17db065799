package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/check"
	"reprise.dev/reprise/internal/window"
)

func checkCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "check WINDOW",
		Short: "Verify a window's hashes, closure and causal order, without replaying it",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := window.Open(args[0])
			if err != nil {
				return err
			}
			told := time.Now()
			report, err := check.Window(cmd.Context(), w, func(done, epochs int) {
				if time.Since(told) > 2*time.Second {
					told = time.Now()
					fmt.Fprintf(a.stderr, "checked %d of %d epochs\n", done, epochs)
				}
			})
			if err != nil {
				return err
			}
			if a.json {
				return a.printJSON(report)
			}
			a.printCheck(report)
			return nil
		},
	}
}

func (a *app) printCheck(r *check.Report) {
	line := func(label, text string, args ...any) {
		fmt.Fprintf(a.stdout, "%-12s"+text+"\n", append([]any{label}, args...)...)
	}
	fmt.Fprintln(a.stdout, "The window is intact, closed and in causal order.")
	line("span", "%s to %s", r.From.Format(time.RFC3339Nano), r.To.Format(time.RFC3339Nano))
	if r.Derived != "" {
		line("derived", "%s", r.Derived)
	}
	if len(r.Absent) > 0 {
		line("partial", "without %s", strings.Join(r.Absent, ", "))
	}
	line("processes", "%d", r.Processes)
	line("epochs", "%d", r.Epochs)
	line("events", "%d", r.Events)
	line("deliveries", "%d; wall clocks put %d of them before their send", r.Deliveries, r.Inversions)
	line("tags", "%d bytes, %.1f a write", r.TagBytes, float64(r.TagBytes)/float64(max(r.TaggedWrites, 1)))
	line("log", "%d bytes, %.1f a delivery", r.Log, float64(r.Log)/float64(max(r.Deliveries, 1)))
	line("payloads", "%d bytes", r.Payload)
	line("checkpoints", "%d bytes", r.Checkpoint)
	line("binaries", "%d bytes", r.Binary)
}
