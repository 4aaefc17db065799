package client

import (
	"slices"

	"reprise.dev/reprise/internal/config"
)

// Groups returns every group of the fleet. The main groups come first, each at its cluster's place.
func (f *Fleet) Groups() []*Cluster {
	all := slices.Clone(f.Clusters)
	for _, c := range f.Clusters {
		all = append(all, c.others...)
	}
	return all
}

// Group returns the group of that name, or nil.
func (f *Fleet) Group(name string) *Cluster {
	for _, g := range f.Groups() {
		if g.Name == name {
			return g
		}
	}
	return nil
}

// Main returns the group that keeps the roster and the manifests of c's cluster. It has the cluster's name.
func (c *Cluster) Main() *Cluster {
	if c.IsMain() {
		return c
	}
	return c.main
}

// IsMain reports whether c is that group.
func (c *Cluster) IsMain() bool { return c.main == nil }

// IsDraining reports whether hosts are leaving the group.
func (c *Cluster) IsDraining() bool { return c.draining }

// Groups returns all the groups of c's cluster, the main one first.
func (c *Cluster) Groups() []*Cluster { return append([]*Cluster{c.Main()}, c.Main().others...) }

// GroupsFor returns them in the order in which a host prefers them.
func (c *Cluster) GroupsFor(host string) []*Cluster {
	return slices.SortedFunc(slices.Values(c.Groups()), func(a, b *Cluster) int { return config.CompareGroups(host, a.Name, b.Name) })
}

// GroupOf returns the one that a host should ship to.
func (c *Cluster) GroupOf(host string) *Cluster {
	return slices.DeleteFunc(c.GroupsFor(host), func(g *Cluster) bool { return g.draining })[0]
}

// Title names c in a message.
func (c *Cluster) Title() string {
	if c.IsMain() {
		return "cluster " + c.Name
	}
	return "group " + c.Name + " of cluster " + c.main.Name
}
