package catalog

import (
	"context"
	"slices"

	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
)

// Only the whole fleet's seals are stored. Time that is sealed for some processes alone would so be open again whenever their
// summaries are out of reach. But every group has each epoch's head and overview, which say what stood in whose way.
//
// Invariant: sealed is final, so those show what is sealed even if they are out of date. They are read as Verdict.Only would
// read the evidence, or more strictly.

// sealedByOverviews returns time from one instant through another that is sealed for a view's selection, if some group cannot be read.
func (c *Catalog) sealedByOverviews(ctx context.Context, v *view, from, to int64) (sealed seal.Stretches) {
	readable := slices.Index(v.failures, nil)
	if len(v.only) == 0 || readable < 0 || !slices.ContainsFunc(v.failures, func(err error) bool { return err != nil }) {
		return nil
	}
	last := min(to, v.now) + c.settings.CheckpointEvery.Microseconds()
	entries, _, _ := c.groups[readable].Skim(ctx, client.TopicPlans, from, last, 0, func(client.ID) bool { return false }) // without them, it is open
	var heads []*head
	for _, e := range entries {
		if h := parseHead(e); h != nil && h.From > v.destroyedThrough {
			heads = append(heads, h)
		}
	}
	slices.SortFunc(heads, func(a, b *head) int { return int(a.To - b.To) })
	overviews := overviewsOf(ctx, c.groups[readable], heads)
	var matches []seal.Match
	homes := map[hostid.ID]bool{} // each host that is known to run anything, and whether that is selected
	for _, o := range overviews {
		note := func(name string, home hostid.ID) {
			if homes[home] = homes[home] || v.only.Has(name); v.only.Has(name) {
				matches, homes[hostid.ID{Cluster: home.Cluster}] = append(matches, seal.Match{Name: name, Host: home}), true
			}
		}
		for _, l := range o.Lives {
			note(l.Name, hostid.ID{Cluster: l.Cluster, Name: l.Host})
		}
		for _, g := range o.Missing {
			if g.Process != "" {
				note(g.Process, hostid.ID{Cluster: g.Cluster, Name: g.Host})
			}
		}
	}
	if len(matches) == 0 {
		return nil
	}
	v.selected.note(matches, false)
	for _, o := range overviews {
		sealed = sealed.With(o.sealedFor(v.only, homes, v.only.IsAmong(v.selected.Matches))...)
	}
	for _, m := range v.manifests {
		sealed = sealed.Without(m.Disproved())
	}
	return sealed
}

// sealedFor returns the time in which nothing stands in a selection's way. Homes is as above, and placed says that it has all of them.
func (o overview) sealedFor(only seal.Selection, homes map[hostid.ID]bool, placed bool) seal.Stretches {
	var blocked []seal.Stretch
	for _, b := range o.Blocks {
		if b.CostsAll {
			blocked = append(blocked, b.Stretch)
		}
	}
	for _, g := range o.Missing {
		runsOne, isKnown := homes[hostid.ID{Cluster: g.Cluster, Name: g.Host}]
		isPeer := g.Cluster == ""
		if g.Process != "" && only.Has(g.Process) || g.Process == "" && !isPeer && (runsOne || !isKnown && !placed) {
			blocked = append(blocked, seal.Stretch{From: g.From.UnixMicro(), To: g.To.UnixMicro()})
		}
	}
	return seal.Stretches{}.With(blocked...).Around(o.From, o.To)
}
