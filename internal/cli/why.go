package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/window"
)

func whyCommand(a *app) *cobra.Command {
	var about string
	fetch := func(ctx context.Context, w *window.Window) (*window.Window, error) {
		if about != "" { // that takes a replay
			return a.ordered(ctx, w)
		}
		return a.orderedLogs(ctx, w)
	}
	reads := func() reading {
		if about != "" {
			return searchesAll()
		}
		return reading{}
	}
	run := func(cmd *cobra.Command, in *inspect.Inspector, args []string) (err error) {
		var ids [2]format.EventID
		for i, arg := range args {
			if ids[i], err = parseEventID(arg); err != nil {
				return err
			}
		}
		x, err := a.relate(cmd.Context(), in, ids, about)
		// A chain among a lazy window's own processes is proof. Any other answer needs every log.
		if err == nil && x.Relation == causal.Unknown && lacksLargePlan(in.Window) {
			x.Unread = "Only the story's processes were read, since the fleet is large. To read the others too, `reprise open` this time, and ask there."
		} else if in.IsLazy() && (err != nil || x.Relation == causal.Unknown) {
			if delegated, err := a.delegate(cmd.Context(), in.Window, nil); delegated || err != nil {
				return err
			}
			extend := a.allLogs
			if about != "" {
				extend = a.whole
			}
			switch w, unfetched := extend(cmd.Context(), in.Window); {
			case unfetched == nil:
				in = inspect.New(w)
				x, err = a.relate(cmd.Context(), in, ids, about)
			case err == nil && cmd.Context().Err() == nil:
				x.Unread = unfetched.Error()
			default:
				err = errors.Join(err, unfetched)
			}
		}
		if err != nil {
			return err
		}
		a.label(in.Manifest)
		if x.Unread != "" {
			fmt.Fprintln(a.stderr, printableLines(x.Unread))
		}
		if a.json {
			return a.printJSON(x)
		}
		a.printWhy(ids[0], ids[1], x)
		return nil
	}
	cmd := &cobra.Command{
		Use:   "why WINDOW A B",
		Short: "Say whether one event happened before another, and through which messages",
		Long: `Say how event A stands to event B: before it, after it, concurrent with it, or unknown.

The answer is exact for causes that recorded messages carried. A cause can also pass through
something that is not recorded, such as a database, a client or a file. The answer is concurrent only
if the hosts' measured clocks prove that none did, and is otherwise unknown.`,
		Args: cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			if w, err := a.open(args[0]); err != nil || !isLarge(w) {
				return a.onWorkerIfOpened(a.withWindow(fetch, run))(cmd, args)
			}
			return a.inPart(nil, fetch, reads, run)(cmd, args)
		},
	}
	cmd.Flags().StringVar(&about, "about", "", "prefer the messages that hold `TEXT`, and mark the others; this replays the window")
	return cmd
}

// relate says how two events stand to each other, and prefers the messages that hold some text, if one is given.
func (a *app) relate(ctx context.Context, in *inspect.Inspector, ids [2]format.EventID, about string) (_ *inspect.Explanation, err error) {
	var events [2]inspect.Event
	for i, id := range ids {
		if events[i], err = in.Event(id); err != nil {
			return nil, err
		}
	}
	story := new(inspect.History)
	if about != "" {
		search := inspect.Search{Text: about}
		a.searchApart(&search)
		if story, err = in.History(ctx, search); err != nil {
			return nil, err
		}
	}
	return in.Why(events[0], events[1], story.Events...)
}

func (a *app) printWhy(first, second format.EventID, x *inspect.Explanation) {
	switch x.Relation {
	case causal.Same:
		fmt.Fprintln(a.stdout, "They are the same event.")
	case causal.Concurrent:
		fmt.Fprintf(a.stdout, "%v is concurrent with %v: no chain of messages leads from either to the other.\n", first, second)
	case causal.Unknown:
		reason := "No recorded message joins them, but a cause may have passed outside the record."
		if x.Unread != "" {
			reason = "Only some processes were read, so recorded messages may join them through the others."
		}
		fmt.Fprintf(a.stdout, "How %v stands to %v is unknown.\n%s\n", first, second, reason)
		if x.Left != nil {
			fmt.Fprintln(a.stdout, "  out at ", showEvent(*x.Left))
		}
		if x.Returned != nil {
			fmt.Fprintln(a.stdout, "  in at  ", showEvent(*x.Returned))
		}
	default:
		fmt.Fprintf(a.stdout, "%v happened %s %v:\n", first, x.Relation, second)
		for _, e := range x.Chain {
			if slices.Contains(x.Others, e.ID) {
				fmt.Fprintln(a.stdout, " ", showEvent(e), "[another story]")
			} else {
				fmt.Fprintln(a.stdout, " ", showEvent(e))
			}
		}
	}
}
