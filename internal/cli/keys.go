package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/config"
)

func keysCommand(a *app) *cobra.Command {
	var people, hosts []string
	var addWorker bool
	cmd := &cobra.Command{
		Use:   "keys FOLDER",
		Short: "Make a new fleet's keys and certificates",
		Long: `Make a new fleet's keys and certificates.

Each host needs a certificate in its own name. With --host, a folder that already holds a fleet's
keys is added to, and nothing in it is changed.`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			keys := config.Keys(args[0])
			_, err := keys.FleetKey()
			adding := err == nil && len(hosts) > 0 && len(people) == 0 || addWorker
			if addWorker {
				if err := keys.AddWorker(); err != nil {
					return err
				}
				fmt.Fprintln(a.stderr, "Give worker.crt and worker.key to the workers, and the new ca.crt to every node and engineer.")
			}
			if !adding {
				if err := keys.GenerateFor(people); err != nil {
					return err
				}
			}
			if err := keys.Issue(hosts...); err != nil {
				return err
			}
			if a.json {
				return a.printJSON(map[string]string{"keys": args[0]})
			}
			if !adding {
				fmt.Fprintf(a.stdout, "Made keys in %s. Keep a copy: without them nothing recorded can be read.\n", args[0])
			}
			for _, host := range hosts {
				fmt.Fprintf(a.stdout, "Give %s to that host alone.\n", keys.HostFile(host))
			}
			return nil
		},
	}
	cmd.Flags().StringSliceVar(&people, "for", nil, "also make certificates in a person's `name`, which the audit log shows; repeat for each")
	cmd.Flags().StringSliceVar(&hosts, "host", nil, "make a certificate for the host of this `name`; repeat for each")
	// This is off because new keys have that certificate already. It has no gain to measure. See journal/workers.md.
	cmd.Flags().BoolVar(&addWorker, "add-worker", false, "add the workers' certificate to keys that were made before 0.8")
	cmd.MarkFlagsMutuallyExclusive("add-worker", "for")
	return cmd
}
