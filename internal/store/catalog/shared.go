package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/client"
)

// lookLife is how long tasks go by one look at the archives. It says only where to ask first for a chunk.
const lookLife = 30 * time.Second

// A Shared is what the catalogs of one command's many tasks have in common. It is safe for concurrent use.
type Shared struct {
	Fleet    *client.Fleet
	Settings config.Recording
	// OnWorker says that another machine may answer in this one's place. See unreached.
	OnWorker bool

	mu       sync.Mutex
	from, to int64 // what the latest look was for
	looked   *view
}

// Open returns one task's catalog.
func (s *Shared) Open(hosts caches.Source) (*Catalog, error) {
	c, err := open(s.Fleet.Shared(), s.Settings)
	if err == nil {
		c.caches, c.shared = hosts, s
	}
	return c, err
}

// unreached is a worker's error for time that it has found wanting while it could not read some part of the fleet.
// Another machine may reach that part, and find the time sealed. It is nil in a command's own process, whose verdict says what was not read.
func (c *Catalog) unreached(v *view, s seal.Span) error {
	if c.shared == nil || !c.shared.OnWorker || s.State == seal.Sealed {
		return nil
	}
	var failures []error
	for i, err := range v.failures {
		if err != nil && !v.copies[i].Needed {
			failures = append(failures, err)
		}
	}
	if slices.ContainsFunc(s.Waits, func(w seal.Wait) bool { return w.For == awaitedArchive }) {
		failures = append(failures, v.unread()...)
	}
	if len(failures) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrUnreached, errors.Join(failures...).Error()) // as a network's error, it would be tried on every worker in turn
}

// ErrUnreached is wrapped by that error.
var ErrUnreached = errors.New("the worker cannot read the whole fleet")

// lookToFetch is lookFor, for a caller that will change only the view's copies.
func (c *Catalog) lookToFetch(ctx context.Context, from, to int64) (*view, error) {
	s := c.shared
	if s == nil {
		return c.lookFor(ctx, between(from, to))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.looked == nil || s.from != from || s.to != to || time.Since(s.looked.taken) > lookLife {
		v, err := c.lookFor(ctx, between(from, to))
		if err != nil || ctx.Err() != nil {
			return v, err
		}
		s.looked, s.from, s.to = v, from, to
	}
	if c.addRemovedGroups(s.looked.manifests); len(c.groups) != len(s.looked.copies) {
		return c.lookFor(ctx, between(from, to))
	}
	own := *s.looked
	own.copies = slices.Clone(own.copies)
	return &own, nil
}
