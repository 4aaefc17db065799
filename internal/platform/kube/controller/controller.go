// Package controller is the program that joins a Kubernetes cluster to a fleet. It serves admission and enrolment,
// keeps the roster, and scales the workers. It holds no state, and no key that can read a recording.
package controller

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/connlimit"
	"reprise.dev/reprise/internal/platform/kube/admission"
	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/platform/kube/enrolment"
	"reprise.dev/reprise/internal/platform/kube/members"
	"reprise.dev/reprise/internal/platform/kube/scaler"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/store/client"
)

// Options describe one controller.
type Options struct {
	API         *api.Client
	Namespace   string // Reprise's own
	Cluster     string
	Address     string
	TLS         string // the folder with tls.crt and tls.key
	Policy      admission.Policy
	Workers     scaler.Policy
	Generations enrolment.Generations
	Log         *slog.Logger

	ConfigFile string
	// FollowConfig runs body, and starts it again whenever the config's recorders change.
	FollowConfig func(ctx context.Context, body func(context.Context, *config.Config) error) error
}

const (
	maxConnections = 1024
	sweepEvery     = 10 * time.Minute
	// lingering is how long it goes on serving once it is told to stop, since callers learn of that later.
	lingering = 3 * time.Second
)

// Run runs a controller until ctx ends.
func Run(ctx context.Context, o Options) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return o.serve(ctx) })
	group.Go(func() error { return o.FollowConfig(ctx, o.keepRoster) })
	if o.Workers.Max > 0 {
		group.Go(func() error { return o.FollowConfig(ctx, o.scaleWorkers) })
	}
	group.Go(func() error {
		for client.Sleep(ctx, sweepEvery) {
			if err := admission.SweepVolumes(ctx, o.API); err != nil {
				o.Log.Warn("cannot delete unused volumes", "error", err)
			}
		}
		return nil
	})
	return group.Wait()
}

func (o Options) serve(ctx context.Context) error {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.Handle("POST /admit", &admission.Webhook{Policy: o.Policy, API: o.API, Log: o.Log})
	mux.Handle("POST "+enrolment.Path, &enrolment.Server{
		API: o.API, Account: "system:serviceaccount:" + o.Namespace + ":reprise-agent", Generations: o.Generations, Log: o.Log,
		Config: func() (*config.Config, error) { return config.Load(o.ConfigFile) },
	})
	listener, err := net.Listen("tcp", o.Address)
	if err != nil {
		return err
	}
	server := &http.Server{
		Handler: mux, ReadTimeout: 30 * time.Second, WriteTimeout: time.Minute, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 32 << 10,
		ErrorLog: slog.NewLogLogger(o.Log.Handler(), slog.LevelDebug),
	}
	server.SetKeepAlivesEnabled(false) // the API server would go on using its connections to a dead node
	defer context.AfterFunc(ctx, func() {
		time.Sleep(lingering)
		_ = server.Close() // a caller that is cut off carries on without it
	})()
	err = server.ServeTLS(connlimit.New(listener, maxConnections), filepath.Join(o.TLS, "tls.crt"), filepath.Join(o.TLS, "tls.key"))
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

func (o Options) keepRoster(ctx context.Context, cfg *config.Config) error {
	if _, _, err := cfg.Cluster(o.Cluster); err != nil {
		return err
	}
	fleet, err := client.Dial(cfg, config.RoleClient, o.Cluster)
	if err != nil {
		return err
	}
	defer fleet.Close()
	keeper := members.Keeper{API: o.API, Namespace: o.Namespace, Cluster: o.Cluster, Roster: fleet.Cluster(o.Cluster), Log: o.Log}
	keeper.RemoveHost = func(ctx context.Context, host string) error {
		c, err := catalog.Open(cfg)
		if err != nil {
			return err
		}
		defer c.Close()
		return c.RemoveHost(ctx, host)
	}
	peers, err := catalog.Open(cfg) // it keeps the summaries that it has read
	if err != nil {
		return err
	}
	defer peers.Close()
	keeper.UnknownPeers = func(ctx context.Context) ([]netip.Prefix, error) { return unknownPeers(ctx, peers) }
	keeper.Run(ctx)
	return nil
}

func (o Options) scaleWorkers(ctx context.Context, cfg *config.Config) error {
	_, certificate, _ := cfg.Keys.TLSFiles(config.RoleWorker)
	if _, err := os.Stat(certificate); err != nil {
		o.Log.Warn("no workers are started, since the certificates are from before 0.8; rotate them with keys.trusted and keys.used")
		<-ctx.Done()
		return nil
	}
	if _, _, err := cfg.Cluster(o.Cluster); err != nil {
		return err
	}
	fleet, err := client.Dial(cfg, config.RoleClient, o.Cluster)
	if err != nil {
		return err
	}
	defer fleet.Close()
	s := scaler.Scaler{Policy: o.Workers, API: o.API, Namespace: o.Namespace, Cluster: fleet.Cluster(o.Cluster), Log: o.Log}
	s.Run(ctx)
	return nil
}

func unknownPeers(ctx context.Context, c *catalog.Catalog) (unknown []netip.Prefix, _ error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	peers, err := c.RecentPeers(ctx, status)
	for _, p := range peers {
		if p.State == seal.PeerUnknown {
			unknown = append(unknown, p.Address.Prefix)
		}
	}
	return unknown, err
}
