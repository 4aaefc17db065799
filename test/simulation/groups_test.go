package simulation

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/catalog"
)

// In the seeds from this one on, each cluster has two more groups of recorders.
const firstSharded = 12_000_000

var groupChanges = []change{
	{name: "groups are there from the start", lasts: storm, harmless: true, make: func(*world, dice) {}},
	{name: groupsAreAdded, lasts: 30 * time.Second, harmless: true, make: func(w *world, dice dice) { w.rollOut(dice, w.config.Clusters) }},
	{name: "groups are drained", lasts: 30 * time.Second, harmless: true, make: func(w *world, dice dice) {
		w.rollOut(dice, w.withGroups(func(groups []config.Group) []config.Group {
			groups[0].Draining, groups[1].Draining = true, dice.chance(0.5)
			return groups
		}))
	}},
}

const groupsAreAdded = "groups are added"

func TestHostsAreShardedOverGroups(t *testing.T) {
	var all []int
	for i := range *sharded {
		all = append(all, firstSharded+*first+i)
	}
	if runSeeds(t, all)["hosts moved to another group"] == 0 {
		t.Error("no host moved")
	}
}

func (w *world) sharded() bool { return w.seed >= firstSharded }

// planGroups makes the groups. If they are to be added, only their own recorders' configs list them, and those wait to be started.
func (w *world) planGroups() {
	dice := w.dice("groups")
	for i, c := range w.clusters {
		for _, suffix := range []string{"-g2", "-g3"} {
			g := &group{name: c.name + suffix + pick(dice, "a", "b", "c")} // so that hosts prefer other groups in other seeds
			w.config.Clusters[i].Groups = append(w.config.Clusters[i].Groups, config.Group{Name: g.name, Recorders: w.addGroup(g, c, dice)})
		}
	}
	if w.change.name != groupsAreAdded {
		return
	}
	without := w.withGroups(func([]config.Group) []config.Group { return nil })
	for _, n := range w.nodes {
		n.listed, n.retired = without, n.role == config.RoleRecorder && n.group() != &n.cluster.group
	}
}

// withGroups returns a copy of the config's clusters, with each one's groups edited.
func (w *world) withGroups(edit func([]config.Group) []config.Group) []config.Cluster {
	clusters := slices.Clone(w.config.Clusters)
	for i := range clusters {
		clusters[i].Groups = edit(slices.Clone(clusters[i].Groups))
	}
	return clusters
}

// rollOut gives each node a new config, in any order, over up to 12 s. The operator is one of them.
func (w *world) rollOut(dice dice, listed []config.Cluster) {
	names := slices.Sorted(maps.Keys(w.nodes))
	for _, i := range dice.Perm(len(names)) {
		w.await(dice.upTo(12 * time.Second / time.Duration(len(names))))
		w.locked(func() {
			n := w.nodes[names[i]]
			w.tell("CHANGE gives %s the new config", n.name)
			n.listed, n.retired = listed, false
			if n != w.operator {
				stop(n, dice, time.Now())
			}
		})
	}
}

// group returns the one that a recorder is in, or that a host's latest spool belongs to.
func (n *node) group() *group {
	files, _ := n.disk.List(n.dir()) // a host with no folder has no spool
	slices.Sort(files)
	latest := &n.cluster.group
	for _, g := range n.world.groups {
		if slices.Contains(g.recorders, n) || len(files) > 0 && strings.HasSuffix(files[len(files)-1], "."+g.name) {
			latest = g
		}
	}
	return latest
}

// followConfig opens the operator's catalog, or opens it again if its config has changed.
func (o *operator) followConfig() error {
	cfg := o.life.config()
	if reflect.DeepEqual(cfg.Clusters, o.listed) {
		return nil
	}
	c, err := catalog.Open(cfg)
	if err != nil {
		return err
	}
	if o.catalog != nil {
		o.catalog.Close()
	}
	o.catalog, o.listed = c, cfg.Clusters
	return nil
}
