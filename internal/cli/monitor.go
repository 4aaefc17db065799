package cli

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/inject"
	"reprise.dev/reprise/internal/metrics"
	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/monitor"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/window"
)

func monitorCommand(a *app) *cobra.Command {
	var n node
	var every time.Duration
	cmd := &cobra.Command{
		Use:   "monitor --metrics ADDRESS",
		Short: "Show Prometheus how far the fleet is sealed, who holds it back, and its holes",
		Long: `Monitor keeps asking what status and windows ask, and serves the answers as metrics. Run one or two
for a fleet. It needs a client's certificate.

If the config has offload on, and the monitor has data.identity, it also replays one process that has offloaded
in each epoch. If that diverges, it sets the mode of its binary to serial. Otherwise it reads nothing recorded.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if every <= 0 {
				return misuse("--every must be more than 0")
			}
			page, err := metrics.Listen(n.metrics)
			if err != nil {
				return err
			}
			defer page.Close()
			log := n.log(a)
			return a.followConfig(cmd.Context(), log, clientPolicy, func(ctx context.Context, cfg *config.Config) error {
				c, err := catalog.Open(cfg)
				if err != nil {
					return err
				}
				defer c.Close()
				log.Info("ready", "metrics", page.Address())
				group, ctx := errgroup.WithContext(ctx)
				group.Go(func() error { return sampleOffloads(ctx, cfg, every, page, log) })
				monitor.Run(ctx, c, every, page, log)
				return group.Wait()
			})
		},
	}
	n.addLogFlags(cmd)
	cmd.Flags().DurationVar(&every, "every", 15*time.Second, "how often to look")
	cobra.CheckErr(cmd.MarkFlagRequired("metrics"))
	return cmd
}

// clientPolicy is that of a node with a client's certificate.
var clientPolicy = reloadPolicy{dial: dialAsClient, storage: true, credentials: config.Credentials{Role: config.RoleClient}}

func dialAsClient(cfg *config.Config) (*client.Fleet, error) {
	return client.Dial(cfg, config.RoleClient, cfg.Home())
}

// sampleOffloads runs a monitor.Sampler until ctx ends, if the fleet offloads and its records can be read.
func sampleOffloads(ctx context.Context, cfg *config.Config, every time.Duration, page *metrics.Page, log *slog.Logger) error {
	if !cfg.Offload {
		return nil
	}
	if _, err := cfg.Keys.Identity(); errors.Is(err, fs.ErrNotExist) {
		log.Warn("without data.identity no sample is replayed, so a binary with a data race goes on offloading")
		return nil
	} else if err != nil {
		return err
	}
	c, err := catalog.Open(cfg)
	if err != nil {
		return err
	}
	defer c.Close()
	modes, err := inject.OpenSwitch(cfg)
	if err != nil {
		return err
	}
	defer modes.Close()
	sampler := monitor.Sampler{Catalog: c, Replay: replaySample, Log: log, Order: func(ctx context.Context, o *mode.Order) error {
		_, err := modes.Set(ctx, o)
		return err
	}}
	sampler.Run(ctx, max(every, cfg.CheckpointEvery/2), page)
	return nil
}

func replaySample(ctx context.Context, dir string, of format.ProcessID) (race string, err error) {
	w, err := window.Open(dir)
	if err != nil {
		return "", err
	}
	_, err = replay.Run(ctx, w, replay.Options{Only: func(s *window.Segment) bool { return s.Process.ID == of }})
	if d, ok := errors.AsType[*replay.Divergence](err); ok && d.Offloaded {
		return d.Error(), nil
	}
	return "", err
}
