package catalog

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// An epoch of a large fleet takes some seconds of several cores to plan, and the removal of a host can outdate many at once. So all
// judges share that work, an epoch each in turn. Two others stand by for each epoch, and step in if its plan does not come.
// Nothing is agreed between them: two that plan one epoch only repeat each other's work.

const (
	// plannedEpochs is how far back a Planner fills in plans that are missing or out of date, beyond the longest that an epoch may change.
	plannedEpochs = 60
	// looksPerEpoch is how often a recorder looks, while its own epoch waits for some host's summaries.
	looksPerEpoch = 12
	// idleLooksPerEpoch is how often it looks otherwise. A host's removal or return outdates plans at any time.
	idleLooksPerEpoch = 4
	// plannersPatience is how long each call of a judgement waits for a link that is cut.
	plannersPatience = 90 * time.Second
)

// A Planner is one recorder's part in storing each epoch's plan.
type Planner struct {
	Fleet    *client.Fleet
	Settings config.Recording
	Name     string // the recorder's
	Budget   *Budget
	Log      *slog.Logger

	place, recorders int           // its own, among so many that plan
	took             time.Duration // by its last judgement; the others' take about as long
	tries            map[int64]try // by the last instant of an epoch that has no plan
}

// A try is the next attempt to plan an epoch. Each waits twice as long as the one before, since time that is not
// sealed may go on changing for minutes.
type try struct {
	next int64 // the fleet's time before which there is none
	wait int64
}

// after returns the try that follows t, which is made now. The tries begin anew after each of some limits, in order, at which
// running hosts cease to be awaited. The first has its next counted from then.
func (t try) after(now int64, first try, limits ...int64) try {
	for _, limit := range limits {
		if again := limit + 2*slack.Microseconds() + first.next; now < again && again < now+t.wait {
			return try{again, first.wait}
		}
	}
	return try{now + t.wait, 2 * t.wait}
}

// Run plans until ctx ends.
func (p *Planner) Run(ctx context.Context) {
	settings, planners := p.Settings, judgesOf(p.Fleet).ofThePast()
	if p.place, p.recorders = planners.place(p.Name), len(planners); p.place < 0 || settings.CheckpointEvery < threshold.Of.ShortestPlanned {
		return
	}
	c, stop, err := openForGood(ctx, p.Fleet, settings)
	if err != nil {
		return
	}
	defer stop()
	c.frugal, c.budget = true, p.Budget
	own := planners[p.place].group
	for rest, failing := settings.CheckpointEvery/looksPerEpoch, false; client.Sleep(ctx, rest); {
		began := time.Now()
		rest, err = p.turn(client.WithPatience(ctx, plannersPatience), c, own)
		c.parsed, c.elsewhere, c.listed = nil, nil, seal.Stretch{} // the next turn would use little of it
		if err != nil && !failing && ctx.Err() == nil {
			p.Log.Warn("cannot store an epoch's plan, so opening that time will be slower; still trying", "error", err)
		}
		failing, rest = err != nil, max(rest, min(time.Since(began), settings.CheckpointEvery/2))
	}
}

// rank returns 0 if an epoch is this recorder's own, and otherwise how many come before it. It returns false if the epoch is none of its concern.
func (p *Planner) rank(epoch int64) (int64, bool) {
	rank := slices.Index(placesFor(epoch, max(p.recorders, 1)), p.place)
	return int64(rank), rank >= 0
}

// turn plans one epoch that is settled, has no plan that stands, and is due, if there is one. It returns how long to rest.
func (p *Planner) turn(ctx context.Context, c *Catalog, own *client.Cluster) (rest time.Duration, _ error) {
	epoch := c.settings.CheckpointEvery
	v, err := c.look(ctx)
	if err != nil || !v.isPlain(seal.Stretch{From: v.now, To: v.now}) {
		return epoch / 3, err
	}
	settled, length := v.now, epoch.Microseconds()
	for _, m := range v.manifests {
		settled = min(settled, m.Settled())
	}
	recent := seal.Stretch{From: max(v.began, v.now-plannedEpochs*length-c.settings.RunUp().Microseconds()), To: v.now}
	heads, err := c.standingHeads(ctx, v, recent)
	if err != nil {
		return epoch / 3, err
	}
	planned := map[int64]bool{}
	for _, h := range heads {
		// Once no upload can come, a head that awaits some is replaced, or else any later one would outdate it for good.
		planned[h.To] = len(h.Uploaders) == 0 || settled <= h.To+format.UploadWithin+slack.Microseconds()
	}
	if p.tries == nil {
		p.tries = map[int64]try{}
	}
	maps.DeleteFunc(p.tries, func(to int64, _ try) bool { return to < recent.From || planned[to] })

	wake := v.now + length/idleLooksPerEpoch
	var due seal.Stretch // its own come first, and then the latest
	dueRank := int64(judgesPerEpoch)
	firstTry := func(rank int64) try {
		return try{next: rank * max(length, 2*p.took.Microseconds()), wait: (1 + 2*rank) * length / 2}
	}
	for _, span := range slices.Backward(c.Epochs(recent.From, recent.To)) {
		rank, concerns := p.rank(span.To / length)
		span.From = v.start(span.From, span.To)
		if !concerns || planned[span.To] || !v.isPlain(span) {
			continue
		}
		if ripe := span.To + slack.Microseconds(); ripe > settled {
			if rank == 0 {
				wake = min(wake, max(ripe+(2*c.settings.CutEvery).Microseconds(), v.now+length/looksPerEpoch))
			}
			continue
		}
		next, known := p.tries[span.To]
		if first := firstTry(rank); !known {
			next = try{v.now + first.next, first.wait}
		}
		if next.next <= v.now && rank < dueRank {
			due, dueRank = span, rank
		}
		p.tries[span.To], wake = next, min(wake, next.next)
	}
	if dueRank == judgesPerEpoch {
		return max(time.Duration(wake-v.now)*time.Microsecond, c.settings.CutEvery), nil
	}
	began := time.Now()
	err = c.budget.spend(ctx, v, func(ctx context.Context) error { return p.plan(ctx, c, v, own, due) })
	if p.took = time.Since(began); !v.hasFailure() { // a cut link says nothing of the epoch, and no try is made while it lasts
		p.tries[due.To] = p.tries[due.To].after(v.now, firstTry(dueRank), due.To+c.runUp(v, due.From))
	}
	return 0, err // there may be more to fill in
}

// plan stores the seals of an epoch, and its plan unless a host that is running may yet change that by more than an upload.
func (p *Planner) plan(ctx context.Context, c *Catalog, v *view, own *client.Cluster, span seal.Stretch) error {
	v.thorough, v.followsCheckpoints = true, true
	s, err := c.survey(ctx, v, Request{Partial: true, outOfTime: true}, span.From, span.To)
	if err != nil {
		return err
	}
	h := &head{Stretch: span, Blocks: s.blocks, Reach: span.To + slack.Microseconds(), RunUp: c.runUp(v, span.From)}
	// A group that was away when a seal was stored is doubted until it is given that seal as one that rests on its disks.
	if found := h.Blocks.Sealed(h.From, h.To).Without(v.sealed.Without(v.allDoubted())); len(found) > 0 {
		v.addSeals(found)
		if err := c.putSeals(ctx, v); err != nil {
			return err
		}
	}
	if v.lack.anyone {
		h.Reach = h.To + h.RunUp
	}
	h.Peers = enclosing(slices.Collect(maps.Keys(s.talked)))
	h.Silent = slices.Concat(slices.Collect(maps.Keys(v.lack.summaries)), s.unclosed, s.unstated, s.end.Awaited)
	for _, host := range slices.SortedFunc(maps.Keys(v.lack.uploads), hostid.Compare) {
		if v.isRunning(host) {
			h.Uploaders = append(h.Uploaders, host)
		} else {
			h.Silent = append(h.Silent, host)
		}
	}
	slices.SortFunc(h.Silent, hostid.Compare)
	h.Silent = slices.Compact(h.Silent)
	c.noteBacklogs(ctx, v, span)
	h.Premises = v.premises(h)
	if why := v.mayChange(h, s); why != "" {
		p.Log.Info("an epoch has no plan yet, so opening it is slower", "until", window.Time(h.To), "state", s.State, "why", why)
		return nil
	}
	if s.onlyOverview {
		return c.storePlan(ctx, own, h, s.overview(), new(window.Manifest))
	}
	return c.storePlan(ctx, own, h, s.overview(), s.planned)
}

// mayChange says why a head must not be stored yet, or returns "".
func (v *view) mayChange(h *head, s *survey) string {
	running := slices.DeleteFunc(slices.Clone(h.Silent), func(host hostid.ID) bool { return !v.isRunning(host) })
	switch err := cmp.Or(s.planned.Whole(), s.planned.Ended()); {
	case err != nil:
		return err.Error()
	// Under load, some listing of the hundreds is usually answered by too few recorders. That matters only if it may show.
	case len(v.skipped) > 0 || slices.Contains(v.unsure, true) && (s.State > seal.Partial || !s.unbroken):
		return "some summaries may not have been listed"
	case s.endOpen && len(s.Absent) == 0:
		return "its cut is not closed"
	case slices.ContainsFunc(s.Waits, func(w seal.Wait) bool { return w.For == seal.AwaitedManifest }):
		return "it awaits a cluster's manifest"
	case len(running) > 0:
		return fmt.Sprintf("%d hosts such as %s may yet add to it", len(running), running[0].Name)
	case !v.stands(h):
		return "a stored seal says more than the summaries do now"
	}
	return ""
}

// isRunning reports whether a host is neither fenced nor removed.
func (v *view) isRunning(host hostid.ID) bool {
	member, known := seal.Sight(v.manifests, host.Cluster).Latest(host.Name)
	return known && member.Until == 0
}
