package catalog

import (
	"context"
	"maps"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
)

// Offloaders returns the span of the last epoch that was over some time ago, and the processes that offloaded goroutines in it.
func (c *Catalog) Offloaders(ctx context.Context, ago time.Duration) (from, to int64, processes []format.Process, err error) {
	v, err := c.look(ctx)
	if err != nil {
		return 0, 0, nil, err
	}
	from, to, _ = c.epochs(v.now-(ago+c.settings.CheckpointEvery).Microseconds(), 0, 0)
	summaries, err := c.summaries(ctx, v, from, to)
	found := map[format.ProcessID]format.Process{}
	for _, s := range summaries {
		for _, r := range s.Reports {
			if r.Offloaded > 0 {
				found[r.ID] = r.Process
			}
		}
	}
	return from, to, slices.Collect(maps.Values(found)), err
}
