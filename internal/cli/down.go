package cli

import (
	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/devcluster"
)

func downCommand(a *app) *cobra.Command {
	var dir devcluster.Dir
	return dirFlag(&cobra.Command{
		Use:   "down --dir D",
		Short: "Stop a stand-in fleet, and keep its data",
		Long: `Stop the services, wait for the last cut to seal, then stop the agents and recorders.
'up' on the same folder carries on with all that was recorded.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := dir.Down(cmd.Context(), a.stderr); err != nil || !a.json {
				return err
			}
			return a.printJSON(map[string]devcluster.Dir{"dir": dir})
		},
	}, &dir)
}
