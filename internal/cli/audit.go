package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/window"
)

func auditCommand(a *app) *cobra.Command {
	var last time.Duration
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "List who has pulled windows and injected faults, and when",
		Long: `List who has pulled windows and injected faults, and when.

If some cluster's log may be incomplete, what there is is listed, and the exit code is 1.`,
		Args: cobra.NoArgs,
		RunE: a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
			entries, incomplete := c.Audit(cmd.Context(), last)
			if err := a.printAudit(entries); err != nil {
				return err
			}
			return incomplete
		}),
	}
	cmd.Flags().DurationVar(&last, "last", 30*24*time.Hour, "how far back to list")
	return cmd
}

func (a *app) printAudit(entries []audit.Entry) error {
	return printList(a, "TIME\tWHO\tCERTIFICATE\tACTION\tDETAIL", entries, func(e audit.Entry) (string, any) {
		// The detail is quoted, since a caller could write lines of its own there.
		who := e.Who
		if e.For != "" {
			who += fmt.Sprintf(" for %q", e.For)
		}
		return fmt.Sprintf("%s\t%s\t%.12s\t%s\t%q", showTime(e.Time), who, e.Certificate, e.Action, e.Detail), struct {
			audit.Entry
			Time time.Time `json:"time"`
		}{e, window.Time(e.Time)}
	})
}
