package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/query/inspect"
)

func racesCommand(a *app) *cobra.Command {
	var most int
	cmd := &cobra.Command{
		Use:   "races WINDOW TEXT",
		Short: "List the deliveries that raced in the history of some text, and the delay that would flip each pair",
		Long: `Two deliveries to one process raced if they are not of one ordered stream, and nothing that
followed from the first led to the sending of the second. So they could have come the other way round.

A pair is unsure if the record cannot show that: a cause may have passed through a store or an outside client,
or one connection brought both, as with a broker's records or a pool's calls. A request from outside is not
tried against those that had been answered before it came. What was not tried or not searched is named on stderr.

Most races are harmless. Those between unlike requests are listed first, and a rerun tells whether one mattered.`,
		Args: cobra.ExactArgs(2),
		RunE: a.inPart(nil, a.whole, searchesAll, func(cmd *cobra.Command, in *inspect.Inspector, args []string) error {
			if args[0] == "" {
				return errNoText
			}
			if most < 0 {
				return misuse("--most cannot be negative")
			}
			a.label(in.Manifest)
			search := inspect.Search{Text: args[0], Progress: a.replayProgress()}
			a.searchApart(&search)
			tracing := a.tracing().Sharing(&search)
			h, err := in.History(cmd.Context(), search)
			if err != nil {
				return err
			}
			tried := len(h.Events)
			found, _, err := tracing.Races(cmd.Context(), in, h)
			if err != nil {
				return err
			}
			races := found.Races
			printUnsearched(a.stderr, h.Unsearched)
			for _, where := range h.Unfinished {
				fmt.Fprintln(a.stderr, "There may be more", where)
			}
			for _, pairs := range found.Untried {
				fmt.Fprintln(a.stderr, pairs)
			}
			switch {
			case len(races) > 0:
			case len(found.Untried) > 0:
				fmt.Fprintf(a.stderr, "No other race was found among the %d events in the history of %q.\n", tried, args[0])
			default:
				fmt.Fprintf(a.stderr, "No deliveries raced among the %d events in the history of %q.\n", tried, args[0])
			}
			for i, r := range races {
				switch {
				case a.json:
					if err := a.printJSON(r); err != nil {
						return err
					}
				case i == most:
					fmt.Fprintf(a.stdout, "and %d more\n", len(races)-most)
				case i < most:
					a.printRace(r, cmd.Flags().Arg(0))
				}
			}
			return nil
		}),
	}
	cmd.Flags().IntVar(&most, "most", 5, "list at most `N`; --json lists all")
	return cmd
}

func (a *app) printRace(r inspect.Race, dir string) {
	doubt := ""
	if r.Unsure {
		doubt = "; unsure, since " + r.Doubt
	}
	advice := fmt.Sprintf("To flip them: reprise rerun %s --delay %v=%v -o what-if", dir, r.First.ID, r.Flip)
	if r.Flip == 0 {
		advice = "A delay of the first would hold the second too, so the order can be changed only where they were sent."
	}
	fmt.Fprintf(a.stdout, "At %s, %v apart%s:\n  %s\n  %s\n  %s\n", r.First.Process, r.Gap, doubt, showEvent(r.First), showEvent(r.Second), advice)
}
