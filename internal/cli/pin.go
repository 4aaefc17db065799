package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/window"
)

func pinCommand(a *app) *cobra.Command {
	cmd := family("pin", "Keep a window on the recorders after its time is up", "pin add NAME, pin list or pin remove NAME")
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
				return misuse("--to is before --from")
			}
			if err := a.checkTimes(cmd, c, time.Time{}, from, to); err != nil {
				return err
			}
			name := cmd.Flags().Arg(0)
			if err := c.Pin(cmd.Context(), name, from.UnixMicro(), to.UnixMicro()); err != nil {
				return fmt.Errorf("%w\nOther clusters may hold the pin: repeat this, or run 'reprise pin remove %s'", err, name)
			}
			_ = c.SealPinned(cmd.Context(), from.UnixMicro(), to.UnixMicro()) // the pin holds anyway, and any later listing stores its seals
			if unwitnessed := c.AwaitWitnesses(cmd.Context(), name); len(unwitnessed) > 0 {
				fmt.Fprintf(cmd.ErrOrStderr(), "reprise: no host of %s has a copy of the pin yet; until one does, restoring every recorder from a backup forgets it\n", strings.Join(unwitnessed, " or "))
			}
			if uncopied := c.AwaitPinCopies(cmd.Context(), from.UnixMicro(), to.UnixMicro()); len(uncopied) > 0 {
				fmt.Fprintf(cmd.ErrOrStderr(), "reprise: no second cluster has all of the part of %s yet; 'reprise pin list' shows when it is copied\n", strings.Join(uncopied, " or "))
			}
			if !c.HasArchive() && !c.CopiesPins() {
				fmt.Fprintln(cmd.ErrOrStderr(), "reprise: the config has no archive, so losing a cluster's recorders loses its part of this window; pull it to keep a copy")
			}
			return a.printChangedPins(cmd, c)
		}),
	}
	cmd.Flags().Var((*instant)(&from), "from", "the window's first instant")
	cmd.Flags().Var((*instant)(&to), "to", "its last instant")
	declareFleetTime(cmd)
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
			return a.printChangedPins(cmd, c)
		}),
	}
}

// printChangedPins follows a change that has been made, whether or not every other pin can be seen.
func (a *app) printChangedPins(cmd *cobra.Command, c *catalog.Catalog) error {
	err := a.printPins(cmd, c)
	if errors.Is(err, retention.ErrUnsure) || errors.Is(err, catalog.ErrPinLost) || errors.Is(err, catalog.ErrPinLacking) {
		fmt.Fprintln(cmd.ErrOrStderr(), "reprise: that is done, but", err)
		return nil
	}
	return err
}

func (a *app) printPins(cmd *cobra.Command, c *catalog.Catalog) error {
	pins, unsure := c.Pins(cmd.Context())
	if unsure != nil && !errors.Is(unsure, retention.ErrUnsure) {
		return unsure
	}
	losses := c.VerifyPins(cmd.Context(), pins)
	err := printList(a, "PIN\tFROM\tTO\tHELD IN", pins, func(p catalog.Pin) (string, any) {
		held, awaited := slices.Clone(p.Clusters), []map[string]string{}
		lacking := map[string][]string{}
		for _, host := range p.Awaited {
			lacking[host.Cluster] = append(lacking[host.Cluster], cmp.Or(host.Name, "what cannot be read"))
			awaited = append(awaited, map[string]string{"cluster": host.Cluster, "host": host.Name})
		}
		for _, cluster := range slices.Sorted(maps.Keys(lacking)) {
			held = append(held, fmt.Sprintf("%s without %s", cluster, strings.Join(lacking[cluster], " and ")))
		}
		for i, group := range p.Clusters {
			if c.CopiesPins() && !slices.Contains(p.Copied, group) {
				held[i] += " (not yet copied)"
			}
		}
		for _, cluster := range p.OnlyCopied {
			held = append(held, cluster+" (only as a copy)")
		}
		return fmt.Sprintf("%s\t%s\t%s\t%s", p.Name, showTime(p.From), showTime(p.To), strings.Join(held, ", ")),
			map[string]any{"name": p.Name, "from": window.Time(p.From), "to": window.Time(p.To), "clusters": p.Clusters, "copied": p.Copied, "only_copied": p.OnlyCopied, "lost": p.Lost, "awaited": awaited}
	})
	return cmp.Or(err, errors.Join(unsure, losses))
}
