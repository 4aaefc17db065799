package cli

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/catalog"
	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/window"
)

func windowsCommand(a *app) *cobra.Command {
	var last time.Duration
	cmd := &cobra.Command{
		Use:   "windows",
		Short: "List the spans of time that are sealed, open, broken or partial",
		Args:  cobra.NoArgs,
		RunE: a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
			spans, err := c.Spans(cmd.Context(), last)
			if err != nil {
				return err
			}
			if a.json {
				for _, s := range spans {
					if err := a.printJSON(catalog.Report(s)); err != nil {
						return err
					}
				}
				return nil
			}
			table := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "FROM\tTO\tLENGTH\tSTATE\tWHY")
			for _, s := range spans {
				fmt.Fprintf(table, "%s\t%s\t%v\t%v\t%s\n", showTime(s.From), showTime(s.To), showLength(s.To-s.From), s.State,
					strings.Join(catalog.Report(s).Reasons(1), "; "))
			}
			return table.Flush()
		}),
	}
	cmd.Flags().DurationVar(&last, "last", 24*time.Hour, "how far back to list")
	return cmd
}

// withCatalog runs a command against the fleet that the config describes.
func (a *app) withCatalog(run func(*cobra.Command, *catalog.Catalog) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, _ []string) error {
		cfg, err := config.Load(a.config)
		if err != nil {
			return err
		}
		c, err := catalog.Open(cfg)
		if err != nil {
			return err
		}
		defer c.Close()
		return run(cmd, c)
	}
}

// showTime writes a time to the microsecond, so that it can be pasted into --from or --to.
func showTime(t int64) string { return window.Time(t).Format(catalog.TimeLayout) }

func showLength(micros int64) time.Duration {
	return (time.Duration(micros) * time.Microsecond).Round(time.Millisecond)
}
