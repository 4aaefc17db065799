package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/store/catalog"
)

func settleCommand(a *app) *cobra.Command {
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "settle",
		Short: "Wait until a change to the config's recorders is complete",
		Long: `Wait until a change to the config's recorders is complete.

That is when every recorder and every host runs with the recorders that the config lists, and each
of those holds all that the others and any retiring ones had. Then make the next change, or stop
those that are retiring. This only watches: nodes take up a changed config by themselves.`,
		Args: cobra.NoArgs,
		RunE: a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), wait)
			defer cancel()
			say := a.progress()
			retired, err := c.AwaitRecorders(ctx, func(why error) { say("waiting: %v", why) })
			if err != nil {
				return fmt.Errorf("not settled within %v; make no other change, and run this again: %w", wait, err)
			}
			if a.json {
				return a.printJSON(retired)
			}
			fmt.Fprintln(a.stdout, "Every recorder holds all of its cluster's data.")
			for _, name := range retired.Drained {
				fmt.Fprintf(a.stdout, "%s can be stopped, and taken out of the config.\n", name)
			}
			for _, name := range retired.Silent {
				fmt.Fprintf(a.stdout, "%s does not answer, so anything that it alone held was not copied. If it is gone for good, take it out of the config.\n", name)
			}
			for _, group := range retired.Draining {
				fmt.Fprintln(a.stdout, showDraining(group))
			}
			return nil
		}),
	}
	cmd.Flags().DurationVar(&wait, "wait", time.Hour, "how long to wait")
	return cmd
}

// showDraining says whether a draining group can be taken out of the config.
func showDraining(d catalog.Draining) string {
	var needs []string
	if !d.KeptThrough.IsZero() {
		needs = append(needs, "windows up to "+showTime(d.KeptThrough.UnixMicro()))
	}
	if len(d.Pins) > 0 {
		needs = append(needs, "the pins "+printable(showSome(d.Pins)))
	}
	if d.HasAudit {
		needs = append(needs, "audit entries that its main group has yet to get")
	}
	if len(needs) == 0 {
		return fmt.Sprintf("Group %s is drained, and can be taken out of the config.", d.Group)
	}
	return fmt.Sprintf("Keep group %s in the config: it is needed for %s.", d.Group, strings.Join(needs, ", and for "))
}
