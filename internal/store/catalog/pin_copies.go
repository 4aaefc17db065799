package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster"
)

// With no archive, another cluster holds a copy of each group's pinned time (see retention.CopyMark). A view reads it as it would
// an archive. But its manifest vouches for far more than is copied.
//
// Invariant: the copy takes the place of recorders that do not answer only for time that its mark's pins cover. Any other time
// would seem to have lost its summaries, when it merely waits for them.

// pinCopies has, by the name of its group, each copy that a look is to read.
type pinCopies map[string]Copied

// beside returns what a group's archive holds, which may be nothing, with the copy of its pins. A copy may be older than the archive.
func (p pinCopies) beside(archived Copied, group *client.Cluster, live seal.Manifest, failure error) Copied {
	copied, found := p[group.Name]
	if !found || failure != nil && !copied.Needed {
		return archived
	}
	archived.of, archived.Failure = copied.of, cmp.Or(archived.Failure, copied.Failure)
	if copied.Turn > 0 {
		archived.Turn, archived.Manifest = max(archived.Turn, 1), copied.Manifest.Merge(archived.Manifest)
		archived.holders, archived.pinned = copied.holders, copied.pinned
		archived.Needed = archived.Needed || copied.Needed && (failure != nil || group.IsMain() && live.Roster.Through == 0)
	}
	return archived
}

func pinnedIn(kept []retention.Kept) (pinned seal.Stretches) {
	for _, k := range kept {
		for _, p := range k.Pins {
			if p.State != retention.Removed {
				pinned = append(pinned, seal.Stretch{From: p.From, To: p.To})
			}
		}
	}
	return pinned.With()
}

// withPinCopies returns a view in which to judge the time from through to. That is v, unless some group may lack a pinned part of it.
func (c *Catalog) withPinCopies(ctx context.Context, v *view, from, to int64) (*view, error) {
	margin := c.settings.PinMargin().Microseconds() // which is copied too
	pinned := v.pinned.Within(from-margin, min(to, math.MaxInt64-margin)+margin)
	if len(c.fleet.Clusters) == 1 || len(pinned) == 0 { // a copy that was made under an earlier config still counts
		return v, nil
	}
	found := make([]Copied, len(c.groups))
	c.eachListedGroup(func(i int, _ *client.Cluster) {
		if c.mayLack(v, i, max(from, pinned[0].From-margin)) {
			found[i] = c.findPinCopy(ctx, v, i, seal.Stretch{From: from, To: to})
		}
	})
	c.pinCopies = pinCopies{}
	defer func() { c.pinCopies = nil }()
	for i, copied := range found {
		if copied.Needed || v.failures[i] == nil && (copied.Turn > 0 || copied.Failure != nil) {
			c.pinCopies[c.groups[i].Name] = copied
		}
	}
	if len(c.pinCopies) == 0 {
		return v, nil
	}
	return c.look(ctx)
}

// mayLack reports whether a group does not answer, or may have been rebuilt or restored since an instant.
func (c *Catalog) mayLack(v *view, group int, first int64) bool {
	cluster := v.clusterOf[group]
	restored := slices.ContainsFunc(v.manifests[cluster].Leaps, func(s seal.Stretch) bool { return s.To >= first })
	return v.failures[group] != nil || v.failures[cluster] != nil || v.founded[cluster] > first || restored ||
		len(v.doubted[cluster].Within(first, v.now)) > 0 || !c.groups[group].IsMain() && len(v.held[group].Within(first, first)) == 0
}

// findPinCopy asks every other cluster, since the holder changes with the config. The result is Needed if it covers a span.
func (c *Catalog) findPinCopy(ctx context.Context, v *view, group int, span seal.Stretch) Copied {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	marks, failures := make([]retention.CopyMark, len(c.groups)), slices.Clone(v.failures)
	c.eachListedGroup(func(i int, other *client.Cluster) {
		if v.clusterOf[i] != v.clusterOf[group] && failures[i] == nil {
			marks[i], _, failures[i] = retention.ReadCopyMark(ctx, other, c.groups[group].Name)
		}
	})
	copied := Copied{of: c.groups[group].Title()}
	for i, mark := range marks {
		if mark.Time != 0 {
			copied.Turn, copied.holders, copied.pinned = 1, append(copied.holders, i), copied.pinned.With(mark.Pinned()...)
			copied.Manifest = mark.Manifest.Merge(copied.Manifest)
		}
	}
	copied.Needed = copied.Turn > 0 && len(copied.pinned.Around(span.From, span.To)) == 0
	holder := slices.Index(c.groups, retention.Holder(c.fleet, c.groups[group]))
	if c.CopiesPins() && failures[holder] != nil && copied.Turn == 0 && len(v.doubted[v.clusterOf[group]].Within(span.From, span.To)) > 0 {
		copied.Failure = fmt.Errorf("%s has the copy of its pinned time: %w", c.groups[holder].Title(), failures[holder])
	}
	return copied
}

// copiedSummaries returns a group's summaries from one time through another, from its archive and its holders. Some may come twice.
func (c *Catalog) copiedSummaries(ctx context.Context, v *view, group int, from, to int64) (items []client.Item, failures error) {
	if c.archives != nil {
		items, failures = c.archives[group].Summaries(ctx, from, to)
	}
	for _, holder := range v.copies[group].holders {
		// A call has a time limit, and pinned time is only here and there.
		for last := to; last >= from && failures == nil; {
			before, err := c.groups[holder].Last(ctx, client.TopicCopies, last, 1)
			if failures = err; len(before.Entries) == 0 || before.Entries[0].Time < from {
				break
			}
			last = before.Entries[0].Time
			first := max(from, last-(2*cutsPerSlice*c.settings.CutEvery).Microseconds())
			var entries []client.Entry
			entries, _, failures = c.groups[holder].Skim(ctx, client.TopicCopies, first, last, 0, func(client.ID) bool { return false })
			for _, e := range entries {
				if s, err := format.ParseSummary(e.Summary); err != nil || s.Cluster == c.groups[group].Main().Name {
					items = append(items, client.Item{ID: e.ID, Topic: client.TopicSummaries, Time: e.Time, Summary: e.Summary})
				}
			}
			last = first - 1
		}
	}
	return items, failures
}

// A spareSource is a holder that is asked though nothing shows that it has a chunk. Its failure keeps no chunk from being called lost.
type spareSource struct{ *client.Cluster }

func (s spareSource) Get(ctx context.Context, id client.ID) ([]byte, error) {
	chunk, err := s.Cluster.Get(ctx, id)
	if err != nil {
		return nil, fmt.Errorf("%s gave no copy of it: %w", s.Title(), client.ErrAbsent)
	}
	return chunk, nil
}

func (c *Catalog) holdersOf(v *view, group int) (holders []source) {
	for _, holder := range v.copies[group].holders {
		holders = append(holders, c.groups[holder])
	}
	return holders
}

// sourcesWithHolders is sources for a group that has no archive.
func (c *Catalog) sourcesWithHolders(v *view, group int) []source {
	recorders, copied, holders := c.groups[group], v.copies[group], c.holdersOf(v, group)
	switch {
	case copied.Needed || len(copied.alone) > 0 && len(holders) > 0:
		return append(holders, recorders)
	case len(holders) == 0 && len(c.fleet.Clusters) > 1:
		return []source{recorders, spareSource{retention.Holder(c.fleet, recorders)}}
	}
	return append([]source{recorders}, holders...)
}

// holdersMarks returns, by group, the latest mark on its holder, as far as those can be read.
func (c *Catalog) holdersMarks(ctx context.Context, v *view) []retention.CopyMark {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	marks := make([]retention.CopyMark, len(c.groups))
	c.eachListedGroup(func(i int, group *client.Cluster) {
		if holder := retention.Holder(c.fleet, group); c.CopiesPins() && v.failures[slices.Index(c.groups, holder)] == nil {
			marks[i], _, _ = retention.ReadCopyMark(ctx, holder, group.Name) // with an error, nothing is shown to be copied
		}
	})
	return marks
}

// copiedGroups names the groups whose holders have all that a view shows of a window, and of the seconds that close it.
func (c *Catalog) copiedGroups(v *view, marks []retention.CopyMark, from, to int64) []string {
	groups, through := []string{}, to+slack.Microseconds()
	for i, mark := range marks {
		copied := mark.Manifest.Roster.Through >= through && len(mark.Pinned().Around(from, to)) == 0
		for host, stored := range v.manifests[v.clusterOf[i]].Stored {
			copied = copied && (mark.Manifest.Stored[host] >= min(stored, through) || !wasEnrolledBy(v.manifests[v.clusterOf[i]], host, through))
		}
		if copied {
			groups = append(groups, c.groups[i].Name)
		}
	}
	return groups
}

func wasEnrolledBy(m seal.Manifest, host string, at int64) bool {
	return slices.ContainsFunc(m.Roster.Members, func(member roster.Member) bool { return member.Host == host && member.Since < at })
}

// pinCopyTimeout is enough for a small window that has only just ended.
const pinCopyTimeout = 2 * slack

// AwaitPinCopies returns once a second cluster has each group's part of a pinned window. It names the groups for which that takes too long.
func (c *Catalog) AwaitPinCopies(ctx context.Context, from, to int64) (uncopied []string) {
	if !c.CopiesPins() {
		return nil
	}
	for deadline := time.Now().Add(pinCopyTimeout); ; {
		uncopied = nil
		v, err := c.look(ctx)
		var copied []string
		if err == nil {
			copied = c.copiedGroups(v, c.holdersMarks(ctx, v), from, to)
			err = errors.Join(v.failures...)
		}
		for _, group := range c.groups {
			if !slices.Contains(copied, group.Name) {
				uncopied = append(uncopied, group.Name)
			}
		}
		if len(uncopied) == 0 || err != nil || to > v.now || time.Now().After(deadline) || !client.Sleep(ctx, poll) {
			return uncopied
		}
	}
}
