package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/archive"
	"reprise.dev/reprise/internal/store/client"
)

func signArchiveCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "sign-archive CLUSTER",
		Short: "Make readable what 0.1 copied to a cluster's archive",
		Long: `Make readable what 0.1 copied to a cluster's archive.

Only objects that a recorder has signed are read, and 0.1 signed none. This adds the signature to
each, and changes nothing else. Run it once, with a recorder's keys. It can be interrupted and run again.

It vouches for whatever is in the bucket, so run it only if no host could write there.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			cfg, err := config.Load(a.config)
			if err != nil {
				return err
			}
			if cfg.Archive == "" {
				return errors.New("the config names no archive")
			}
			fleet, err := client.Dial(cfg, config.RoleRecorder, args[0])
			if err != nil {
				return err
			}
			defer fleet.Close()
			cluster := fleet.Cluster(args[0])
			if cluster == nil {
				return misuse("the config has no cluster %q", args[0])
			}
			bucket, err := archive.Open(cfg.Archive, cluster)
			if err != nil {
				return err
			}
			defer bucket.Close()
			done, err := bucket.SignOld(cmd.Context())
			if err != nil {
				return fmt.Errorf("stopped after %s; run this again: %w", showCount(done.Signed, "object", "objects"), err)
			}
			return a.printSigning(done)
		},
	}
}

func (a *app) printSigning(done archive.Signing) error {
	if !a.json {
		fmt.Fprintf(a.stdout, "Signed %s.\n", showCount(done.Signed, "object", "objects"))
	} else if err := a.printJSON(done); err != nil {
		return err
	}
	if n := len(done.Unreadable); n > 0 {
		return fmt.Errorf("%s damaged, or written with another fleet.key, and left unsigned; the first is %s", showCount(n, "object is", "objects are"), done.Unreadable[0])
	}
	return nil
}
