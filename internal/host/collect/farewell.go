package collect

import (
	"context"
	"maps"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
)

// farewellTries bounds the flushes that Farewell makes while it waits for a promise to pass the last exit.
const farewellTries = 5

// Farewell commits a summary that lets the host leave the roster, if no recorded process is running.
// Otherwise it gives those that are room to go on without an agent.
func (c *Collector) Farewell(ctx context.Context) error {
	for range farewellTries {
		if !c.startLeaving() {
			c.allocateForAbsence()
			return nil
		}
		if err := c.Flush(ctx); err != nil || c.hasLeft() {
			return err
		}
		time.Sleep(fillCheckInterval)
	}
	return nil
}

// startLeaving reports whether every process is done, and if so has later flushes say farewell.
func (c *Collector) startLeaving() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaving = len(c.rings) == 0
	return c.leaving
}

func (c *Collector) allocateForAbsence() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dir.AllocateAhead(maps.Values(c.rings), afterStop)
}

func (c *Collector) hasLeft() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.left
}

// mayLeave reports whether s accounts for all that the host's processes ever did.
func (f *flush) mayLeave(s *format.Summary) bool {
	unsettled := func(r format.Report) bool { return !r.Exited || r.Latest > s.Time }
	return f.leaving && len(f.rings) == 0 && s.Time == f.time && s.Lost == "" && s.Unrecorded == "" && len(s.Statement.Missing) == 0 && !slices.ContainsFunc(s.Reports, unsettled)
}
