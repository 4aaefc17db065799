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
		Long: `Two deliveries to one process raced if they came by different connections, and nothing that
followed from the first led to the sending of the second. So they could have come the other way round.

Most races are harmless. Those between unlike requests are listed first, and a rerun tells whether one mattered.`,
		Args: cobra.ExactArgs(2),
		RunE: a.withInspector(func(cmd *cobra.Command, in *inspect.Inspector, args []string) error {
			if args[0] == "" {
				return errNoText
			}
			if most < 0 {
				return misuse("--most cannot be negative")
			}
			a.label(in.Manifest)
			h, err := in.History(cmd.Context(), inspect.Search{Text: args[0], Progress: a.replayProgress()})
			if err != nil {
				return err
			}
			races, err := in.Races(h.Events)
			if err != nil {
				return err
			}
			if inspect.TooManyToPair(h.Events) {
				fmt.Fprintln(a.stderr, "The history is too long to try every pair, so each delivery was tried only against its nearest rivals. Search for rarer text.")
			}
			if inspect.LeavesOutClients(h.Events) {
				fmt.Fprintln(a.stderr, "A message from outside was not tried against those that had been answered by then, since the answer may have caused it. They may have raced all the same.")
			}
			if inspect.SharesConnections(h.Events) {
				fmt.Fprintln(a.stderr, "Requests that came by one connection were not tried against each other. If their client made them independently, as through a pool, they may have raced all the same.")
			}
			if len(races) == 0 {
				fmt.Fprintf(a.stderr, "No deliveries raced among the %d events in the history of %q.\n", len(h.Events), args[0])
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
					a.printRace(r, in.Dir())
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
		doubt = ", unless the first caused the second outside the record"
	}
	fmt.Fprintf(a.stdout, "At %s, %v apart%s:\n  %s\n  %s\n  To flip them: reprise rerun %s --delay %v=%v -o what-if\n",
		r.First.Process, r.Gap, doubt, showEvent(r.First), showEvent(r.Second), dir, r.First.ID, r.Flip)
}
