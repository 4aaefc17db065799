package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/catalog"
)

func windowsCommand(a *app) *cobra.Command {
	var last time.Duration
	var only []string
	var judge bool
	cmd := &cobra.Command{
		Use:   "windows",
		Short: "List the spans of time that are sealed, open, broken, partial or lost",
		Long: `List the spans of time that are sealed, open, broken, partial or lost.

A span is sealed only if every process on the enrolled hosts is exact throughout, and their inventories
list no service that went unrecorded. That says nothing of other hosts; a window names those that it covers.
With --process, the states are those of the matching processes alone, and "reprise pull --process"
fetches any span that is sealed.

Time that nobody has judged is listed as open. This command judges for 30 s at most, and with 50 hosts
or more it leaves the last four epochs to the recorders.`,
		Args:    cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error { return checkSelection(only) },
		RunE: a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
			c.Warn = func(err error) {
				fmt.Fprintf(a.stderr, "Some time may be left out, or listed as open: %s\n", printable(err.Error()))
			}
			spans, err := a.spans(cmd.Context(), c, last, only, judge)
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
	cmd.Flags().StringSliceVar(&only, "process", nil, "judge only the processes whose names match `GLOB`; repeat for more")
	cmd.Flags().BoolVar(&judge, "judge", false, "judge all the time that the recorders have not, however long that takes")
	return cmd
}

func checkSelection(only seal.Selection) error {
	if err := only.Check(); err != nil {
		return misuse("--process: %v", err)
	}
	return nil
}

func (a *app) spans(ctx context.Context, c *catalog.Catalog, last time.Duration, only seal.Selection, judge bool) ([]seal.Span, error) {
	if len(only) == 0 && judge {
		return c.Spans(ctx, last)
	} else if len(only) == 0 {
		return c.PromptSpans(ctx, last)
	}
	spans, found, err := c.SpansOf(ctx, last, only)
	if err == nil && !found {
		fmt.Fprintf(a.stderr, "No process that matches %s is running, or ran in any time that is not sealed as a whole.\n", strings.Join(only, " or "))
	}
	return spans, err
}
