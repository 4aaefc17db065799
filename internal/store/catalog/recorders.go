package catalog

import (
	"context"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

// Retired names the recorders that are retiring.
type Retired struct {
	Drained []string `json:"drained"` // all that they held is on every recorder that stays
	Silent  []string `json:"silent"`  // they do not answer
	// Draining has the groups that hosts no longer ship to.
	Draining []Draining `json:"draining"`
}

// AwaitRecorders returns once all nodes use the config's recorders, and each of those holds all
// that was stored under any earlier config. Until then, it tells waiting why not.
func (c *Catalog) AwaitRecorders(ctx context.Context, waiting func(why error)) (Retired, error) {
	retired := Retired{Drained: []string{}, Silent: []string{}}
	await := func(try func() error) error {
		for why := try(); why != nil; {
			waiting(why)
			client.Pause(ctx)
			again := try()
			if ctx.Err() != nil {
				return why
			}
			why = again
		}
		return nil
	}
	for _, cluster := range c.listedGroups() {
		var agreed int64
		if err := await(func() (err error) { agreed, err = agree(ctx, cluster, c.fleet.Listed()); return err }); err != nil {
			return retired, err
		}
		sources := cluster.Names()
		for _, r := range cluster.Retiring {
			if answers(ctx, r) {
				sources, retired.Drained = append(sources, r.Name), append(retired.Drained, r.Name)
			} else {
				retired.Silent = append(retired.Silent, r.Name)
			}
		}
		if err := await(func() error { return holdAll(cluster.Health(ctx), sources, agreed) }); err != nil {
			return retired, err
		}
	}
	return retired, await(func() (err error) { retired.Draining, err = c.draining(ctx); return err })
}

// agree returns a time by which a group's recorders and hosts had all taken up the config. Listed is the whole fleet's.
func agree(ctx context.Context, cluster *client.Cluster, listed []string) (int64, error) {
	reports := map[string]*api.AgentHealth{}
	for _, h := range cluster.Health(ctx) {
		if h.HealthResponse == nil {
			return 0, fmt.Errorf("recorder %s does not answer", h.Recorder)
		} else if !slices.Equal(h.Recorders, cluster.Names()) {
			return 0, fmt.Errorf("recorder %s runs with the recorders %v; give it this config", h.Recorder, h.Recorders)
		}
		if err := checkListed(h.Listed, listed); err != nil {
			return 0, fmt.Errorf("recorder %s %w", h.Recorder, err)
		}
		for _, agent := range h.Agents {
			if agent.Time >= reports[agent.Host].GetTime() {
				reports[agent.Host] = agent
			}
		}
	}
	roster, err := cluster.Roster(ctx, 0)
	if err != nil {
		return 0, err
	}
	for _, m := range roster.Members {
		if m.Until == 0 && cluster.GroupOf(m.Host) == cluster && !slices.Equal(reports[m.Host].GetRecorders(), cluster.Names()) {
			return 0, fmt.Errorf("host %s has not said that it ships to %v; give it this config", m.Host, cluster.Names())
		}
		if err := checkListed(reports[m.Host].GetListed(), cluster.Listed()); m.Until == 0 && err != nil {
			return 0, fmt.Errorf("host %s %w", m.Host, err)
		}
	}
	return cluster.Now(ctx)
}

// checkListed fails if a node runs with other recorders or addresses than the config's. A node of 0.6 reports none.
func checkListed(running, wanted []string) error {
	only := func(in, notIn []string) []string {
		return slices.DeleteFunc(slices.Clone(in), func(r string) bool { return slices.Contains(notIn, r) })
	}
	extra, lacking := only(running, wanted), only(wanted, running)
	if len(running) == 0 || len(extra)+len(lacking) == 0 {
		return nil
	}
	return fmt.Errorf("runs with the recorders %q where this config has %q; give it this config, and restart it if an address has changed", extra, lacking)
}

// answers reports whether a recorder does, given long enough to start again.
func answers(ctx context.Context, r *client.Recorder) bool {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	for ; ctx.Err() == nil; client.Pause(ctx) {
		if _, err := r.Health(ctx, &api.HealthRequest{}); err == nil {
			return true
		}
	}
	return false
}

// holdAll fails unless each recorder holds all that some others did at a time.
func holdAll(recorders []client.Health, sources []string, at int64) error {
	for _, h := range recorders {
		if h.GetProblem() != "" {
			return fmt.Errorf("recorder %s is not yet sound: %s", h.Recorder, h.Problem)
		}
	}
	for _, h := range recorders {
		for _, source := range sources {
			if source != h.Recorder && h.GetFollowed()[source] <= at {
				return fmt.Errorf("recorder %s is still copying from %s", h.Recorder, source)
			}
		}
		if !h.GetCurrent() {
			return fmt.Errorf("recorder %s is not yet sound; see 'reprise status'", h.Recorder)
		}
	}
	return nil
}
