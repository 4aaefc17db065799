package catalog

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
)

const (
	// shortestPlanned is the shortest epoch whose plans are stored. With a shorter one, planning all the time would cost the
	// recorders more than it saves.
	shortestPlanned = 10 * time.Second
	// plannedEpochs is how far back a Planner fills in plans that are missing or out of date.
	plannedEpochs = 30
	// turnsPerEpoch is how often it looks for one.
	turnsPerEpoch = 6
)

// A Planner is one recorder's part in storing each epoch's plan. One recorder of the fleet does it. Another takes over
// when no plan has come for a while, and two at once only repeat each other's work.
type Planner struct {
	Fleet    *client.Fleet
	Settings config.Recording
	Name     string // the recorder's
	Log      *slog.Logger

	tries map[int64]try // by the last instant of an epoch
}

// A try is the latest attempt to plan an epoch. Each waits twice as long as the one before, since time that is not
// sealed may go on changing for minutes.
type try struct {
	next int64 // the fleet's time before which there is no other
	wait int64
}

// Run plans until ctx ends.
func (p *Planner) Run(ctx context.Context) {
	var names []string
	for _, cluster := range p.Fleet.Clusters {
		names = append(names, cluster.Names()...)
	}
	place, settings, epoch := slices.Index(names, p.Name), p.Settings, p.Settings.CheckpointEvery
	settings.Archive = "" // the recent past is not only there
	c, err := open(p.Fleet, settings)
	if place < 0 || err != nil || !c.storesPlans() {
		return
	}
	own := p.Fleet.Clusters[slices.IndexFunc(p.Fleet.Clusters, func(c *client.Cluster) bool { return slices.Contains(c.Names(), p.Name) })]
	var latest client.ID
	quiet, failing := time.Now(), false
	for rest := epoch / turnsPerEpoch; client.Sleep(ctx, rest); {
		rest = epoch / turnsPerEpoch
		id, by := latestHead(ctx, own)
		if id != latest {
			latest, quiet = id, time.Now()
		}
		if by != p.Name && time.Since(quiet) < time.Duration(2*place)*epoch {
			rest = epoch
			continue
		}
		began := time.Now()
		tried, err := p.turn(ctx, c, own)
		if tried { // there may be more to fill in
			rest = p.Settings.CutEvery
		}
		c.parsed, c.elsewhere, c.listed = nil, nil, seal.Stretch{} // the next turn would use little of it
		if err != nil && !failing && ctx.Err() == nil {
			p.Log.Warn("cannot store an epoch's plan, so opening that time will be slower; still trying", "error", err)
		}
		failing, quiet, rest = err != nil, time.Now(), max(rest, time.Since(began))
	}
}

// latestHead returns the id of a cluster's latest head, and its author; or zero values.
func latestHead(ctx context.Context, cluster *client.Cluster) (_ client.ID, by string) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	listing, _ := cluster.Last(ctx, client.TopicPlans, math.MaxInt64, 1) // one that fails has no entries
	for _, e := range listing.Entries {
		if h := parseHead(e); h != nil {
			return e.ID, h.By
		}
	}
	return client.ID{}, ""
}

// turn plans the latest epoch that is settled, has no plan that stands, and has not been tried lately, if there is one.
func (p *Planner) turn(ctx context.Context, c *Catalog, own *client.Cluster) (tried bool, _ error) {
	v, err := c.look(ctx)
	if err != nil {
		return false, err
	}
	settled := v.now
	for _, m := range v.manifests {
		settled = min(settled, m.Settled())
	}
	length := c.settings.CheckpointEvery.Microseconds()
	recent := seal.Stretch{From: max(v.began, v.now-plannedEpochs*length), To: settled - slack.Microseconds()}
	if recent.From > recent.To {
		return false, nil
	}
	planned := map[int64]bool{}
	for _, h := range c.standingHeads(ctx, v, recent) {
		planned[h.To] = true
	}
	if p.tries == nil {
		p.tries = map[int64]try{}
	}
	maps.DeleteFunc(p.tries, func(to int64, _ try) bool { return to < recent.From })
	from, to, _ := c.epochs(recent.To-length, 0, 0)
	for ; to >= recent.From; from, to = from-length, to-length {
		span := seal.Stretch{From: v.start(from, to), To: to}
		if planned[to] || p.tries[to].next > v.now || !v.isPlain(span) {
			continue
		}
		wait := max(2*p.tries[to].wait, length/2)
		p.tries[to] = try{v.now + wait, wait}
		return true, p.plan(ctx, c, v, own, span)
	}
	return false, nil
}

// plan stores the plan of an epoch and its seal, unless something of that time is awaited.
func (p *Planner) plan(ctx context.Context, c *Catalog, v *view, own *client.Cluster, span seal.Stretch) error {
	v.thorough, v.followsCheckpoints = true, true
	s, err := c.survey(ctx, v, Request{Partial: true}, span.From, span.To)
	if err != nil || s.wanting != nil || !v.isPlain(span) || len(v.skipped) > 0 || slices.Contains(v.unsure, true) {
		return err
	}
	if s.State == seal.Open || len(s.Waits) > 0 || s.endOpen && len(s.Absent) == 0 || s.planned.Whole() != nil || s.planned.Ended() != nil {
		return nil
	}
	h := &head{By: p.Name, overview: s.overview(), Silent: slices.SortedFunc(maps.Keys(v.lack.summaries), hostid.Compare)}
	h.Premises = v.premises(h)
	if found := h.sealed().Without(v.sealed); len(found) > 0 {
		v.addSeals(found)
		if err := c.putSeals(ctx, v); err != nil {
			return err
		}
	}
	if !v.stands(h) { // a stored seal says more than the summaries do now
		return nil
	}
	return c.storePlan(ctx, own, h, s.planned)
}
