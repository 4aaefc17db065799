package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/query/check"
	"reprise.dev/reprise/internal/window"
)

func checkCommand(a *app) *cobra.Command {
	var thorough bool
	cmd := &cobra.Command{
		Use:   "check WINDOW",
		Short: "Verify a window's hashes, closure and the order of its messages, without replaying it",
		Long: `Verify a window's hashes, that it holds the send of every delivery, and that each recorded message is
stored after its send. That much of the order is proved.

A cause that passed outside the record, as through a client or a database, left nothing to verify. Its order
rests on the hosts' clocks, and check says how well those were measured.

Workers take an opened window of over a million process-seconds as it was recorded, and do not first pair
the messages that came with no tag. The report then says what it did not check.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if checked, err := a.checkOnWorker(cmd.Context(), args[0]); checked || err != nil {
				return err
			}
			report, err := a.check(cmd.Context(), args[0], thorough)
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
	// This proves the order of the messages that passed NAT or a proxy with no tag. It is off because pairing those takes
	// over ten minutes at 2,400 processes, by estimate. See journal/bugs/KB30-check-never-finished.md.
	cmd.Flags().BoolVar(&thorough, "thorough", false, "order a very large window first, and so check all of it")
	return cmd
}

func (a *app) check(ctx context.Context, dir string, thorough bool) (*check.Report, error) {
	say := a.progress()
	progress := func(done, events uint64) { say("checked %d%% of %d events", 100*done/max(events, 1), events) }
	w, err := a.openAny(dir)
	if err != nil {
		return nil, err
	}
	if isCheckedInTasks(w) {
		if report, err := a.checkInTasks(ctx, w, thorough, progress); report != nil || err != nil && (ctx.Err() != nil || !hasWhole(w)) {
			return report, err
		}
	}
	if w, err = a.pulled(ctx, w); err != nil {
		return nil, err
	}
	return check.Window(ctx, w, progress)
}

func (a *app) printCheck(r *check.Report) {
	line := func(label, text string, args ...any) {
		fmt.Fprintf(a.stdout, "%-12s"+text+"\n", append([]any{label}, args...)...)
	}
	if r.AsRecorded {
		fmt.Fprintf(a.stdout, "What the window has is intact, and %d of its %d deliveries are stored after their sends. It is very large, so the others were not checked.\n", r.Paired, r.Deliveries)
	} else if r.Part.Of > 0 {
		fmt.Fprintf(a.stdout, "Part %v of the window is intact, and every recorded message there is stored after its send. The other epochs are not here.\n", r.Part)
	} else if len(r.Absent)+len(r.Missing) > 0 {
		fmt.Fprintln(a.stdout, "The window is partial. What it has is intact, and every recorded message there is stored after its send.")
	} else if !r.Closed {
		fmt.Fprintln(a.stdout, "The window is intact, and every recorded message is stored after its send.")
	} else {
		fmt.Fprintln(a.stdout, "The window is intact and closed under recorded messages, and every recorded message is stored after its send.")
	}
	line("span", "%s to %s", showTime(r.From.UnixMicro()), showTime(r.To.UnixMicro()))
	if r.Derived != "" {
		line("derived", "%s", r.Derived)
	}
	if len(r.Absent) > 0 {
		line("partial", "without %s", strings.Join(r.Absent, ", "))
	}
	if len(r.Missing) > 0 {
		line("missing", "%s; the first is %s", showCount(len(r.Missing), "gap", "gaps"), r.Missing[0])
	}
	if len(r.Hosts) > 0 { // a window of 0.2 does not say
		line("hosts", "%s", showSome(r.Hosts))
		line("listed", "%s", window.DescribeInventories(r.Inventories, showSome))
	}
	if len(r.Hosts) > 0 && !r.AsRecorded {
		line("outside", "%s", showSome(r.Named))
	}
	if r.AsRecorded {
		line("not checked", "the messages that came with no tag, %d whose tags only ordering can judge, and whether the window is closed; --thorough checks those", r.Unsettled)
	} else if len(r.Unclosed) > 0 {
		line("open end", "its last inputs may have come from later writes on %s", showSome(r.Unclosed))
	} else if !r.EndIsClosed() {
		line("end", "no watermark proves that its last inputs did not come from later writes")
	}
	if open := r.OpenStart; open != nil {
		var writes []string
		for _, id := range open.Writes {
			writes = append(writes, id.String())
		}
		line("open start", "%s may have been read before it, in a log that is lacking: that of %s", showSome(writes), showSome(open.Readers))
	}
	line("processes", "%d", r.Processes)
	line("epochs", "%d", r.Epochs)
	line("events", "%d", r.Events)
	line("deliveries", "%d; wall clocks put %d of them before their send", r.Deliveries, r.Inversions)
	line("proved", "%d deliveries follow their sends", r.Paired)
	if !r.AsRecorded {
		line("estimated", "%d other deliveries, among %d inputs from outside the record: %s", r.Deliveries-r.Paired, r.Inputs, showOrder(r.Order))
	}
	line("tags", "%s, %.1f bytes a write", showBytes(int64(r.TagBytes)), float64(r.TagBytes)/float64(max(r.TaggedWrites, 1)))
	line("log", "%s, %.1f bytes a delivery", showBytes(r.Log), float64(r.Log)/float64(max(r.Deliveries, 1)))
	line("payloads", "%s", showBytes(r.Payload))
	line("checkpoints", "%s", showBytes(r.Checkpoint))
	line("binaries", "%s", showBytes(r.Binary))
	line("tables", "%s", showBytes(r.Table))
}

func showOrder(o check.Order) string {
	switch o.Basis {
	case check.OneClock:
		return "they are ordered by the one clock that all processes read"
	case check.Measured:
		return "they are ordered by measured clocks" + showResolution(o.Resolution)
	case check.Simulated:
		return "they are ordered as the rerun simulated them"
	}
	if len(o.Blind) > 0 {
		var times []string
		for _, b := range o.Blind {
			times = append(times, fmt.Sprintf("%s from %s to %s", b.Host, showTime(b.From.UnixMicro()), showTime(b.To.UnixMicro())))
		}
		return "their order is unknown on " + showSome(times) + ", when no exchange placed that clock; the rest are ordered by measured clocks" + showResolution(o.Elsewhere)
	}
	if len(o.Unmeasured) > 0 {
		return "their order is unknown, since the clocks of " + showSome(o.Unmeasured) + " were not measured"
	}
	return "their order is unknown, since the hosts' clocks were not measured or applied"
}

// showResolution is given 0 for a window from before 0.8, or one in which a single clock has events.
func showResolution(micros int64) string {
	if micros == 0 {
		return ", whose error is unknown"
	}
	return fmt.Sprintf(", which agree to within %v if each kept its rate between two exchanges", time.Duration(micros)*time.Microsecond)
}
