package catalog

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

// A seal is stored in every cluster that can be read before anyone is told of it. The time is then still known
// to be sealed on either side of a cut link, and is not judged twice. Only a recorder can store a seal, so a
// client asks one to judge the same time, and then reads what is stored.

const (
	// recorderPage is the most time that a recorder judges at once. It has less memory to spare than a client.
	recorderPage = 2 * time.Minute
	// minSealTimeout is how long a client waits for a seal to be stored, if it judged the time quickly itself.
	minSealTimeout = 15 * time.Second
)

// awaitedSeal is the Wait.For of time that is complete, and whose seal some cluster has not stored.
const awaitedSeal = "its copy of the seal; the time is complete, and can be pulled"

// Judge is a recorder's answer to a client that has found some time to be sealed. It judges the time
// from through to for itself, and stores in every cluster what it finds to be sealed, under its signature.
func Judge(ctx context.Context, fleet *client.Fleet, settings config.Recording, from, to int64) error {
	return (*Budget)(nil).Judge(ctx, fleet, settings, from, to)
}

// Judge is the function of that name, within a recorder's budget.
func (b *Budget) Judge(ctx context.Context, fleet *client.Fleet, settings config.Recording, from, to int64) error {
	c, err := open(fleet, settings)
	if err != nil {
		return err
	}
	defer c.closeArchives()
	c.budget = b
	v, err := c.lookFor(ctx, between(from, to))
	if err != nil {
		return err
	}
	return b.spend(ctx, v, func(ctx context.Context) error {
		if time.Since(v.taken) > slack { // the judgement that it waited for may have been of the same time
			if v, err = c.lookFor(ctx, between(from, to)); err != nil {
				return err
			}
		}
		return c.sealAll(ctx, v, from, to)
	})
}

// sealAll stores the seals of some time.
func (c *Catalog) sealAll(ctx context.Context, v *view, from, to int64) (failures error) {
	if v.began == v.now { // with no host there is nothing to seal
		return nil
	}
	page := c.recorderPage(v)
	for _, s := range v.sealed.With(v.expired...).Around(max(from, v.began), min(to, v.now)) {
		for ; s.From <= s.To; s.From += page {
			spans, err := c.evaluateSpans(ctx, v, s.From, min(s.From+page-1, s.To))
			if err != nil {
				return err
			}
			if found := v.newlySealed(spans); len(found) > 0 {
				v.addSeals(found)
				failures = c.putSeals(ctx, v) // it repeats the earlier pages' finds
			}
		}
	}
	return failures
}

// recorderPage returns how much time a recorder judges at once, in µs.
func (c *Catalog) recorderPage(v *view) int64 {
	if v.isLarge() {
		return recorderPage.Microseconds() / 2
	}
	return recorderPage.Microseconds()
}

// newlySealed returns the time that is sealed in some spans, and has no stored seal.
func (v *view) newlySealed(spans []seal.Span) seal.Stretches {
	var found seal.Stretches
	for _, s := range spans {
		if s.State == seal.Sealed {
			found = append(found, v.sealed.Around(s.From, s.To)...)
		}
	}
	return seal.Stretches{}.With(found...)
}

// addSeals takes in time that was just found sealed. Each cluster holds it, but for what only its archive had.
func (v *view) addSeals(found seal.Stretches) {
	v.sealed = v.sealed.With(found...)
	for i := range v.held {
		v.held[i] = v.held[i].With(found.Without(v.copies[i].alone)...)
	}
}

// putSeals stores all that a recorder knows to be sealed, in every group that can be read.
func (c *Catalog) putSeals(ctx context.Context, v *view) error {
	turn := v.now + time.Since(v.taken).Microseconds() // readers take only the latest few
	ctx, cancel := context.WithTimeout(ctx, reachTimeout+client.Patience(ctx))
	defer cancel()
	failures := make([]error, len(c.fleet.Clusters))
	c.eachGroup(func(i int, group *client.Cluster) {
		if v.failures[i] != nil {
			return
		}
		if err := v.putSealsIn(ctx, i, group, turn); group.IsMain() { // another that lacks a seal only has its time judged again
			failures[i] = err
		}
	})
	return errors.Join(failures...)
}

// storeSeals has the seals of some spans stored. It returns the spans as they may be reported: time
// whose seal is not in every cluster that can be read is open.
func (c *Catalog) storeSeals(ctx context.Context, v *view, spans []seal.Span) []seal.Span {
	found := v.newlySealed(spans)
	unstored, lagging := found, v.lagging
	if !slices.Contains(v.failures[:len(v.manifests)], nil) { // it was all read from the archive, which does not change
		unstored = nil
	}
	if len(unstored) > 0 && time.Since(v.taken) > c.settings.CutEvery && c.isCostly(v, unstored) { // the Sealer has usually stored it since
		unstored, _ = c.unstored(ctx, v, unstored)
	}
	ctx, cancel := context.WithTimeout(ctx, max(minSealTimeout, 4*time.Since(v.taken)))
	defer cancel()
	if len(unstored) > 0 && v.lagging == "" && v.isLarge() {
		c.askJudgesToSeal(ctx, v, unstored)
		unstored, lagging = c.unstored(ctx, v, unstored)
	}
	for i, cluster := range c.fleet.Clusters {
		if len(unstored) > 0 && v.failures[i] == nil && v.lagging == "" && !v.isLarge() {
			askToSeal(ctx, cluster, unstored)
			unstored, lagging = c.unstored(ctx, v, unstored)
		}
	}
	v.sealed, v.lagging = v.sealed.With(found.Without(unstored)...), lagging

	var reported []seal.Span
	for _, s := range spans {
		if s.State != seal.Sealed {
			reported = append(reported, s)
			continue
		}
		whole := seal.Stretches{{From: s.From, To: s.To}}
		stored := whole.Without(unstored)
		for _, part := range stored {
			reported = append(reported, seal.Span{From: part.From, To: part.To})
		}
		for _, part := range whole.Without(stored) {
			reported = append(reported, seal.Span{From: part.From, To: part.To, State: seal.Open, Waits: []seal.Wait{{Cluster: lagging, For: awaitedSeal}}})
		}
	}
	return seal.Join(reported)
}

// askToSeal has one of a cluster's recorders judge some time, unless the cluster falls silent.
func askToSeal(ctx context.Context, cluster *client.Cluster, times seal.Stretches) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go watchSilence(ctx, cluster, new(atomic.Int64), giveUp)
	for len(times) > 0 && ctx.Err() == nil {
		near := 1 // a long time that is not sealed is not judged again
		for near < len(times) && times[near].From-times[near-1].To <= recorderPage.Microseconds() {
			near++
		}
		_ = cluster.Seal(ctx, times[0].From, times[near-1].To) // only what is then found stored counts
		times = times[near:]
	}
}

// askJudgesToSeal has each epoch of some time judged by the recorder that would plan it. All who ask for one epoch ask the same recorder.
func (c *Catalog) askJudgesToSeal(ctx context.Context, v *view, times seal.Stretches) {
	var asking errgroup.Group
	judges := judgesOf(c.fleet).ofThePast()
	asking.SetLimit(max(1, len(judges)/3)) // about one in each group
	for len(times) > 0 && ctx.Err() == nil {
		_, end, _ := c.epochs(times[0].From, 0, 0)
		end = max(end, times[0].From+c.recorderPage(v)/2) // no sliver is worth a run-up
		page := times.Within(times[0].From, end)
		times = times.Without(page)
		asking.Go(func() error {
			return c.askJudge(ctx, v, page[0].From, func(ctx context.Context, r *client.Recorder) error {
				_, err := r.Seal(ctx, &api.SealRequest{From: page[0].From, To: page[len(page)-1].To})
				return err
			})
		})
	}
	_ = asking.Wait() // only what is then found stored counts
}

// unstored returns the part of some time whose seal is not in every cluster that could be read, and one such cluster.
func (c *Catalog) unstored(ctx context.Context, v *view, times seal.Stretches) (rest seal.Stretches, lagging string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reachTimeout)
	defer cancel()
	lacking := make([]seal.Stretches, len(c.fleet.Clusters))
	c.eachCluster(func(i int, cluster *client.Cluster) {
		if v.failures[i] == nil {
			stored, _ := storedSeals(ctx, cluster) // what cannot be read is not known to be stored
			lacking[i] = times.Without(stored)
		}
	})
	for i, cluster := range c.fleet.Clusters {
		if len(lacking[i]) > 0 {
			rest, lagging = rest.With(lacking[i]...), cluster.Name
		}
	}
	return rest, lagging
}
