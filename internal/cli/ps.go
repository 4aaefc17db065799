package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/devcluster"
)

func psCommand(a *app) *cobra.Command {
	var dir devcluster.Dir
	return dirFlag(&cobra.Command{
		Use:   "ps --dir D",
		Short: "List a stand-in's services, agents and recorders",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			nodes, err := dir.Nodes()
			if err != nil {
				return err
			}
			return printList(a, "NAME\tKIND\tCLUSTER\tHOST\tPID\tSTARTS", nodes, func(n devcluster.Node) (string, any) {
				pid := "stopped"
				if n.Running {
					pid = fmt.Sprint(n.Pid)
				}
				return fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%d", n.Name, n.Kind, n.Cluster, n.Host, pid, n.Starts), n
			})
		},
	}, &dir)
}
