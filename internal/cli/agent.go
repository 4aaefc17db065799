package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/user"
	"path/filepath"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/host/agent"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/threads"
)

func agentCommand(a *app) *cobra.Command {
	var n node
	var o agent.Options
	var users []string
	var source string
	cmd := &cobra.Command{
		Use:   "agent --host NAME --cluster NAME --data-dir FOLDER --host-dir FOLDER --inventory SOURCE",
		Short: "Carry what one host's services record to its cluster's recorders",
		Long: `Carry what one host's services record to its cluster's recorders.

Time is sealed only when the host's inventory has stated which services ran, and each was recorded.
` + inventoryChoices + `

Start services once the agent is ready, with REPRISE_HOST set to the host folder. From then on
either may be stopped or killed without the other. On SIGTERM the agent ships what it has.

A process that is given the host folder and cannot be recorded makes the host's time a hole, whoever
runs it. On a host with users who are not trusted, name those who are in --service-users. A process then
counts only if it is one of theirs, or may use the host folder, as root and the folder's group may. Any other
is outside the record, so list every user that a service runs as.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ids, err := serviceUsers(users)
			if err != nil {
				return fmt.Errorf("--service-users: %w", err)
			}
			o.ServiceUsers, o.Dir = ids, n.dir
			if err := openInventory(cmd.Context(), &o, cmp.Or(source, os.Getenv(envInventory)), n.log(a)); err != nil {
				return err
			}
			return a.serveHost(cmd.Context(), &n, o, runAgent)
		},
	}
	n.addFlags(cmd)
	cmd.Flags().StringVar(&o.Host, "host", "", "the host's `name`, unique in the fleet")
	cmd.Flags().StringVar(&o.Cluster, "cluster", "", "the `name` of its cluster in the config")
	cmd.Flags().StringVar(&o.HostDir, "host-dir", "", "the `folder` that it shares with its services, best on tmpfs")
	cmd.Flags().StringVar(&source, "inventory", "", "the `source` that lists the services to be recorded: kubernetes, systemd:GLOB or self (default $"+envInventory+")")
	// With this list, a stranger on the host cannot make a hole. It is off because an unrecorded service that runs
	// as a user who is not listed, and has no rights on the folder, is left out of sealed time. Set it on a shared host.
	// Neither its gain nor its cost was measured. See journal/bugs/N-any-user-can-prevent-seals.md.
	cmd.Flags().StringSliceVar(&users, "service-users", nil, "the `users`, by name or id, whose processes make a hole if they may not use the host folder (default all)")
	// This gives a fleet on one machine the delays and cuts of long links. It is off because it only slows a real
	// fleet, and has no gain to measure there. The stand-in sets it. See journal/standin.md.
	cmd.Flags().StringVar(&o.Links, "links", "", "`file` of simulated links between clusters (for the stand-in)")
	for _, flag := range []string{"host", "cluster", "host-dir"} {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
	return cmd
}

// serveHost completes an agent's options, and calls run with each config in turn.
func (a *app) serveHost(ctx context.Context, n *node, o agent.Options, run func(context.Context, agent.Options) error) error {
	limitRuntime(ctx)
	var err error
	if o.Priority, err = threads.YieldWithFloor(); err != nil {
		n.log(a).Warn("it will compete with services for the CPU", "error", err)
	}
	return n.run(a, "host", o.Host, func(log *slog.Logger, ready func()) error {
		o.Dir, o.WallSkew, o.Log, o.Ready, o.Metrics = n.dir, n.wallSkew, log, ready, n.page
		dial := func(cfg *config.Config) (*client.Fleet, error) { return client.DialAgent(cfg, o.Host, o.Cluster) }
		policy := reloadPolicy{dial: dial, cluster: o.Cluster, host: o.Host, credentials: config.Credentials{Role: config.RoleAgent, Host: o.Host}}
		return a.followConfig(ctx, log, policy, func(ctx context.Context, cfg *config.Config) error {
			o.Config, o.Scanner = cfg, scanner(cfg.SearchWhenBusy)
			return run(ctx, o)
		})
	})
}

// runAgent runs an agent, unless its recorders show at once that its keys are wrong. They are asked
// beside it, since a host that is cut off must start without delay.
func runAgent(ctx context.Context, o agent.Options) error {
	fleet, err := client.DialAgent(o.Config, o.Host, o.Cluster)
	if err != nil || fleet.Cluster(o.Cluster) == nil {
		return agent.Run(ctx, o) // which says what is wrong
	}
	defer fleet.Close()
	ctx, stop := context.WithCancel(ctx)
	refusal := make(chan error, 1)
	go func() {
		soon, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		err := checkKeys(soon, o, fleet.Cluster(o.Cluster))
		if refusal <- err; err != nil {
			stop()
		}
	}()
	err = agent.Run(ctx, o)
	stop()
	return cmp.Or(<-refusal, err)
}

// checkKeys is CheckKeys, with a note in the data folder of the fleet whose recorders have accepted this agent.
func checkKeys(ctx context.Context, o agent.Options, cluster *client.Cluster) error {
	fleet, err := o.Config.Keys.Fleet()
	if err != nil {
		return err
	}
	path := filepath.Join(o.Dir, "accepted")
	noted, _ := os.ReadFile(path) // if it cannot be read, the keys are not proven
	proven := string(noted) == fleet
	accepted, err := cluster.CheckKeys(ctx, proven)
	if accepted && !proven {
		_ = os.WriteFile(path, []byte(fleet), 0o600) // failing that, the next start tries again
	}
	return err
}

func serviceUsers(names []string) (ids []uint32, err error) {
	if len(names) == 0 {
		return nil, nil
	}
	for _, name := range names {
		if u, err := user.Lookup(name); err == nil {
			name = u.Uid
		}
		id, err := strconv.ParseUint(name, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("there is no user named %q; give its id", name)
		}
		ids = append(ids, uint32(id))
	}
	return ids, hostdir.SeesEveryProcess()
}

// limitRuntime suits the runtime to a guest on the services' host, unless the operator has chosen.
func limitRuntime(ctx context.Context) {
	go threads.Scale(ctx, 2) // one for logs, and one for images
	// An agent's heap is nearly all buffers with no pointers in them, so collecting often is cheap.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(50)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		go limitMemory(ctx)
	}
}

// limitMemory has the runtime give back at once what a burst of checkpoints took. A fixed limit
// would keep the collector running on a host with many processes, so it rises with the live heap.
func limitMemory(ctx context.Context) {
	const least, runtimes = 96 << 20, 16 << 20
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for tick := time.Tick(time.Second); ; {
		metrics.Read(live)
		debug.SetMemoryLimit(max(least, int64(live[0].Value.Uint64())*5/4+runtimes))
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}
