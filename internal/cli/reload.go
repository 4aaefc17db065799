package cli

import (
	"context"
	"log/slog"
	"reflect"
	"time"

	"reprise.dev/reprise/internal/config"
)

// reloadPoll is how often a node reads its config again.
const reloadPoll = time.Second

// followConfig runs body, and starts it again whenever the config's recorders change. A node may be
// stopped at any instant anyway, so this needs no second way for it to learn of its peers. Delay
// says how long this node leaves a change for others to take up first.
func (a *app) followConfig(ctx context.Context, log *slog.Logger, delay func(*config.Config) time.Duration, body func(context.Context, *config.Config) error) error {
	cfg, err := config.Load(a.config)
	for err == nil && ctx.Err() == nil {
		life, stop := context.WithCancel(ctx)
		changed := make(chan *config.Config, 1)
		go func(old *config.Config) {
			defer stop()
			changed <- a.awaitChange(life, log, old, delay(old))
		}(cfg)
		err = body(life, cfg)
		stop()
		if cfg = <-changed; cfg == nil {
			break
		}
		log.Info("the config's recorders have changed; starting again with them")
	}
	return err
}

// awaitChange returns a config whose recorders can safely follow those of old, or nil once ctx ends.
func (a *app) awaitChange(ctx context.Context, log *slog.Logger, old *config.Config, delay time.Duration) *config.Config {
	unchanged, complaint := time.Now(), ""
	for poll := time.Tick(reloadPoll); ; {
		select {
		case <-poll:
		case <-ctx.Done():
			return nil
		}
		cfg, err := config.Load(a.config)
		if err == nil {
			err = cfg.Follows(old)
		}
		if err != nil && err.Error() != complaint {
			complaint = err.Error()
			log.Error("carrying on with the config as it was", "error", err)
		}
		if err != nil || reflect.DeepEqual(cfg.Clusters, old.Clusters) {
			unchanged = time.Now()
		} else if time.Since(unchanged) > reloadPoll+delay { // and so it is not a file half written
			return cfg
		}
	}
}
