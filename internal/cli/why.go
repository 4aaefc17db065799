package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/inspect"
)

func whyCommand(a *app) *cobra.Command {
	var uncertainty time.Duration
	cmd := &cobra.Command{
		Use:   "why WINDOW A B",
		Short: "Say whether one event happened before another, and through which messages",
		Long: `Say how event A stands to event B: before it, after it, concurrent with it, or unknown.

The answer is exact for causes that recorded messages carried. A cause can also pass through
something that is not recorded, such as a database, a client or a file. Where the times allow
for that, the answer is unknown, and never concurrent.`,
		Args: cobra.ExactArgs(3),
		RunE: withInspector(func(_ *cobra.Command, in *inspect.Inspector, args []string) error {
			if uncertainty < 0 {
				return misuse("--uncertainty cannot be negative")
			}
			var events [2]inspect.Event
			for i, arg := range args {
				id, err := parseEventID(arg)
				if err != nil {
					return err
				}
				if events[i], err = in.Event(id); err != nil {
					return err
				}
			}
			x, err := in.Why(events[0], events[1], uncertainty)
			if err != nil {
				return err
			}
			if a.label(in.Manifest); a.json {
				return a.printJSON(x)
			}
			a.printWhy(events[0].ID, events[1].ID, x)
			return nil
		}),
	}
	cmd.Flags().DurationVar(&uncertainty, "uncertainty", inspect.DefaultUncertainty, "how far apart two hosts' readings of the fleet's time may be")
	return cmd
}

func (a *app) printWhy(first, second format.EventID, x *inspect.Explanation) {
	switch x.Relation {
	case causal.Same:
		fmt.Fprintln(a.stdout, "They are the same event.")
	case causal.Concurrent:
		fmt.Fprintf(a.stdout, "%v is concurrent with %v: no chain of messages leads from either to the other.\n", first, second)
	case causal.Unknown:
		fmt.Fprintf(a.stdout, "How %v stands to %v is unknown.\nNo recorded message joins them, but a cause may have passed outside the record.\n", first, second)
		if x.Left != nil {
			fmt.Fprintln(a.stdout, "  out at ", showEvent(*x.Left))
		}
		if x.Returned != nil {
			fmt.Fprintln(a.stdout, "  in at  ", showEvent(*x.Returned))
		}
	default:
		fmt.Fprintf(a.stdout, "%v happened %s %v:\n", first, x.Relation, second)
		for _, e := range x.Chain {
			fmt.Fprintln(a.stdout, " ", showEvent(e))
		}
	}
}
