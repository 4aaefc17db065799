package catalog

import (
	"fmt"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/manifests"
)

// noteUnlisted deals with the clusters that the manifests know hosts of, and that the config lacks. It
// fails while recorders still list one, since the config is then out of date. Once none does, an operator
// has taken that cluster out of the fleet, and only the time that may need it is refused.
//
// A name that was only ever in some recorder's config does not count, or one misspelling would cost that time.
func (c *Catalog) noteUnlisted(v *view) error {
	v.unlisted, v.acceptsUnlisted = map[string]seal.Stretch{}, c.acceptsUnlisted
	for i, m := range v.manifests {
		// Each of the cluster's recorders has had several turns within this time.
		rounds := 3*int64(len(c.fleet.Clusters[i].Recorders))*c.settings.CutEvery.Microseconds() + manifests.TurnTimeout.Microseconds()
		for _, name := range slices.Sorted(maps.Keys(m.Others)) {
			seen := m.Others[name]
			if len(seen.Members) == 0 || c.fleet.Cluster(name) != nil {
				continue
			}
			listed := max(seen.Listed, seen.Through, seen.Fenced) // 0.1 stored only the last two
			if listed+rounds >= m.Roster.Through {
				return fmt.Errorf("cluster %s knows of a cluster %s, which the config lacks; use the fleet's current config", m.Cluster, name)
			}
			// The run-up of a later window may hold messages from its hosts that were not kept.
			until := max(v.unlisted[name].To, listed, seen.Through+c.settings.RunUp().Microseconds())
			v.unlisted[name] = seal.Stretch{From: v.firstHost(name), To: until}
			if !v.acceptsUnlisted {
				v.expired = v.expired.With(v.unlisted[name])
			}
		}
	}
	c.noteUnlistedGroups(v)
	return nil
}

// unlistedManifests has, for each such cluster that the time from through to may need, the manifest of one that cannot be read.
func (v *view) unlistedManifests(from, to int64) (unread []seal.Manifest) {
	for _, name := range slices.Sorted(maps.Keys(v.unlisted)) {
		if s := v.unlisted[name]; s.From <= to && s.To >= from {
			unread = append(unread, seal.Manifest{Cluster: name})
		}
	}
	return unread
}
