package catalog

import (
	"cmp"
	"context"
	"sync"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/archive"
	"reprise.dev/reprise/internal/store/client"
)

// Recorders that were all emptied have forgotten their hosts, and the archive has not. Whoever stores seals must await
// those hosts as readers do. But a recorder judges every second, and must not stop for a bucket that is slow or away.
//
// Invariant: while the archive answers, a recorder judges with a mark that was read since any rebuild of that cluster. It
// may not have seen the rebuild, so the mark must be younger than one can take. Otherwise it has the last that it could read.

const (
	// mainMarkAge is how long a main group's mark serves. The others' have no roster, and serve for otherMarkAge.
	mainMarkAge  = 2 * time.Second
	otherMarkAge = 10 * time.Minute
)

// keptMarks are the last marks that were read of each group's archive.
type keptMarks struct {
	ctx     context.Context // of the readings, which outlast a look
	reading sync.WaitGroup

	mu     sync.Mutex
	groups map[int]*keptMark // the first look may add some
}

type keptMark struct {
	copied *Copied       // nil until the first reading has ended
	until  time.Time     // when it is to be read again
	ended  chan struct{} // that of the reading under way, if there is one
	isSlow bool          // the last failed, or took longer than a look waits
}

// openForGood returns a catalog for a recorder that judges until ctx ends.
func openForGood(ctx context.Context, fleet *client.Fleet, settings config.Recording) (_ *Catalog, stop func(), _ error) {
	c, err := open(fleet, settings)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	c.marks = &keptMarks{ctx: ctx, groups: map[int]*keptMark{}}
	return c, func() {
		cancel()
		c.marks.reading.Wait()
		c.closeArchives()
	}, nil
}

// keptMark returns a group's mark, and renews it if it is old. It waits for the first, and briefly for an archive that has been quick.
func (c *Catalog) keptMark(i int) Copied {
	marks := c.marks
	marks.mu.Lock()
	kept := cmp.Or(marks.groups[i], new(keptMark))
	marks.groups[i] = kept
	if kept.ended == nil && !time.Now().Before(kept.until) {
		kept.ended = make(chan struct{})
		group, bucket := c.groups[i], c.archives[i]
		marks.reading.Go(func() { marks.renew(kept, group, bucket) })
	}
	before := *kept
	marks.mu.Unlock()
	if before.copied == nil {
		<-before.ended
	} else if before.ended != nil && !before.isSlow {
		select {
		case <-before.ended:
		case <-time.After(optionalArchiveTimeout):
		}
	}
	marks.mu.Lock()
	defer marks.mu.Unlock()
	kept.isSlow = kept.isSlow || kept.ended != nil
	return *kept.copied
}

// renew reads a group's mark. A failure replaces none.
func (marks *keptMarks) renew(kept *keptMark, group *client.Cluster, bucket *archive.Archive) {
	ctx, cancel := context.WithTimeout(marks.ctx, neededArchiveTimeout)
	defer cancel()
	began, age := time.Now(), mainMarkAge
	copied := readMark(ctx, group, bucket)
	if copied.Failure == nil && !group.IsMain() {
		age = otherMarkAge
	}
	marks.mu.Lock()
	defer marks.mu.Unlock()
	if copied.Failure == nil || kept.copied == nil {
		kept.copied = &copied
	}
	close(kept.ended)
	kept.until, kept.ended, kept.isSlow = began.Add(age), nil, copied.Failure != nil || time.Since(began) > optionalArchiveTimeout
}

func readMark(ctx context.Context, group *client.Cluster, bucket *archive.Archive) Copied {
	mark, err := bucket.Mark(ctx)
	return Copied{Mark: mark, Failure: err, of: group.Title()}
}
