package cli

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/archive"
	"reprise.dev/reprise/internal/store/client"
)

// reloadPoll is how often a node reads its config again.
const reloadPoll = time.Second

// acceptTimeout bounds one attempt to ask the recorders about a new list.
const acceptTimeout = 5 * time.Second

const (
	// startTime is how long after a reload a node's failure is put down to the new config.
	startTime = 2 * time.Minute
	// firstRetry is how long a config with which a node failed is left before the next try. That doubles up to lastRetry.
	firstRetry, lastRetry = 20 * time.Second, 15 * time.Minute
)

// A reloadPolicy says how one kind of node takes up a changed config.
type reloadPolicy struct {
	// delay is how long the node leaves a change for others to take up first. It is nil for a node that stores nothing.
	delay func(*config.Config) time.Duration
	// dial lets a node skip lists of recorders, as after an absence, once they accept the new one.
	dial func(*config.Config) (*client.Fleet, error)
	// cluster is set for an agent, and only its recorders need accept the list.
	cluster string
	// recorder is the name of a recorder, which may skip no list of its own cluster.
	recorder string
	// storage says that the node goes by keep_size, pin_limit and archive.
	storage bool
	// host is set for an agent, which goes by only the group that it ships to.
	host string
	// stateless is set for a worker, which counts no copies, and so may take up any list of recorders.
	stateless bool
	// credentials are those that the node runs with.
	credentials config.Credentials
	// failed is the last config with which the node could not start, if it has gone back from one.
	failed failedConfig
}

// A failedConfig is not tried again for a while. Its cause may pass, as a port that is taken does.
type failedConfig struct {
	config *config.Config
	err    error
	at     time.Time
	pause  time.Duration
}

func (f failedConfig) is(cfg *config.Config) bool {
	if f.config == nil {
		return false
	}
	same := *cfg
	same.RevokedSince = f.config.RevokedSince
	return reflect.DeepEqual(&same, f.config)
}

// then returns what follows f once a config has failed.
func (f failedConfig) then(cfg *config.Config, err error) failedConfig {
	next := failedConfig{config: cfg, err: err, at: time.Now(), pause: firstRetry}
	if f.is(cfg) {
		next.pause = min(2*f.pause, lastRetry)
	}
	return next
}

// needsRestart reports whether a node must start again to take up a config.
func (p reloadPolicy) needsRestart(cfg, old *config.Config) bool {
	concerning := *cfg
	concerning.RevokedSince = old.RevokedSince
	if p.host != "" && reflect.DeepEqual(cfg.ClustersFor(p.cluster, p.host), old.ClustersFor(p.cluster, p.host)) {
		concerning.Clusters = old.Clusters
	}
	if !p.storage {
		concerning.KeepSize, concerning.PinLimit, concerning.Archive = old.KeepSize, old.PinLimit, old.Archive
	}
	return !reflect.DeepEqual(&concerning, old) || p.renewed(cfg.Keys)
}

// renewed reports whether a folder of keys has other certificates than the node runs with.
func (p reloadPolicy) renewed(keys config.Keys) bool {
	return p.credentials.Role != "" && !p.credentials.IsLacking() && !p.credentials.In(keys).Equal(p.credentials)
}

// admit fails unless a running node may go from one config to another.
func (p reloadPolicy) admit(ctx context.Context, cfg, old *config.Config) error {
	if p.failed.is(cfg) && time.Since(p.failed.at) < p.failed.pause {
		return fmt.Errorf("the node cannot start with the new config, and will try again: %w", p.failed.err)
	}
	if p.storage && cfg.Archive != old.Archive && cfg.Archive != "" {
		if err := archive.CheckAddress(cfg.Archive); err != nil {
			return err
		}
	}
	if cfg.Keys != old.Keys || p.renewed(cfg.Keys) {
		if err := p.credentials.CheckRenewal(cfg.Keys); err != nil {
			return err
		}
	}
	if p.stateless {
		return nil
	}
	err := cfg.Follows(old)
	if err != nil && p.dial != nil && cfg.KeepsClusters(old) == nil && !p.skipsOwnList(cfg, old) && p.recordersAccept(ctx, cfg, old) {
		return nil
	}
	return err
}

func (p reloadPolicy) skipsOwnList(cfg, old *config.Config) bool {
	_, _, before, err := old.Recorder(p.recorder)
	if err != nil { // it is no recorder
		return false
	}
	after, _, err := cfg.Cluster(before.Name)
	alone := func(c *config.Cluster) *config.Config { return &config.Config{Clusters: []config.Cluster{*c}} }
	return err != nil || alone(after).Follows(alone(before)) != nil
}

// recordersAccept reports whether a quorum of each changed cluster, and of each of its changed groups, serves a caller with its new list.
func (p reloadPolicy) recordersAccept(ctx context.Context, cfg, old *config.Config) bool {
	fleet, err := p.dial(cfg)
	if err != nil {
		return false
	}
	defer fleet.Close()
	ctx, cancel := context.WithTimeout(ctx, acceptTimeout)
	defer cancel()
	for i, before := range old.Clusters {
		if p.cluster != "" && p.cluster != before.Name || reflect.DeepEqual(before, cfg.Clusters[i]) {
			continue
		}
		if !p.quorumServes(ctx, fleet.Cluster(before.Name)) {
			return false
		}
		for _, g := range before.Groups {
			changed := slices.ContainsFunc(cfg.Clusters[i].Groups, func(now config.Group) bool { return now.Name == g.Name && !reflect.DeepEqual(now, g) })
			if changed && !p.quorumServes(ctx, fleet.Group(g.Name)) {
				return false
			}
		}
	}
	return true
}

// quorumServes makes a call that recorders refuse for a wrong list. An agent may only count items, and a client only list them.
func (p reloadPolicy) quorumServes(ctx context.Context, c *client.Cluster) bool {
	if p.cluster != "" {
		census, err := c.Census(ctx, []client.ID{{}})
		return err == nil && census.Answered >= c.Quorum()
	}
	listing, err := c.List(ctx, client.TopicSummaries, 1, 1)
	return err == nil && listing.Complete
}

// followConfig runs body, and starts it again whenever the config or the node's certificates change. A node may be
// stopped at any instant anyway, so this needs no second way for it to learn of its peers.
//
// Invariant: a change ends no node. If body fails as it starts with a new config, it is run with the one before.
func (a *app) followConfig(ctx context.Context, log *slog.Logger, policy reloadPolicy, body func(context.Context, *config.Config) error) error {
	cfg, err := config.Load(a.config)
	if err != nil {
		return err
	}
	var before *config.Config // nil unless cfg has just replaced it
	for {
		began := time.Now()
		next, err := a.runWith(ctx, log, cfg, policy, body)
		switch {
		case ctx.Err() != nil:
			return err
		case next != nil:
			if err != nil {
				log.Warn("the node did not stop cleanly", "error", err)
			}
			log.Info("the config or the certificates have changed; starting again with them")
			before, cfg = cfg, next
		case err != nil && before != nil && time.Since(began) < startTime:
			log.Error("cannot start with the new config; going back to the one before", "error", err)
			policy.failed = policy.failed.then(cfg, err)
			back := *before
			back.Revoked = slices.Compact(slices.Sorted(slices.Values(slices.Concat(before.Revoked, cfg.Revoked))))
			before, cfg = nil, &back
		default:
			return err
		}
	}
}

// runWith runs body with one config. It returns the next, if body was stopped for that.
func (a *app) runWith(ctx context.Context, log *slog.Logger, cfg *config.Config, policy reloadPolicy, body func(context.Context, *config.Config) error) (*config.Config, error) {
	life, stop := context.WithCancelCause(ctx)
	cfg.RevokedSince = new(atomic.Pointer[config.Revoked])
	changed := make(chan *config.Config, 1)
	policy.credentials = policy.credentials.In(cfg.Keys) // before body reads them, so that no renewal is missed
	go func() {
		defer stop(config.ErrReloading)
		changed <- a.awaitChange(life, log, cfg, policy)
	}()
	err := body(life, cfg)
	stop(nil)
	return <-changed, err
}

// awaitChange returns a config whose recorders can safely follow those of old, or nil once ctx ends.
func (a *app) awaitChange(ctx context.Context, log *slog.Logger, old *config.Config, policy reloadPolicy) *config.Config {
	var delay time.Duration
	if policy.delay != nil {
		delay = policy.delay(old)
	}
	unchanged, complaint := time.Now(), ""
	var settled []byte  // the file, when it was last found to change nothing
	var previous []byte // the file at the last poll
	for poll := time.Tick(reloadPoll); ; {
		select {
		case <-poll:
		case <-ctx.Done():
			return nil
		}
		if policy.credentials.IsLacking() { // the node reads its first keys by itself
			policy.credentials = policy.credentials.In(old.Keys)
		}
		text, _ := os.ReadFile(a.config) // if it cannot be read, Load says why
		if len(text) > 0 && bytes.Equal(text, settled) && !policy.renewed(old.Keys) {
			unchanged = time.Now()
			continue
		}
		cfg, err := config.Load(a.config)
		// A file that is half written may load. Only one that stays the same for the whole wait is taken up.
		after, _ := os.ReadFile(a.config)
		read := time.Now() // the wait ends here, since the file may change while the recorders are asked
		if !bytes.Equal(text, previous) || !bytes.Equal(text, after) {
			unchanged = read.Add(-reloadPoll / 2)
		}
		settled, previous = nil, after
		if err == nil {
			if err = policy.admit(ctx, cfg, old); err != nil {
				old.AlsoRevoke(cfg.Revoked)
			}
		}
		if err != nil && err.Error() != complaint {
			complaint = err.Error()
			log.Error("carrying on with the config as it was", "error", err)
		}
		if err != nil || !policy.needsRestart(cfg, old) {
			unchanged = time.Now()
			if err == nil {
				old.AlsoRevoke(cfg.Revoked) // none, if a change that was refused has been undone
				cfg.RevokedSince = old.RevokedSince
				settled, old = text, cfg
			}
		} else if read.Sub(unchanged) > reloadPoll+delay {
			return cfg
		}
	}
}
