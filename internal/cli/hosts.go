package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/catalog"
)

func hostsCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hosts",
		Short: "List the hosts on each cluster's roster",
		Args:  cobra.NoArgs,
		RunE:  a.withCatalog(a.printHosts),
	}
	cmd.AddCommand(&cobra.Command{
		Use:   "remove HOST",
		Short: "Drop a dead host, so that time from now on is sealed without it",
		Args:  cobra.ExactArgs(1),
		RunE: a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
			if err := c.RemoveHost(cmd.Context(), cmd.Flags().Arg(0)); err != nil {
				return err
			}
			return a.printHosts(cmd, c)
		}),
	})
	return cmd
}

func (a *app) printHosts(cmd *cobra.Command, c *catalog.Catalog) error {
	hosts, err := c.Hosts(cmd.Context())
	if err != nil {
		return err
	}
	return printList(a, "HOST\tCLUSTER\tSTATE\tSTORED THROUGH", hosts, func(h catalog.Host) (string, any) {
		return fmt.Sprintf("%s\t%s\t%s\t%s", h.Name, h.Cluster, h.State, showTime(h.Heard)), h
	})
}
