package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/catalog"
	"reprise.dev/reprise/internal/seal"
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
			return printList(a, "FROM\tTO\tLENGTH\tSTATE\tWHY", spans, func(s seal.Span) (string, any) {
				r := catalog.Report(s)
				return fmt.Sprintf("%s\t%s\t%v\t%v\t%s", showTime(s.From), showTime(s.To), showLength(s.To-s.From), s.State, strings.Join(r.Reasons(1), "; ")), r
			})
		}),
	}
	cmd.Flags().DurationVar(&last, "last", 24*time.Hour, "how far back to list")
	return cmd
}
