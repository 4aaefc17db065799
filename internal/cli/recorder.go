package cli

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/publisher"
	"reprise.dev/reprise/internal/store/recorder"
	"reprise.dev/reprise/internal/threads"
	"reprise.dev/reprise/internal/threshold"
)

// reloadGap is about as long as a recorder takes to start again, so that a cluster keeps its quorum.
const reloadGap = 4 * time.Second

// inTurn has a recorder take up a new config after those that come before it in its group.
func inTurn(name string) func(*config.Config) time.Duration {
	return func(cfg *config.Config) time.Duration {
		_, group, _, err := cfg.Recorder(name)
		if err != nil {
			return 0
		}
		return reloadGap * time.Duration(max(0, slices.IndexFunc(group.Recorders, func(r config.Recorder) bool { return r.Name == name })))
	}
}

func dialAsRecorder(cfg *config.Config, name string) (*client.Fleet, error) {
	_, _, cluster, err := cfg.Recorder(name)
	if err != nil {
		return nil, err
	}
	return client.Dial(cfg, config.RoleRecorder, cluster.Name)
}

// limitRecorder keeps the heap within three quarters of the memory that is free, unless the operator has chosen a limit. It returns what judging may take.
func limitRecorder(cores int, log *slog.Logger) *catalog.Budget {
	const least = 1 << 30 // the machine may be short only for the moment
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(max(least, int64(sandbox.FreeMemory()/4*3)))
	}
	memory := debug.SetMemoryLimit(-1)
	log.Debug("limiting memory", "bytes", memory)
	parallel.Spare(1)
	return catalog.NewBudget(cores-1, memory/8*7)
}

func recorderCommand(a *app) *cobra.Command {
	var n node
	var o recorder.Options
	cmd := &cobra.Command{
		Use:   "recorder --name NAME --data-dir FOLDER",
		Short: "Store what a cluster's agents ship, and publish its cuts",
		Long: `Store what a cluster's agents ship, and publish its cuts.

All of a new cluster's recorders must be up together once. After that a majority is enough. To
replace a disk, start the recorder on an empty folder: it fetches everything from its peers.

In a container, give it a --run-dir. A recorder that starts without its note there cannot tell whether
its disk was rolled back, and has no say in the roster until it has heard from both of its peers.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cores := runtime.GOMAXPROCS(0)
			go threads.Scale(cmd.Context(), math.MaxInt)
			yieldToServices(n.log(a))
			return n.run(a, "recorder", o.Name, func(log *slog.Logger, ready func()) error {
				o.Dir, o.WallSkew, o.Log, o.Metrics = n.dir, n.wallSkew, log, n.page
				if o.RunDir == "" {
					o.RunDir = recorder.DefaultRunDir("/dev/shm", o.Dir)
				}
				budget := limitRecorder(cores, log)
				o.Judge, o.CheckUploads = budget.Judge, (&catalog.UploadChecker{Budget: budget, Log: log}).Check
				o.VMClock, o.Note, o.Disk = recorder.VMClock, new(recorder.Note), new(recorder.OpenDisk)
				o.Serve = func(ctx context.Context, fleet *client.Fleet, cluster *client.Cluster, place int) {
					ready()
					var copying sync.WaitGroup
					defer copying.Wait()
					copying.Go(func() { catalog.Copy(ctx, cluster, place, o.Config.Recording, log) })
					uploads := &catalog.UploadRequester{Fleet: fleet, Cluster: cluster, Settings: o.Config.Recording, Place: place, Log: log}
					copying.Go(func() { uploads.Run(ctx) })
					sealer := &catalog.Sealer{Fleet: fleet, Settings: o.Config.Recording, Name: o.Name, Hosts: threshold.Of.LargeFleet, Budget: budget, Log: log}
					copying.Go(func() { sealer.Run(ctx) })
					planner := &catalog.Planner{Fleet: fleet, Settings: o.Config.Recording, Name: o.Name, Budget: budget, Log: log}
					copying.Go(func() { planner.Run(ctx) })
					publisher.Run(ctx, fleet, cluster, place, o.Config.Recording, log, uploads.Suspect)
				}
				dial := func(cfg *config.Config) (*client.Fleet, error) { return dialAsRecorder(cfg, o.Name) }
				policy := reloadPolicy{delay: inTurn(o.Name), dial: dial, recorder: o.Name, storage: true, credentials: config.Credentials{Role: config.RoleRecorder}}
				err := a.followConfig(cmd.Context(), log, policy, func(ctx context.Context, cfg *config.Config) error {
					o.Config, o.Archived, o.OpenArchive = cfg, nil, nil
					if cfg.Archive != "" {
						o.Archived, o.OpenArchive = catalog.Archived, catalog.OpenArchive
					}
					return recorder.Run(ctx, o)
				})
				return errors.Join(err, o.Disk.Close())
			})
		},
	}
	n.addFlags(cmd)
	cmd.Flags().StringVar(&o.Name, "name", "", "the recorder's `name` in the config")
	cmd.Flags().StringVar(&o.Address, "listen", "", "the `address` to listen at (default: its address in the config)")
	cmd.Flags().StringVar(&o.RunDir, "run-dir", "", "a `folder` on tmpfs that outlasts the recorder, and is never restored from a copy (default one in /dev/shm)")
	cobra.CheckErr(cmd.MarkFlagRequired("name"))
	return cmd
}
