package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/threshold"
)

const (
	// slack is read beyond what a span must need, since a host's promises come seconds apart.
	slack = 10 * time.Second
	// nearAhead is how far beyond a span every host's summaries are kept. After that, only those of the
	// hosts that the span lacks are.
	nearAhead = 3 * slack
)

var errTooFarBack = errors.New("that time has too long a run-up to be judged on a recorder")

// evaluate returns a verdict on the time from through to, by which a window can be planned. It reads the summaries of that time and
// of the usual run-up, and looks further only while that could change the answer.
func (c *Catalog) evaluate(ctx context.Context, v *view, from, to int64) (*seal.Verdict, error) {
	return c.evaluateBack(ctx, v, from, to, c.usualRunUp(v)+slack.Microseconds(), true)
}

// usualRunUp is how long before the judged time a segment begins, if it needs the epoch before that time's own.
func (c *Catalog) usualRunUp(v *view) int64 {
	if v.followsCheckpoints {
		return c.settings.CheckpointEvery.Microseconds() + c.checkpointRound()
	}
	return 2 * c.settings.CheckpointEvery.Microseconds()
}

// evaluateStates is evaluate for callers that need only states. It reads back no further than the checkpoints that
// are usually the latest, which is a third as much. Do not use it to plan a pull.
func (c *Catalog) evaluateStates(ctx context.Context, v *view, from, to int64) (*seal.Verdict, error) {
	epoch, margin := c.settings.CheckpointEvery.Microseconds(), (3 * c.settings.CutEvery).Microseconds()
	settled := from - c.settings.Stagger().Microseconds() - margin
	return c.evaluateBack(ctx, v, from, to, max(from-settled/epoch*epoch+margin, seal.Margin), len(v.only) > 0)
}

// evaluateBack begins with the summaries from some µs before the judged time. WithExcused also reads what bears only on
// processes that keep no time from being sealed.
func (c *Catalog) evaluateBack(ctx context.Context, v *view, from, to, back int64, withExcused bool) (_ *seal.Verdict, err error) {
	var backlogs []*backlog
	if withExcused {
		if backlogs, err = c.backlogsOf(ctx, v, from, to); err != nil {
			return nil, err
		}
	}
	defer func() { c.lookAhead = nil }()
	c.lookAhead = &lookAhead{near: to + nearAhead.Microseconds(), hosts: map[hostid.ID]int64{}, few: max(threshold.Of.FewHosts, v.hostCount()/fewOfAll)}
	var lasts []*format.Summary
	for ahead, furthest := slack.Microseconds(), 3*(c.usualRunUp(v)+slack.Microseconds()); ; {
		if c.frugal && back > furthest && c.summariesIn(v, min(back, from-v.began)) > threshold.Of.MostOnRecorder {
			return nil, errTooFarBack
		}
		evidence, err := c.evidence(ctx, v, from, to, from-back, to+ahead)
		if err != nil {
			return nil, err
		}
		evidence.Lasts = lasts
		c.addBacklogs(&evidence, backlogs)
		verdict, err := c.evaluateWithOrigins(ctx, v, evidence, seal.Stretch{From: from, To: to}, to+ahead)
		if err != nil {
			return nil, err
		}
		if lasts == nil && evidence.Horizon > v.began && verdict.WantsSenders(from, to) {
			if lasts = c.lastSummaries(ctx, v, v.silentBefore(evidence.Horizon, evidence.RunUp)); lasts != nil {
				continue
			}
		}
		v.blockUnknown(verdict)
		if v.thorough {
			for _, last := range c.lastSummaries(ctx, v, verdict.Unnamed(from, to)) { // without it, the verdict allows for any process there
				verdict.Name(last)
			}
			verdict = verdict.Only(v.only, v.selected.Matches...)
		}
		if err := c.closeCuts(ctx, v, verdict, from, to); err != nil {
			return nil, err
		}
		if verdict.Span(from, to).State != seal.Sealed && v.fillGaps(verdict, evidence.Horizon, to) {
			continue
		}
		span, excusesEarlier := verdict.Span(from, to), withExcused && back < evidence.RunUp && verdict.ExcusesEarlier(from, to)
		if waits := verdict.ExcusedWaits(from, to); withExcused && len(waits) > 0 {
			span.State, span.Waits = max(span.State, seal.Open), append(span.Waits, waits...)
		}
		earlier := evidence.Horizon > v.began && (v.wantedHorizon != 0 || verdict.WantsEarlier(from, to) || excusesEarlier)
		lack := v.lackOf(verdict, span, evidence.RunUp, to+ahead)
		later := c.lookAhead.extend(lack, to+ahead, to+3*ahead)
		if !earlier && !later || v.unreachable() && !v.thorough {
			v.lack = lack
			if len(v.only) > 0 {
				v.selected.note(verdict.Selected(), verdict.LacksNames() && span.State != seal.Sealed)
			}
			v.skipped = v.skipped.With(timesOf(v.lostSkips(verdict))...)
			return verdict, nil
		}
		if earlier {
			back = v.furtherBack(evidence, from, back)
		}
		if later {
			ahead *= 3
		}
	}
}

// furtherBack returns how long before an instant to read next, once some evidence began too late. A host that fell behind
// dates its backlog by its last promise, so reading back to that is usually enough.
func (v *view) furtherBack(e seal.Evidence, from, back int64) int64 {
	oldest := e.Horizon
	for _, s := range e.Summaries {
		oldest = min(oldest, s.Since)
	}
	if v.wantedHorizon != 0 {
		return from - min(v.wantedHorizon, oldest-slack.Microseconds())
	}
	if oldest < e.Horizon-slack.Microseconds() {
		return min(3*back, from-oldest+slack.Microseconds())
	}
	return 3 * back
}

// evidence reads the summaries from a horizon through an end, for a verdict on the time from through to.
func (c *Catalog) evidence(ctx context.Context, v *view, from, to, horizon, end int64) (e seal.Evidence, err error) {
	e.Horizon, e.RunUp, e.Sealed = horizon, c.runUp(v, from), v.sealed
	read, err := c.summaries(ctx, v, horizon, end)
	for _, s := range read {
		if c.lookAhead.isWhole(s) {
			e.Summaries = append(e.Summaries, s)
		} else {
			e.LateUploads = append(e.LateUploads, s)
		}
	}
	e.Manifests, e.Unread = slices.Concat(v.manifests, v.unlistedManifests(from, to)), c.unreadGroups(v)
	return e, err
}

// runUp returns the bound on the run-up of the time from an instant on. The config may have changed since.
func (c *Catalog) runUp(v *view, from int64) int64 {
	longest := c.settings.RunUp().Microseconds()
	for _, m := range v.manifests {
		longest = max(longest, m.LongestRunUp(from))
	}
	return longest
}

// evaluateWithOrigins is seal.Judge. If the evidence has the usual run-up of some time, and lacks the checkpoints of
// some processes, it adds their origins. End is that of the evidence.
func (c *Catalog) evaluateWithOrigins(ctx context.Context, v *view, e seal.Evidence, judged seal.Stretch, end int64) (*seal.Verdict, error) {
	verdict := seal.Judge(e)
	if v.wantedHorizon = 0; judged.From-e.Horizon < c.usualRunUp(v) || e.Horizon <= v.began {
		return verdict, nil
	}
	found, err := c.findOrigins(ctx, v, &e, verdict.Only(v.only).Overdue(judged.From, judged.To), judged.To, end)
	if found {
		verdict = seal.Judge(e)
	}
	return verdict, err
}

// silentBefore returns the last of each host whose summaries end before a horizon, though its services may still have been running then.
func (v *view) silentBefore(horizon, runUp int64) (hosts []seal.Last) {
	for _, m := range v.manifests {
		for name, stored := range m.Stored {
			member, _ := m.Roster.Latest(name)
			if removal := m.Removal(member); stored < horizon && !removal.Left && cmp.Or(removal.After, horizon) >= horizon-2*runUp {
				hosts = append(hosts, seal.Last{Host: hostid.ID{Cluster: m.Cluster, Name: name}, Time: stored})
			}
		}
	}
	return hosts
}

// lastSummaries returns those of some dates, as far as they can be read.
func (c *Catalog) lastSummaries(ctx context.Context, v *view, dates []seal.Last) []*format.Summary {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout+client.Patience(ctx))
	defer cancel()
	last := make([][]*format.Summary, len(c.groups))
	c.eachGroup(func(i int, cluster *client.Cluster) {
		seen := map[format.Hash]bool{}
		for _, date := range dates {
			host, stored := date.Host, date.Time
			if host.Cluster != cluster.Main().Name || stored == 0 {
				continue
			}
			var entries []client.Entry
			if v.failures[i] == nil {
				entries, _, _ = cluster.Skim(ctx, client.TopicSummaries, stored, stored, 0, func(client.ID) bool { return false })
			}
			if copied := &v.copies[i]; copied.Turn > 0 && (copied.isRead() || stored < copied.horizon) {
				items, _ := c.copiedSummaries(ctx, v, i, stored, stored) // one that fails has none
				for _, it := range items {
					entries = append(entries, client.Entry{Summary: it.Summary})
				}
			}
			for _, e := range entries {
				if s, err := format.ParseSummary(e.Summary); err == nil && s.HostID() == host && !seen[format.Sum(e.Summary)] {
					last[i], seen[format.Sum(e.Summary)] = append(last[i], s), true
				}
			}
		}
	})
	return slices.Concat(last...)
}

// unreachable reports whether some cluster cannot be read, and is still waited for.
func (v *view) unreachable() bool {
	return slices.ContainsFunc(v.manifests, func(m seal.Manifest) bool {
		return v.cannotRead(m.Cluster) && !seal.Sight(v.manifests, m.Cluster).IsFenced()
	})
}

// cannotRead reports whether neither a cluster's recorders nor its archive answer.
func (v *view) cannotRead(cluster string) bool {
	i := slices.IndexFunc(v.manifests, func(m seal.Manifest) bool { return m.Cluster == cluster })
	return i >= 0 && v.failures[i] != nil && !v.copies[i].Needed
}
