package collect

import (
	"maps"
	"slices"
	"time"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/shim/abi"
)

// To an agent that was away, a clock that has run on and one that has jumped look the same. The services were not away.
// If their records have no long gap between the last flush and now, the clock has not jumped, and the rings may be emptied
// though no recorder answers.

// scanEvery spaces the readings of the rings for that, since they may be large.
const scanEvery = 5 * time.Second

// followRings advances ranTo over the stamps that the rings hold.
func (c *Collector) followRings() error {
	const grain = 1_000_000 // µs
	if time.Since(c.scanned) < scanEvery {
		return nil
	}
	if err := c.openRings(); err != nil {
		return err
	}
	c.scanned = time.Now()
	stamps := map[int64]bool{}
	for id, ring := range c.rings {
		_, _ = ring.Read(c.saved.Marks[id].At, ring.State().Head, c.buffer, func(r *abi.Record) bool { // a flush reports any damage
			stamps[r.Time/grain*grain] = true
			return true
		})
	}
	c.ranTo = max(c.ranTo, c.saved.Clock, c.saved.Promised)
	for _, stamp := range slices.Sorted(maps.Keys(stamps)) {
		if stamp <= min(c.ranTo+hostdir.FarStep, c.dir.Now()) {
			c.ranTo = max(c.ranTo, stamp)
		}
	}
	return nil
}
