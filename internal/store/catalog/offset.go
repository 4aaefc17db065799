package catalog

import (
	"context"
	"time"
)

// ClockOffset returns how far the fleet's time is ahead of this machine's wall clock, by the first cluster that answers.
// Known is false if none does soon, as when only the archive is left.
func (c *Catalog) ClockOffset(ctx context.Context) (offset time.Duration, known bool) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	nows := make(chan int64, len(c.fleet.Clusters))
	for _, cluster := range c.fleet.Clusters {
		go func() {
			now, _ := cluster.Now(ctx) // it is 0 on a failure
			nows <- now
		}()
	}
	for range c.fleet.Clusters {
		if now := <-nows; now != 0 {
			return time.Until(time.UnixMicro(now)), true
		}
	}
	return 0, false
}
