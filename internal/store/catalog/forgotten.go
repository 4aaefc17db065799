package catalog

import (
	"context"
	"fmt"
	"math"
	"slices"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/roster"
)

// A large roster forgets the hosts that left before every window that its recorders keep. Earlier time is refused,
// unless the archive's marks of that time say who they were.

// forgottenBy returns the time of which a roster may lack some hosts.
func forgottenBy(r roster.Roster) seal.Stretches {
	forgotten := seal.Stretches{{From: 1, To: r.Horizon}}
	for _, g := range r.Gaps {
		forgotten = append(forgotten, seal.Stretch(g))
	}
	return forgotten.With()
}

// noteForgotten sets a view's expired time: what was deleted, and that of which some cluster's hosts are not all known.
func (v *view) noteForgotten() { v.expired = v.deleted.With(slices.Concat(v.forgotten...)...) }

// recallHosts adds to a view the forgotten hosts that a verdict on the time from an instant on may need.
func (c *Catalog) recallHosts(ctx context.Context, v *view, from int64) error {
	from = max(1, from-3*c.settings.RunUp().Microseconds())
	for i, forgotten := range v.forgotten {
		wanted := forgotten.Within(from, math.MaxInt64)
		if len(wanted) == 0 || c.archives == nil || v.copies[i].Turn == 0 {
			continue
		}
		all, horizon := v.manifests[i], v.manifests[i].Roster.Horizon
		all.Roster.Horizon, all.Roster.Gaps = 0, nil // so that merging drops nothing
		for len(wanted) > 0 {
			earlier, err := c.archives[i].ManifestKnowing(ctx, wanted[0].From, v.copies[i].Turn)
			if err != nil {
				return fmt.Errorf("reading the earlier hosts of cluster %s from its archive: %w", all.Cluster, err)
			}
			if earlier.Roster.Through < wanted[0].From { // the archive began later, or has lost those marks
				forgotten = forgotten.With(v.forgotten[i].Within(1, wanted[0].To)...)
				wanted = wanted[1:]
				continue
			}
			known := forgottenBy(earlier.Roster).Around(1, earlier.Roster.Through)
			forgotten, wanted = forgotten.Without(known), wanted.Without(known)
			earlier.Roster.Horizon, earlier.Roster.Gaps = 0, nil
			all = all.Merge(earlier)
		}
		for _, s := range forgotten.Within(1, horizon) {
			all.Roster.Horizon = s.To
		}
		v.manifests[i], v.forgotten[i] = all, forgotten
	}
	v.noteForgotten()
	return nil
}
