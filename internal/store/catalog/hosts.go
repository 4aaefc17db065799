package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
	"reprise.dev/reprise/internal/store/roster"
)

// A Host is one entry of a cluster's roster.
type Host struct {
	Name    string `json:"name"`
	Cluster string `json:"cluster"`
	State   string `json:"state"` // expected, active, fenced, left or removed; or unreachable, with its cluster
	// Declared says that it stays on the roster until an operator removes it.
	Declared  bool     `json:"declared"`
	Addresses []string `json:"addresses"` // traffic from these is the host's
	// Machines counts those that are enrolled under its name. One that lost its data folder is still among them.
	Machines int   `json:"machines"`
	Heard    int64 `json:"-"` // how far it has accounted for itself, or when it last joined
	Stored   int64 `json:"-"` // how far all that it has recorded is stored

	fenced []uint64 // those of its incarnations that are; its recorders may not know them all
}

// Hosts lists every host that is on a roster, or has been.
func (c *Catalog) Hosts(ctx context.Context) ([]Host, error) {
	v, err := c.look(ctx)
	if err != nil {
		return nil, err
	}
	var hosts []Host
	for i, m := range v.manifests {
		seen := seal.Sight(v.manifests, m.Cluster)
		unreachable := v.failures[i] != nil && !v.copies[i].Needed
		if m = m.Known(seen); unreachable {
			m.Roster = seen.Roster
		}
		for _, member := range m.Roster.Members {
			h := Host{Name: member.Host, Cluster: m.Cluster, State: "active", Heard: m.Heard(member), Stored: m.StoredThrough(member.Host)}
			h.Declared, h.Addresses = m.Roster.IsDeclared(h.Name), m.Roster.Held(h.Name)
			for _, in := range m.Roster.IncarnationsOf(h.Name) {
				if in.Until == 0 && m.Removal(member).After == 0 {
					h.Machines++
				}
				if in.Until == 0 && in.Fenced != 0 {
					h.fenced = append(h.fenced, in.ID)
				}
			}
			switch removal := m.Removal(member); {
			case removal.Left:
				h.State = "left"
			case removal.After != 0:
				h.State = "removed"
			case member.Declared:
				h.State = "expected"
			case member.Until != 0:
				h.State = "fenced"
			case unreachable:
				h.State = "unreachable"
			}
			if n := len(hosts); n > 0 && hosts[n-1].Name == h.Name && hosts[n-1].Cluster == h.Cluster {
				hosts = hosts[:n-1]
			}
			hosts = append(hosts, h)
		}
	}
	return hosts, nil
}

// longestReach is how long a command that changes a roster lets a look take.
const longestReach = 8 * reachTimeout

// hostsPatiently is Hosts for such a command, which a platform may run on a machine that is itself starved. While no
// cluster answers in time, it allows twice as long, and so do this catalog's later looks.
func (c *Catalog) hostsPatiently(ctx context.Context) ([]Host, error) {
	for {
		hosts, err := c.Hosts(ctx)
		if !errors.Is(err, errNoAnswer) || c.lookTimeout >= longestReach || ctx.Err() != nil {
			return hosts, err
		}
		c.lookTimeout = 2 * cmp.Or(c.lookTimeout, reachTimeout)
	}
}

// rosterTimeout bounds such a command.
const rosterTimeout = 3 * time.Minute

// AddHost declares a host, and returns once a manifest says so. Cluster may be empty if the fleet has
// only one, or the host is known.
func (c *Catalog) AddHost(ctx context.Context, name, cluster string, addresses []string) error {
	ctx, cancel := context.WithTimeout(ctx, rosterTimeout)
	defer cancel()
	hosts, err := c.hostsPatiently(ctx)
	if err != nil {
		return err
	}
	for _, h := range hosts {
		if h.Name == name && cluster == "" {
			cluster = h.Cluster
		}
	}
	if cluster == "" && len(c.fleet.Clusters) == 1 {
		cluster = c.fleet.Clusters[0].Name
	}
	i := slices.IndexFunc(c.fleet.Clusters, func(known *client.Cluster) bool { return known.Name == cluster })
	if i < 0 {
		return fmt.Errorf("give the cluster of host %s with --cluster, as the config names it", name)
	}
	changed, err := c.fleet.Clusters[i].Declare(ctx, name, addresses...)
	if err != nil {
		return err
	}
	return awaitManifest(ctx, c.fleet.Clusters[i], changed)
}

// awaitManifest returns once a cluster has published a manifest that holds all of a roster.
func awaitManifest(ctx context.Context, cluster *client.Cluster, r roster.Roster) error {
	for {
		m, err := manifests.Latest(ctx, cluster)
		if err == nil && m.Roster.Merge(r).Height() == m.Roster.Height() {
			return nil
		}
		if !client.Sleep(ctx, poll) {
			return errors.Join(errors.New("the change is stored, but no manifest shows it yet"), err)
		}
	}
}

// RemoveHost drops a dead host from its roster, and returns once a manifest says so. If several clusters have a host
// of that name, it is the one that has been silent for longest.
func (c *Catalog) RemoveHost(ctx context.Context, name string) error {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, rosterTimeout)
	defer cancel()
	// A host that has only just died is refused until it has been silent for long enough.
	retryUntil := began.Add(client.DeadAfter + 2*time.Second)
	// Its last stamps may have led the clock, and no time that holds one may be sealed without it.
	pastItsStamps := time.Now().Add(fleettime.MaxAhead)
	var cluster *client.Cluster
	for asked := false; ; client.Sleep(ctx, poll) {
		hosts, err := c.hostsPatiently(ctx)
		if err != nil {
			return err
		}
		hosts = slices.DeleteFunc(hosts, func(h Host) bool { return h.Name != name })
		if len(hosts) == 0 {
			return fmt.Errorf("no roster has a host %q; `reprise hosts` lists them", name)
		}
		hosts = slices.DeleteFunc(hosts, func(h Host) bool {
			return h.State == "left" || h.State == "removed" || asked && h.Cluster != cluster.Name
		})
		if len(hosts) == 0 {
			return nil
		}
		if time.Now().Before(pastItsStamps) {
			if !client.Sleep(ctx, time.Until(pastItsStamps)-poll) {
				return ctx.Err()
			}
		} else if !asked {
			host := slices.MinFunc(hosts, func(a, b Host) int { return cmp.Compare(a.Heard, b.Heard) })
			cluster = c.fleet.Cluster(host.Cluster)
			changed, err := cluster.Remove(ctx, name, host.fenced...)
			if err != nil && (!errors.Is(err, client.ErrRefused) || time.Now().After(retryUntil)) {
				return err
			}
			if latest, known := changed.Latest(name); known && latest.Until == 0 { // only silent machines of its name were removed
				return awaitManifest(ctx, cluster, changed)
			}
			asked = err == nil
		}
	}
}
