package catalog

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/client"
)

// Recorders that were all emptied have forgotten their hosts, and the archive has not. Whoever stores seals must await
// those hosts as readers do. But a recorder judges every second, and must neither wait for the bucket nor read it that often.
//
// Invariant: it judges with the last mark that it has read. An old one will do, since the hosts that only the archive knows
// joined before the recorders were emptied.

const (
	// markEvery is how often such a mark is read again, and markRetry how soon after a failure.
	markEvery = 10 * time.Minute
	markRetry = 10 * time.Second
)

// openForGood returns a catalog for a recorder that judges until ctx ends, once each archive has answered or failed.
func openForGood(ctx context.Context, fleet *client.Fleet, settings config.Recording) (_ *Catalog, stop func(), _ error) {
	c, err := open(fleet, settings)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var first, watching sync.WaitGroup
	c.hasAllGroups = true // it judges the present, which needs no group that was removed
	c.marks = make([]atomic.Pointer[Copied], len(c.archives))
	for i := range c.archives {
		first.Add(1)
		watching.Go(func() {
			rest := c.renewMark(ctx, i)
			for first.Done(); client.Sleep(ctx, rest); {
				rest = c.renewMark(ctx, i)
			}
		})
	}
	first.Wait()
	return c, func() {
		cancel()
		watching.Wait()
		c.closeArchives()
	}, nil
}

// renewMark reads a group's, and returns when to do so again. A failure replaces no mark.
func (c *Catalog) renewMark(ctx context.Context, i int) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, neededArchiveTimeout)
	defer cancel()
	copied := c.readMark(ctx, i)
	if copied.Failure != nil {
		c.marks[i].CompareAndSwap(nil, &copied)
		return markRetry
	}
	c.marks[i].Store(&copied)
	return markEvery
}

func (c *Catalog) readMark(ctx context.Context, i int) Copied {
	mark, err := c.archives[i].Mark(ctx)
	return Copied{Mark: mark, Failure: err, of: c.groups[i].Title()}
}
