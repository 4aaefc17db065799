package catalog

import (
	"context"
	"slices"
	"time"

	"reprise.dev/reprise/internal/seal"
)

// `status` and `windows` are most needed when the recorders are behind, and must then neither wait for them nor add to their work.
// So time that would be slow to judge is shown as open, with what the manifests say that it lacks.

// judgingTimeout is how long those commands judge a small fleet before they do so.
const judgingTimeout = 30 * time.Second

// awaitedVerdict is the Wait.For of such time.
const awaitedVerdict = "a recorder to judge this time; `reprise windows --judge` does not wait for that"

// PromptSpans is Spans, but does not judge for long. In a large fleet it leaves the last few epochs to the recorders.
func (c *Catalog) PromptSpans(ctx context.Context, last time.Duration) ([]seal.Span, error) {
	v, err := c.lookFor(ctx, theLast(last))
	if err != nil {
		return nil, err
	}
	defer c.warnOfUnread(v)
	hasTried := !v.isLarge() || !c.storesPlans()
	if hasTried {
		judging, cancel := context.WithTimeout(ctx, judgingTimeout)
		defer cancel()
		spans, err := c.spans(judging, v, v.now-last.Microseconds(), v.now)
		if err == nil || judging.Err() == nil || ctx.Err() != nil {
			return spans, err
		}
		if v, err = c.lookFor(ctx, theLast(last)); err != nil { // the first has struck out the clusters that it gave up on
			return nil, err
		}
	}
	from := max(v.began, v.now-last.Microseconds())
	if err := c.recallHosts(ctx, v, from); err != nil {
		return nil, err
	}
	spans, rest := c.storedSpans(ctx, v, from, v.now)
	if !hasTried {
		var judged []seal.Span
		judged, rest = c.judgePassedOver(ctx, *v, rest)
		spans = append(spans, judged...)
	}
	for _, s := range rest {
		spans = append(spans, v.unjudged(s.From, s.To))
	}
	return seal.Join(spans), ctx.Err()
}

// storedSpans divides some time by the stored seals and plans, and returns what is left.
func (c *Catalog) storedSpans(ctx context.Context, v *view, from, to int64) ([]seal.Span, seal.Stretches) {
	spans, known := v.hiddenSpans(from, to), v.sealed.Without(v.allDoubted())
	for _, s := range known.Within(from, to).Without(v.expired) {
		spans = append(spans, seal.Span{From: s.From, To: s.To})
	}
	rest := known.With(v.expired...).Around(from, to)
	if len(rest) > 0 {
		reach, cancel := context.WithTimeout(ctx, 2*reachTimeout)
		defer cancel()
		heads, _ := c.standingHeads(reach, v, seal.Stretch{From: rest[0].From, To: rest[len(rest)-1].To}) // without them, more is open; what they call sealed has a stored seal
		for _, h := range heads {
			for _, s := range rest.Within(h.From, h.To) {
				for _, judged := range h.Blocks.Spans(s.From, s.To) {
					spans, rest = append(spans, judged), rest.Without(seal.Stretches{{From: judged.From, To: judged.To}})
				}
			}
		}
	}
	return spans, rest
}

// judgePassedOver divides as much as it can in judgingTimeout of the time that the recorders have had long enough to judge, latest first.
// They store no plan of an epoch that may yet change, nor of one that is very old. Time with a seal that is in doubt does not wait for them.
func (c *Catalog) judgePassedOver(ctx context.Context, v view, times seal.Stretches) (spans []seal.Span, rest seal.Stretches) {
	settled := v.now
	for i, m := range v.manifests {
		if v.failures[i] == nil {
			settled = min(settled, m.Settled())
		}
	}
	v.manifests, v.failures = slices.Clone(v.manifests), slices.Clone(v.failures) // a listing that runs out of time strikes them out
	ctx, cancel := context.WithTimeout(ctx, judgingTimeout)
	defer cancel()
	recent := seal.Stretches{{From: settled - (judgesPerEpoch+1)*c.settings.CheckpointEvery.Microseconds() + 1, To: v.now}}
	for _, s := range slices.Backward(times.Without(recent.Without(v.sealed))) {
		judged, err := c.spans(ctx, &v, s.From, s.To)
		if err != nil {
			break
		}
		spans, times = append(spans, judged...), times.Without(seal.Stretches{s})
	}
	return spans, times
}

// unjudged returns some time as open.
func (v *view) unjudged(from, to int64) seal.Span {
	s := seal.Span{From: from, To: to, State: seal.Open}
	due := min(to, v.now-usualLag.Microseconds())
	for _, m := range v.manifests {
		if m.Roster.Through < due {
			s.Waits = append(s.Waits, seal.Wait{Cluster: m.Cluster, For: seal.AwaitedManifest})
			continue
		}
		for _, member := range m.Roster.Members {
			switch latest, _ := m.Roster.Latest(member.Host); {
			case latest != member, m.Heard(member) >= due:
			case member.Until == 0 && len(m.Roster.RemovalsOf(member)) == 0:
				s.Waits = append(s.Waits, seal.Wait{Cluster: m.Cluster, Host: member.Host, For: seal.AwaitedLog})
			case m.Removal(member).After == 0:
				s.Absent = append(s.Absent, member.Host)
			}
		}
	}
	s.Waits = append(s.Waits, seal.Wait{Cluster: v.manifests[0].Cluster, For: awaitedVerdict})
	return s
}
