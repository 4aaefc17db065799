package recorder

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/audit"
)

// auditTimeout is how long a deed that is done in any case waits for its entry to reach a quorum.
const auditTimeout = 500 * time.Millisecond

// Entries never expire, and a client chooses its purposes. So it may state purposeBurst new ones at once, and
// one more in each purposeEvery. Its other pulls are served, and logged under unstatedPurpose.
const (
	purposeBurst    = 500
	purposeEvery    = 10 * time.Second
	unstatedPurpose = "further pulls, too many to log their purposes"
)

// pulls remembers those that were logged lately, so that each costs one entry and not one a chunk.
type pulls struct {
	mu         sync.Mutex
	logged     map[audit.Deed]*loggedPull
	refilledAt map[string]time.Time // by client: when it will have its whole burst again
	short      time.Time            // since when the disk has been short of room for entries, or zero
}

// mayState reports whether a client may have one more purpose logged, and if so counts that.
func (p *pulls) mayState(client string, now time.Time) bool {
	owed := max(0, p.refilledAt[client].Sub(now)) + purposeEvery
	if owed > purposeBurst*purposeEvery {
		return false
	}
	p.refilledAt[client] = now.Add(owed)
	return true
}

// merged returns how long an entry stands for all of its client's pulls, or 0 if there is room to log each.
// That is as long as the shortage has lasted, so a client adds about 20 entries in a year.
func (p *pulls) merged(short bool, now time.Time) time.Duration {
	if !short {
		p.short = time.Time{}
		return 0
	}
	if p.short.IsZero() {
		p.short = now
	}
	return max(audit.Again, now.Sub(p.short).Round(time.Minute))
}

type loggedPull struct {
	until time.Time
	done  chan struct{}
	err   error
}

// auditRead logs that a client is reading data. One disk's word is enough, since a window must
// be had while one copy survives; the peers copy the entry when they are back.
func (r *recorder) auditRead(ctx context.Context, action audit.Action, purpose string) error {
	if callerOf(ctx).Role != config.RoleClient {
		return nil
	}
	deed := deedOf(ctx, action, fmt.Sprintf("%.200s", cmp.Or(purpose, "no purpose was given")))
	short := r.disk.OverflowIsLow()
	r.pulls.mu.Lock()
	now := time.Now()
	merged := r.pulls.merged(short, now)
	maps.DeleteFunc(r.pulls.logged, func(_ audit.Deed, p *loggedPull) bool { return now.After(p.until) })
	if merged > 0 {
		deed.Detail, deed.For = "", ""
	} else if r.pulls.logged[deed] == nil && !r.pulls.mayState(deed.Who, now) {
		deed.Detail, deed.For = unstatedPurpose, ""
	}
	p, begun := r.pulls.logged[deed]
	if !begun {
		p = &loggedPull{until: now.Add(max(audit.Again, merged)), done: make(chan struct{})}
		r.pulls.logged[deed] = p
	}
	r.pulls.mu.Unlock()

	if begun {
		<-p.done
		return p.err
	}
	defer close(p.done)
	entry := deed
	if merged > 0 {
		entry.Detail = fmt.Sprintf("all pulls for the next %v, since the disk is full", merged)
	}
	if p.err = r.logHere(ctx, entry); p.err != nil {
		r.pulls.mu.Lock()
		defer r.pulls.mu.Unlock()
		delete(r.pulls.logged, deed)
	}
	return p.err
}

// auditFaults logs a bulletin. Faults begin only once that is on a quorum, but nothing may stand
// in the way of ending them.
func (r *recorder) auditFaults(ctx context.Context, n *api.Notice) error {
	var b fault.Bulletin
	if err := json.Unmarshal(n.Value, &b); err != nil {
		return fmt.Errorf("the bulletin cannot be read: %w", err)
	}
	if len(b.Orders) == 0 { // a stalled disk holds up the entry and the answer, but not the clearing
		defer time.AfterFunc(2*auditTimeout, func() { r.post(n) }).Stop()
	}
	if len(b.Orders) == 0 || b.Cleared != 0 {
		detail := "faults applied through " + time.UnixMicro(b.Cleared).UTC().Format(time.RFC3339Nano)
		if err := r.logHere(ctx, deedOf(ctx, audit.Clear, detail)); err != nil {
			r.Log.Error("faults were cleared, and the audit log does not say so", "who", callerOf(ctx).Name, "error", err)
		}
	}
	if len(b.Orders) == 0 {
		return nil
	}
	var orders []string
	for _, o := range b.Orders {
		orders = append(orders, fmt.Sprintf("%x: %v", o.ID, o.Fault))
	}
	item, err := r.entry(deedOf(ctx, audit.Apply, strings.Join(orders, "; ")))
	if err != nil {
		return err
	}
	return r.cluster.PutWrapped(ctx, item)
}

func deedOf(ctx context.Context, action audit.Action, detail string) audit.Deed {
	caller := callerOf(ctx)
	return audit.Deed{Who: caller.Name, For: fmt.Sprintf("%.200s", caller.For), Certificate: caller.Fingerprint(), Action: action, Detail: detail}
}

func (r *recorder) entry(deed audit.Deed) (*api.Item, error) {
	return r.cluster.Wrap(audit.Entry{Deed: deed, Time: cmp.Or(r.clock.Now(), r.clock.Wall()), Recorders: []string{r.Name}}.Item())
}

// logHere stores an entry on this disk, or on a quorum. Usually it is both.
func (r *recorder) logHere(ctx context.Context, deed audit.Deed) error {
	item, err := r.entry(deed)
	if err != nil {
		return err
	}
	here := r.disk.PutOrOverflow(item)
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	var handing sync.WaitGroup
	defer handing.Wait()
	if !r.cluster.IsMain() {
		handing.Go(func() { _ = r.cluster.Main().PutWrapped(ctx, item) }) // failing that, handOver sends it
	}
	if err := r.cluster.PutWrapped(ctx, item); err != nil && here != nil {
		return errors.Join(here, err)
	}
	return nil
}
