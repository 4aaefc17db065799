package cli

import (
	"context"
	"crypto/rand"
	"debug/elf"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/worker"
)

// release names this build. A command uses only the workers and the stored results of its own, since tasks have no versions.
// Builds of one commit are alike on every architecture. Any other build is like only itself.
var release = sync.OnceValue(func() string {
	settings := map[string]string{}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			settings[s.Key] = s.Value
		}
	}
	if settings["vcs.revision"] != "" && settings["vcs.modified"] == "false" {
		return fmt.Sprintf("%s+%.12s", version, settings["vcs.revision"])
	}
	return fmt.Sprintf("%s+build.%.12s", version, format.Sum(buildID()))
})

// buildID returns the note in which Go's linker hashes the executable. If that cannot be read, it is like no other.
func buildID() []byte {
	if f, err := elf.Open("/proc/self/exe"); err == nil {
		defer f.Close()
		if note := f.Section(".note.go.buildid"); note != nil {
			if id, err := note.Data(); err == nil {
				return id
			}
		}
	}
	return []byte(rand.Text())
}

func workerCommand(a *app) *cobra.Command {
	var n node
	var o worker.Options
	cmd := &cobra.Command{
		Use:   "worker --cluster NAME --data-dir FOLDER",
		Short: "Replay and search beside a cluster's recorders, for any engineer's commands",
		Long: `Run the tasks of commands on windows from "reprise open" and "reprise history", so that only answers leave the cluster.

A worker opens no port: it calls its cluster's recorders, and commands reach it through those. It has no key to
the recorded data. Each command lends it the keys that its tasks ask for, and the audit log says who did.
It may be stopped at any time, and its folder holds nothing that cannot be fetched again.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.Cores < 0 {
				return misuse("--cores cannot be negative")
			}
			if o.Cores == 0 {
				o.Cores = runtime.GOMAXPROCS(0)
			}
			if o.Name == "" {
				if o.Name, err = os.Hostname(); err != nil {
					return err
				}
			}
			keepHeapSmall()
			return n.run(a, "worker", o.Name, func(log *slog.Logger, ready func()) error {
				yieldToServices(log)
				o.Dir, o.Release, o.Log, o.Metrics, o.Ready = n.dir, release(), log, n.page, ready
				policy := reloadPolicy{credentials: config.Credentials{Role: config.RoleWorker}, stateless: true, storage: true}
				return a.followConfig(cmd.Context(), log, policy, func(ctx context.Context, cfg *config.Config) error {
					o.Config = cfg
					return worker.Run(ctx, o)
				})
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&n.dir, "data-dir", "", "`folder` for what it keeps between tasks; a file named 'ready' appears there once it is")
	n.addLogFlags(cmd)
	flags.StringVar(&o.Cluster, "cluster", "", "the `name` of its cluster in the config")
	flags.StringVar(&o.Name, "name", "", "its `name`, which no other worker may have (default: the machine's)")
	flags.IntVar(&o.Cores, "cores", 0, "run `N` tasks of a replay at once (default: one for each core)")
	cobra.CheckErr(cmd.MarkFlagRequired("data-dir"))
	cobra.CheckErr(cmd.MarkFlagRequired("cluster"))
	return cmd
}
