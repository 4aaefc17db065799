package cli

import (
	"fmt"
	"strings"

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
			w, err := window.OpenAny(args[0])
			if err != nil {
				return err
			}
			progress := a.progress()
			report, err := check.Window(cmd.Context(), w, func(done, events uint64) { progress("checked %d%% of %d events", 100*done/max(events, 1), events) })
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
	if r.Part.Of > 0 {
		fmt.Fprintf(a.stdout, "Part %v of the window is intact, closed and in causal order. The other epochs are not here.\n", r.Part)
	} else {
		fmt.Fprintln(a.stdout, "The window is intact, closed and in causal order.")
	}
	line("span", "%s to %s", showTime(r.From.UnixMicro()), showTime(r.To.UnixMicro()))
	if r.Derived != "" {
		line("derived", "%s", r.Derived)
	}
	if len(r.Absent) > 0 {
		line("partial", "without %s", strings.Join(r.Absent, ", "))
	}
	if len(r.Hosts) > 0 { // a window of 0.2 does not say
		line("hosts", "%s", showSome(r.Hosts))
		line("outside", "%s", showSome(r.Outside))
	}
	line("processes", "%d", r.Processes)
	line("epochs", "%d", r.Epochs)
	line("events", "%d", r.Events)
	line("deliveries", "%d; wall clocks put %d of them before their send", r.Deliveries, r.Inversions)
	if n := r.Deliveries - r.Paired; n > 0 {
		line("unpaired", "%d of them name no send in the window, so their order rests on the clocks and was not checked", n)
	}
	line("tags", "%s, %.1f bytes a write", showBytes(int64(r.TagBytes)), float64(r.TagBytes)/float64(max(r.TaggedWrites, 1)))
	line("log", "%s, %.1f bytes a delivery", showBytes(r.Log), float64(r.Log)/float64(max(r.Deliveries, 1)))
	line("payloads", "%s", showBytes(r.Payload))
	line("checkpoints", "%s", showBytes(r.Checkpoint))
	line("binaries", "%s", showBytes(r.Binary))
	line("tables", "%s", showBytes(r.Table))
}
