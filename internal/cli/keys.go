package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/config"
)

func keysCommand(a *app) *cobra.Command {
	var people []string
	cmd := &cobra.Command{
		Use:   "keys FOLDER",
		Short: "Make a new fleet's keys and certificates",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			if err := config.Keys(args[0]).GenerateFor(people); err != nil {
				return err
			}
			if a.json {
				return a.printJSON(map[string]string{"keys": args[0]})
			}
			fmt.Fprintf(a.stdout, "Made keys in %s. Keep a copy: without them nothing recorded can be read.\n", args[0])
			return nil
		},
	}
	cmd.Flags().StringSliceVar(&people, "for", nil, "also make certificates in a person's `name`, which the audit log shows; repeat for each")
	return cmd
}
