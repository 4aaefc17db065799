package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/store/catalog"
)

func hostsCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hosts",
		Short: "List the hosts on each cluster's roster",
		Args:  cobra.NoArgs,
		RunE:  a.withCatalog(a.printHosts),
	}
	cmd.AddCommand(hostsAddCommand(a), hostsRemoveCommand(a))
	return cmd
}

func hostsAddCommand(a *app) *cobra.Command {
	var cluster string
	var addresses []string
	cmd := &cobra.Command{
		Use:   "add HOST",
		Short: "Declare a host, so that no time is sealed without it until it is removed",
		Long: `Declare a host, so that no time is sealed without it until it is removed.

Run this before a new machine can start a service. Time is partial until its agent joins. A declared
host does not leave when its agent stops: only "reprise hosts remove" drops it.`,
		Args: cobra.ExactArgs(1),
		RunE: a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
			if err := c.AddHost(cmd.Context(), cmd.Flags().Arg(0), cluster, addresses); err != nil {
				return err
			}
			return a.printHosts(cmd, c)
		}),
	}
	cmd.Flags().StringVar(&cluster, "cluster", "", "the `name` of its cluster, if the host is new and the fleet has several")
	cmd.Flags().StringSliceVar(&addresses, "address", nil, "an IP `address` or CIDR range that its services use, besides those of its machine and its recorded processes; repeat for each")
	return cmd
}

func hostsRemoveCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove HOST",
		Short: "Drop a dead host, so that time from now on is sealed without it",
		Args:  cobra.ExactArgs(1),
		RunE: a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
			if err := c.RemoveHost(cmd.Context(), cmd.Flags().Arg(0)); err != nil {
				return err
			}
			return a.printHosts(cmd, c)
		}),
	}
	cmd.Flags().Bool("release-addresses", false, "")
	cobra.CheckErr(cmd.Flags().MarkDeprecated("release-addresses", "a removed host has no addresses; name a peer there with `reprise peers add`"))
	return cmd
}

// showSome lists the first few of some names.
func showSome(names []string) string {
	const few = 12
	switch {
	case len(names) == 0:
		return "none"
	case len(names) > few:
		return fmt.Sprintf("%s and %d more, which --json lists", strings.Join(names[:few], ", "), len(names)-few)
	}
	return strings.Join(names, ", ")
}

func (a *app) printHosts(cmd *cobra.Command, c *catalog.Catalog) error {
	hosts, err := c.Hosts(cmd.Context())
	if err != nil {
		return err
	}
	if named := cmd.Flags().Arg(0); named != "" && !a.json { // the command changed that one
		hosts = slices.DeleteFunc(hosts, func(h catalog.Host) bool { return h.Name != named })
	}
	return printList(a, "HOST\tCLUSTER\tSTATE\tSTORED THROUGH", hosts, func(h catalog.Host) (string, any) {
		return fmt.Sprintf("%s\t%s\t%s\t%s", h.Name, h.Cluster, h.State, showTime(h.Stored)), h
	})
}
