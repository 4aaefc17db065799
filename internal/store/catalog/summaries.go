package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
)

// Summaries are listed in slices of time, several at once, because one listing would wait out a
// long link's round trip for each of its pages, and be checked and parsed on one core.
const (
	cutsPerSlice = 5
	mostSlices   = 512
	slicesAtOnce = 16
)

// A found is a summary and its name.
type found struct {
	id client.ID
	*format.Summary
}

// summaries lists the summaries from one time through another. A cluster that fails to answer
// is struck from the view, and so is waited for. A listing that is not complete is used all the
// same: whatever it lacks shows as a gap.
func (c *Catalog) summaries(ctx context.Context, v *view, from, to int64) ([]*format.Summary, error) {
	n, manifests := len(c.groups), slices.Clone(v.manifests)
	lists, malformed, vouched := make([][]found, n), make([]error, n), make([]int64, n)
	c.eachGroup(func(i int, cluster *client.Cluster) {
		if last := lastStored(manifests[c.clusterOf(i)]); v.failures[i] == nil && last != 0 {
			vouched[i] = c.lookAhead.fleetThrough(min(to, last))
			var err error
			var complete bool
			lists[i], complete, err = c.listRest(ctx, v.readAhead, i, from, vouched[i])
			if err == nil {
				later, whole, failure := c.listHosts(ctx, cluster, max(from, vouched[i]+1), min(to, last))
				lists[i], complete, err = append(lists[i], later...), complete && whole, failure
			}
			v.unsure[i] = v.unsure[i] || !complete
			switch {
			case errors.Is(err, format.ErrMalformed), errors.Is(err, format.ErrVersion):
				malformed[i] = err
			case err != nil && !cluster.IsMain():
				v.failures[i] = err
			case err != nil:
				v.manifests[i], v.failures[i] = seal.Manifest{Cluster: cluster.Name}, err
			}
		}
		archived, err := c.parse(cluster, c.archived(ctx, v, i, from, to))
		v.copies[i].alone = v.copies[i].alone.With(timesOnlyIn(archived, lists[i])...)
		lists[i], malformed[i] = append(lists[i], archived...), errors.Join(malformed[i], err)
	})
	var all []*format.Summary
	c.parsed, c.listed = map[client.ID]*format.Summary{}, seal.Stretch{From: from, To: slices.Min(vouched)}
	c.elsewhere = map[*format.Summary]string{}
	for i, list := range lists {
		for _, f := range list {
			if c.parsed[f.id] != nil {
				continue
			}
			left := c.whatIsLeft(v, f.Summary)
			c.parsed[f.id], all = f.Summary, append(all, left)
			if !c.groups[i].IsMain() {
				c.elsewhere[left] = c.groups[i].Name
			}
		}
	}
	return all, errors.Join(append(malformed, ctx.Err())...)
}

// timesOnlyIn returns the times of those summaries in one list that another lacks.
func timesOnlyIn(list, other []found) (times []seal.Stretch) {
	if len(list) == 0 {
		return nil
	}
	inOther := make(map[client.ID]bool, len(other))
	for _, f := range other {
		inOther[f.id] = true
	}
	for _, f := range list {
		if !inOther[f.id] {
			from, to := f.Extent()
			times = append(times, seal.Stretch{From: from, To: to})
		}
	}
	return times
}

// lastStored returns the time of the last summary that a manifest vouches for, or 0.
func lastStored(m seal.Manifest) (last int64) {
	for _, t := range m.Stored {
		last = max(last, t)
	}
	return last
}

// A listing is the summaries of some time, by group. A group whose list is empty may not have been read.
type listing struct {
	seal.Stretch
	lists    [][]found
	complete []bool // as in a client.Listing
}

// listAhead lists the summaries of some time, for a verdict that has yet to be asked for. It does not change the view.
func (c *Catalog) listAhead(ctx context.Context, v *view, time seal.Stretch) *listing {
	l := &listing{time, make([][]found, len(c.groups)), make([]bool, len(c.groups))}
	c.eachGroup(func(i int, group *client.Cluster) {
		if v.failures[i] == nil { // a failure is met again by the verdict's own listing
			l.lists[i], l.complete[i], _ = c.list(ctx, group, time.From, min(time.To, lastStored(v.manifests[c.clusterOf(i)])))
		}
	})
	c.parsed, c.listed = map[client.ID]*format.Summary{}, seal.Stretch{From: time.From, To: min(time.To, v.now-usualLag.Microseconds())}
	for _, f := range slices.Concat(l.lists...) {
		c.parsed[f.id] = f.Summary
	}
	return l
}

// listRest is list for the group at some place, but takes what it can from an earlier listing, which may be nil.
func (c *Catalog) listRest(ctx context.Context, known *listing, group int, from, to int64) (_ []found, complete bool, _ error) {
	if known == nil || len(known.lists[group]) == 0 {
		return c.list(ctx, c.groups[group], from, to)
	}
	within := slices.DeleteFunc(slices.Clone(known.lists[group]), func(f found) bool { return f.Time < from || f.Time > to })
	before, allBefore, err := c.list(ctx, c.groups[group], from, min(to, known.From-1))
	if err != nil {
		return nil, false, err
	}
	after, allAfter, err := c.list(ctx, c.groups[group], max(from, known.To+1), to)
	if err != nil {
		return nil, false, err
	}
	return slices.Concat(before, within, after), allBefore && known.complete[group] && allAfter, nil
}

// list reads one cluster's summaries from its recorders, and reports whether that is surely all.
func (c *Catalog) list(ctx context.Context, cluster *client.Cluster, from, to int64) ([]found, bool, error) {
	if from > to {
		return nil, true, nil
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var done atomic.Int64
	var incomplete atomic.Bool
	go watchSilence(ctx, cluster, &done, giveUp)

	length := max((cutsPerSlice * c.settings.CutEvery).Microseconds(), (to-from)/mostSlices)
	lists := make([][]found, (to-from)/length+1)
	group, listing := errgroup.WithContext(ctx)
	group.SetLimit(c.budget.slicesAtOnce(len(c.groups)))
	// The latest slice goes first. One that is empty asks where the last summary before it is, so
	// that an outage is passed over in a few calls, however long it was.
	var latest atomic.Int64 // no slice that is yet to start has a summary after this
	latest.Store(to)
	for i := range slices.Backward(lists) {
		first := from + int64(i)*length
		last, turn := min(first+length-1, to), i
		if first > latest.Load() {
			continue
		}
		if c.listed.From <= first && last <= c.listed.To {
			turn = -1
		}
		group.Go(func() error {
			entries, complete, err := cluster.Skim(listing, client.TopicSummaries, first, last, turn, func(id client.ID) bool { return c.parsed[id] != nil })
			if !complete {
				incomplete.Store(true)
			}
			if done.Add(1); err == nil {
				lists[i], err = c.parse(cluster, entries)
			}
			if err == nil && len(entries) == 0 && i >= slicesAtOnce {
				latest.Store(min(latest.Load(), lastSummary(listing, cluster, last))) // of two that race, either is true
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		giveUp(err)
		return nil, false, context.Cause(ctx)
	}
	return slices.Concat(lists...), !incomplete.Load(), nil
}

// lastSummary returns the time of a cluster's last summary at or before an instant, or that instant if it cannot tell.
func lastSummary(ctx context.Context, cluster *client.Cluster, atOrBefore int64) int64 {
	listing, err := cluster.Last(ctx, client.TopicSummaries, atOrBefore, 1)
	if err != nil || !listing.Complete || len(listing.Entries) == 0 {
		return atOrBefore
	}
	return listing.Entries[0].Time
}

// watchSilence gives up on a cluster that has fallen silent, sooner than calls do by themselves. They
// have long timeouts because they may be large; so a small one is made beside them.
func watchSilence(ctx context.Context, cluster *client.Cluster, done *atomic.Int64, giveUp context.CancelCauseFunc) {
	for client.Patience(ctx) == 0 && client.Sleep(ctx, time.Second) {
		before := done.Load()
		reach, cancel := context.WithTimeout(ctx, reachTimeout)
		_, _ = cluster.Now(reach) // even a refusal is not silence
		if silent := errors.Is(reach.Err(), context.DeadlineExceeded); silent && done.Load() == before {
			giveUp(errSilent(cluster, reachTimeout))
		}
		cancel()
	}
}

var errNoAnswer = errors.New("no recorder answered")

func errSilent(cluster *client.Cluster, timeout time.Duration) error {
	return fmt.Errorf("%s: %w within %v", cluster.Title(), errNoAnswer, timeout)
}

// parse decodes those of some entries that the last listing did not.
func (c *Catalog) parse(cluster *client.Cluster, entries []client.Entry) ([]found, error) {
	defer c.budget.takeCore()()
	list := make([]found, len(entries))
	for i, e := range entries {
		if list[i] = (found{e.ID, c.parsed[e.ID]}); list[i].Summary == nil {
			var err error
			if list[i].Summary, err = format.ParseSummary(e.Summary); err != nil {
				return nil, fmt.Errorf("cluster %s, item %x: %w", cluster.Name, e.ID, err)
			}
		}
	}
	return slices.DeleteFunc(list, func(f found) bool { return !c.lookAhead.keeps(f.Summary) }), nil
}
