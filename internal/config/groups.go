package config

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
)

// A Group is recorders that hold copies of the same data. Each host ships to one of its cluster's groups.
type Group struct {
	Name      string     `yaml:"name"` // unique among the fleet's groups and clusters
	Recorders []Recorder `yaml:"recorders"`
	Retiring  []Recorder `yaml:"retiring,omitempty"` // as in a Cluster
	// Draining makes its hosts move to the other groups. It still serves what it holds.
	Draining bool `yaml:"draining,omitempty"`
}

// AllGroups returns a cluster's groups. The first is the main group: the cluster's own recorders, under its name.
func (c *Cluster) AllGroups() []Group {
	return append([]Group{{Name: c.Name, Recorders: c.Recorders, Retiring: c.Retiring}}, c.Groups...)
}

// CompareGroups orders the names of groups by a host's preference. That is rendezvous hashing, so a new group
// takes an equal share of the hosts, and no host moves between two old ones.
func CompareGroups(host, a, b string) int {
	first, second := sha256.Sum256([]byte(a+"\n"+host)), sha256.Sum256([]byte(b+"\n"+host))
	return bytes.Compare(first[:], second[:])
}

// ClustersFor returns as much of the Clusters as one host's agent goes by: the others' names, its main group,
// and the groups that it prefers to every other that takes hosts.
func (c *Config) ClustersFor(cluster, host string) (clusters []Cluster) {
	for _, cl := range c.Clusters {
		if cl.Name != cluster {
			cl = Cluster{Name: cl.Name}
		}
		all := cl.AllGroups()
		cl.Groups, cl.Hosts = nil, nil
		for _, g := range all[1:] {
			if !slices.ContainsFunc(all, func(other Group) bool { return !other.Draining && CompareGroups(host, other.Name, g.Name) < 0 }) {
				cl.Groups = append(cl.Groups, g)
			}
		}
		clusters = append(clusters, cl)
	}
	return clusters
}

// follows is Config.Follows for one cluster.
func (c *Cluster) follows(old *Cluster) error {
	groups := c.AllGroups()
	for _, before := range old.AllGroups() {
		i := slices.IndexFunc(groups, func(g Group) bool { return g.Name == before.Name })
		if i < 0 && before.Draining {
			continue
		}
		if i < 0 {
			return fmt.Errorf("group %s may still have hosts; mark it as draining, and run 'reprise settle', before you take it out", before.Name)
		}
		changed := map[string]bool{}
		for _, r := range slices.Concat(before.Recorders, groups[i].Recorders) {
			if key := r.Name + " at " + r.Address; changed[key] {
				delete(changed, key)
			} else {
				changed[key] = true
			}
		}
		if len(changed) > 1 {
			return fmt.Errorf("cluster %s: add or retire one recorder at a time, and run 'reprise settle' after each", c.Name)
		}
	}
	return nil
}
