package cli

import (
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/catalog"
	"reprise.dev/reprise/internal/window"
)

func pinCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "pin", Short: "Keep a window on the recorders after its time is up"}
	cmd.AddCommand(pinAddCommand(a), pinListCommand(a), pinRemoveCommand(a))
	return cmd
}

func pinAddCommand(a *app) *cobra.Command {
	var from, to time.Time
	cmd := &cobra.Command{
		Use:   "add NAME --from T --to T",
		Short: "Keep a window, and all that it needs, until the pin is removed",
		Args:  cobra.ExactArgs(1),
		RunE: a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
			if to.Before(from) {
				return &exit{code: exitUsage, err: errors.New("--to is before --from")}
			}
			name := cmd.Flags().Arg(0)
			if err := c.Pin(cmd.Context(), name, from.UnixMicro(), to.UnixMicro()); err != nil {
				return fmt.Errorf("%w\nOther clusters may hold the pin: repeat this, or run 'reprise pin remove %s'", err, name)
			}
			return a.printPins(cmd, c)
		}),
	}
	cmd.Flags().Var((*instant)(&from), "from", "the window's first instant")
	cmd.Flags().Var((*instant)(&to), "to", "its last instant")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("from"), cmd.MarkFlagRequired("to")))
	return cmd
}

func pinListCommand(a *app) *cobra.Command {
	return &cobra.Command{Use: "list", Short: "List the pins", Args: cobra.NoArgs, RunE: a.withCatalog(a.printPins)}
}

func pinRemoveCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "remove NAME",
		Short: "Let a pinned window expire",
		Args:  cobra.ExactArgs(1),
		RunE: a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
			if err := c.Unpin(cmd.Context(), cmd.Flags().Arg(0)); err != nil {
				return err
			}
			return a.printPins(cmd, c)
		}),
	}
}

func (a *app) printPins(cmd *cobra.Command, c *catalog.Catalog) error {
	pins, err := c.Pins(cmd.Context())
	if err != nil {
		return err
	}
	if a.json {
		for _, p := range pins {
			if err := a.printJSON(map[string]any{"name": p.Name, "from": window.Time(p.From), "to": window.Time(p.To), "clusters": p.Clusters}); err != nil {
				return err
			}
		}
		return nil
	}
	table := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PIN\tFROM\tTO\tHELD IN")
	for _, p := range pins {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", p.Name, showTime(p.From), showTime(p.To), strings.Join(p.Clusters, ", "))
	}
	return table.Flush()
}
