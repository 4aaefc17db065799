package cli

import (
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/standin"
)

func psCommand(a *app) *cobra.Command {
	var dir standin.Dir
	return dirFlag(&cobra.Command{
		Use:   "ps --dir D",
		Short: "List a stand-in's services, agents and recorders",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			nodes, err := dir.Nodes()
			if err != nil {
				return err
			}
			if a.json {
				for _, n := range nodes {
					if err := a.printJSON(n); err != nil {
						return err
					}
				}
				return nil
			}
			table := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tKIND\tCLUSTER\tHOST\tPID\tSTARTS")
			for _, n := range nodes {
				pid := "stopped"
				if n.Running {
					pid = fmt.Sprint(n.Pid)
				}
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\n", n.Name, n.Kind, n.Cluster, n.Host, pid, n.Starts)
			}
			return table.Flush()
		},
	}, &dir)
}
