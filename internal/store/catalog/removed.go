package catalog

import (
	"maps"
	"math"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/archive"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/retention"
)

// The archive keeps a group's time after the group has left the config. A catalog that has an archive therefore follows
// the listed groups with a stand-in for each removed one: a group whose time has all expired.
//
// Invariant: the groups change only before the catalog has made or used a view, so every view has a place for each.

// addRemovedGroups reports whether some manifests have named groups for which it has added stand-ins.
func (c *Catalog) addRemovedGroups(manifests []seal.Manifest) (added bool) {
	if c.hasAllGroups {
		return false
	}
	c.hasAllGroups = true
	for i, m := range manifests {
		for _, name := range slices.Sorted(maps.Keys(m.Groups)) {
			if c.archives == nil || c.fleet.Group(name) != nil {
				continue
			}
			group := c.fleet.Clusters[i].Removed(name)
			if a, err := archive.Open(c.settings.Archive, group); err == nil { // or else its time is refused
				c.groups, c.archives, added = append(c.groups, group), append(c.archives, a), true
			}
		}
	}
	return added
}

// listedGroups returns those of the config, which are the first of the catalog's.
func (c *Catalog) listedGroups() []*client.Cluster { return c.fleet.Groups() }

// eachListedGroup is eachGroup without the stand-ins.
func (c *Catalog) eachListedGroup(do func(int, *client.Cluster)) {
	var wg sync.WaitGroup
	for i, group := range c.listedGroups() {
		wg.Go(func() { do(i, group) })
	}
	wg.Wait()
}

// expireRemovedGroups has a view read the stand-ins' time from the archive, and doubt no seal for their sake.
func (c *Catalog) expireRemovedGroups(v *view, kept []retention.Kept) {
	for i := len(c.listedGroups()); i < len(c.groups); i++ {
		kept[i].Horizon = v.manifests[v.clusterOf[i]].Groups[c.groups[i].Name].To + 1
		v.held[i] = seal.Stretches{{From: 1, To: math.MaxInt64 - 1}}
	}
}

// isArchived reports whether a group's archive stands in for it through some time. One that does not answer may yet.
func (c *Catalog) isArchived(v *view, group string, through int64) bool {
	i := slices.IndexFunc(c.groups, func(g *client.Cluster) bool { return g.Name == group })
	return i >= 0 && (v.copies[i].Through >= through || v.copies[i].Failure != nil)
}
