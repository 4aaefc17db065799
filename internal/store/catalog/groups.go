package catalog

import (
	"maps"
	"math"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/retention"
)

// A cluster's manifest vouches for summaries in any of its groups. One that cannot be read costs only
// the hosts that shipped to it, which are then awaited.

// eachGroup is eachCluster for all groups. A cluster's main group has the cluster's own number.
func (c *Catalog) eachGroup(do func(int, *client.Cluster)) {
	var wg sync.WaitGroup
	for i, group := range c.groups {
		wg.Go(func() { do(i, group) })
	}
	wg.Wait()
}

// clusterOf returns the number of a group's cluster.
func (c *Catalog) clusterOf(group int) int { return slices.Index(c.groups, c.groups[group].Main()) }

// firstIn returns the first instant of which a group is known to have held anything, or the end of time.
func (c *Catalog) firstIn(v *view, group int) int64 {
	if c.groups[group].IsMain() {
		return v.firstHost(c.groups[group].Name)
	}
	if held, known := v.manifests[c.clusterOf(group)].Groups[c.groups[group].Name]; known {
		return held.From
	}
	return math.MaxInt64
}

// noteUnlistedGroups refuses the time that may need a group which the config lacks, and which the archive does not have.
func (c *Catalog) noteUnlistedGroups(v *view) {
	v.unlistedGroups = map[string]seal.Stretch{}
	for _, m := range v.manifests {
		for _, name := range slices.Sorted(maps.Keys(m.Groups)) {
			if held := m.Groups[name]; c.fleet.Group(name) == nil && !c.isArchived(v, name, held.To) {
				held = c.needingGroup(held)
				v.unlistedGroups["group "+name], v.expired = held, v.expired.With(held)
			}
		}
	}
}

// needingGroup returns the time whose windows may need a group, given the times of its summaries.
func (c *Catalog) needingGroup(held seal.Stretch) seal.Stretch {
	return seal.Stretch{From: held.From, To: held.To + c.settings.RunUp().Microseconds()}
}

// likeliestGroup names the group that most likely has a process's chunks.
func (c *Catalog) likeliestGroup(p *format.Process) string {
	if cluster := c.fleet.Cluster(p.Cluster); cluster != nil {
		return cluster.GroupsFor(p.Host)[0].Name
	}
	return p.Cluster
}

// unreadGroups is for seal.Evidence.
func (c *Catalog) unreadGroups(v *view) (names []string) {
	for i, group := range c.groups {
		if !group.IsMain() && v.failures[i] != nil && !v.copies[i].Needed {
			names = append(names, group.Name)
		}
	}
	return names
}

// doubtGroup is noteDoubts for a group other than the main one. It matters only to the time around its summaries.
func (c *Catalog) doubtGroup(v *view, i int, kept retention.Kept) {
	cluster := v.clusterOf[i]
	stored, known := v.manifests[cluster].Groups[c.groups[i].Name]
	if !known || v.failures[i] != nil {
		return
	}
	runUp := max(c.settings.RunUp().Microseconds(), v.manifests[cluster].LongestRunUp(stored.To))
	doubted := v.sealed.Within(stored.From-runUp, stored.To+runUp).Without(v.held[i].With(kept.Expired(1)...))
	v.doubted[cluster] = v.doubted[cluster].With(c.unarchived(v, i, doubted)...)
}

// mayHoldMore reports whether some group of a cluster failed, or may lack what its other recorders have.
func (v *view) mayHoldMore(cluster int) bool {
	return v.anyGroupOf(cluster, func(i int) bool { return v.failures[i] != nil || v.unsure[i] })
}

// hasUnreadArchive reports whether the archive of some group of a cluster could not be read.
func (v *view) hasUnreadArchive(cluster int) bool {
	return v.anyGroupOf(cluster, func(i int) bool { return v.copies[i].Failure != nil })
}

func (v *view) anyGroupOf(cluster int, is func(group int) bool) bool {
	for i, of := range v.clusterOf {
		if of == cluster && is(i) {
			return true
		}
	}
	return false
}
