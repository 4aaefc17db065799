package cli

import (
	"context"
	"fmt"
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
			return nil
		}),
	}
	cmd.Flags().DurationVar(&wait, "wait", time.Hour, "how long to wait")
	return cmd
}
