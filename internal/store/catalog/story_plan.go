package catalog

import (
	"context"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/window"
)

// storedPlans is storedPlan for any number of consecutive epochs.
func (c *Catalog) storedPlans(ctx context.Context, v *view, from, to int64) *window.Manifest {
	if c.storesPlans() {
		c.noteBacklogs(ctx, v, seal.Stretch{From: from, To: to})
	}
	length, round := c.settings.CheckpointEvery.Microseconds(), c.checkpointRound()
	if to-from <= length || (to-round)%length != 0 {
		return c.storedPlan(ctx, v, from, to)
	}
	first := v.start(from, to)
	plans := make([]*window.Manifest, (to-first+length-1)/length)
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var fetching sync.WaitGroup
	for i := range plans {
		own, end := *v, to-int64(len(plans)-1-i)*length
		fetching.Go(func() {
			if plans[i] = c.storedPlan(ctx, &own, max(end-length, first), end); plans[i] == nil {
				giveUp()
			}
		})
	}
	if fetching.Wait(); len(plans) == 0 || slices.Contains(plans, nil) {
		return nil
	}
	v.planAhead = nil // it may be one of those, which joining changes
	joined := plans[0]
	for _, later := range plans[1:] {
		if joined = joined.Then(later); joined == nil {
			return nil
		}
	}
	return joined
}
