package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/query/cachescan"
)

// scanner returns the command line of scanCommand. The path still names the agent's own binary after an upgrade has replaced the file.
func scanner(whenBusy bool) []string {
	return []string{"/proc/self/exe", "scan-cache", fmt.Sprint("--yield=", !whenBusy)}
}

func scanCommand(a *app) *cobra.Command {
	var yield bool
	cmd := &cobra.Command{
		Use:    "scan-cache",
		Short:  "Search frames of a payload cache; an agent starts this",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if yield {
				if err := cachescan.Yield(); err != nil {
					return err
				}
			}
			return cachescan.Serve(cmd.InOrStdin(), a.stdout)
		},
	}
	cmd.Flags().BoolVar(&yield, "yield", true, "use only idle time")
	return cmd
}
