package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/retention"
)

// Pin keeps a window in every cluster until it is unpinned. It is safe to repeat.
func (c *Catalog) Pin(ctx context.Context, name string, from, to int64) error {
	v, err := c.look(ctx)
	if err != nil {
		return err
	}
	errs := make([]error, len(c.listedGroups()))
	c.eachListedGroup(func(i int, cluster *client.Cluster) {
		first := int64(0)
		if v.manifests[c.clusterOf(i)].Roster.Through > 0 { // or else its hosts are not known
			first = c.firstIn(v, i)
		}
		errs[i] = retention.AddSince(ctx, cluster, first, name, from, to)
	})
	return errors.Join(errs...)
}

// Unpin removes a pin from every cluster.
func (c *Catalog) Unpin(ctx context.Context, name string) error {
	found, errs := make([]bool, len(c.listedGroups())), make([]error, len(c.listedGroups()))
	c.eachListedGroup(func(i int, cluster *client.Cluster) { found[i], errs[i] = retention.Remove(ctx, cluster, name) })
	if err := errors.Join(errs...); err != nil || slices.Contains(found, true) {
		return err
	}
	return fmt.Errorf("there is no pin named %q; 'reprise pin list' shows those that there are", name)
}

// A Pin is a pinned window, and the clusters and groups that hold it. It is whole only if all of them do.
type Pin struct {
	Name     string
	From, To int64
	Clusters []string
	// VerifyPins sets these five.
	Copied     []string    // the Clusters whose part another cluster has too
	OnlyCopied []string    // the clusters that have lost their part, so that only another cluster has it; they are not among the Clusters
	Problem    error       // why a pull of all of it is refused for good, or nil; it is an ErrPinLost or an ErrPinLacking
	Lost       []string    // the clusters that have lost some of their part of it
	Awaited    []hostid.ID // the hosts that have yet to account for some of its past; their clusters may or may not have been given that

	unconfirmed []string // the clusters in which it is only retention.Asked
}

// Pins lists the pins. With an error that is retention.ErrUnsure, there may be others.
func (c *Catalog) Pins(ctx context.Context) ([]Pin, error) {
	pins, unsure, unread := c.ReachablePins(ctx)
	if unread != nil {
		return nil, unread
	}
	return pins, unsure
}

// ReachablePins is Pins for the clusters that answer. Unread is the error of the first that does not.
func (c *Catalog) ReachablePins(ctx context.Context) (pins []Pin, unsure, unread error) {
	all, errs := make([]retention.Kept, len(c.listedGroups())), make([]error, len(c.listedGroups()))
	c.eachListedGroup(func(i int, cluster *client.Cluster) { all[i], errs[i] = retention.Read(ctx, cluster) })
	for g, cluster := range c.listedGroups() {
		kept := all[g]
		if errs[g] != nil {
			continue
		}
		if !kept.Sure {
			unsure = errors.Join(unsure, fmt.Errorf("cluster %s may have other pins: %w", cluster.Name, retention.ErrUnsure))
		}
		for _, p := range kept.Pins {
			if p.State == retention.Removed {
				continue
			}
			i := slices.IndexFunc(pins, func(o Pin) bool { return o.Name == p.Name && o.From == p.From && o.To == p.To })
			if i < 0 {
				i, pins = len(pins), append(pins, Pin{Name: p.Name, From: p.From, To: p.To, Clusters: []string{}, Copied: []string{}, OnlyCopied: []string{}, Lost: []string{}})
			}
			if p.State == retention.Held {
				pins[i].Clusters = append(pins[i].Clusters, cluster.Name)
			} else {
				pins[i].unconfirmed = append(pins[i].unconfirmed, cluster.Name)
			}
		}
	}
	return pins, unsure, cmp.Or(errs...)
}

// HasArchive reports whether windows outlive their clusters.
func (c *Catalog) HasArchive() bool { return c.archives != nil }

// CopiesPins reports whether pinned windows do so with no archive.
func (c *Catalog) CopiesPins() bool { return c.settings.CopiesPins() && len(c.fleet.Clusters) > 1 }

// pinSealTimeout bounds the judging of a new pin's time.
const pinSealTimeout = 30 * time.Second

// SealPinned stores the seals of a pin's time. Listings then need not judge it again.
func (c *Catalog) SealPinned(ctx context.Context, from, to int64) error {
	ctx, cancel := context.WithTimeout(ctx, pinSealTimeout)
	defer cancel()
	v, err := c.look(ctx)
	if err == nil {
		_, err = c.spans(ctx, v, from, min(to, v.now))
	}
	return err
}

// witnessTimeout is several times the interval between an agent's reports.
const witnessTimeout = 10 * time.Second

// AwaitWitnesses returns once a host of each cluster holds a ledger with a pin. It names the clusters in which none does,
// because no agent runs there or none has answered in time.
func (c *Catalog) AwaitWitnesses(ctx context.Context, name string) (unwitnessed []string) {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	witnessed := make([]bool, len(c.fleet.Clusters))
	c.eachCluster(func(i int, cluster *client.Cluster) {
		for !witnessed[i] && hasAgent(ctx, cluster) && client.Sleep(ctx, witnessTimeout/100) {
			witnessed[i] = slices.ContainsFunc(cluster.Groups(), func(group *client.Cluster) bool { return hasWitness(ctx, group, name) })
		}
	})
	for i, cluster := range c.fleet.Clusters {
		if !witnessed[i] {
			unwitnessed = append(unwitnessed, cluster.Name)
		}
	}
	return unwitnessed
}

// hasWitness reports whether one of a group's hosts holds a ledger with a pin.
func hasWitness(ctx context.Context, group *client.Cluster, name string) bool {
	listing, _ := group.List(ctx, retention.TopicWitnessed, 0, 0) // one that fails has no entries
	return slices.ContainsFunc(listing.Entries, func(e client.Entry) bool {
		ledger, _ := retention.ParseLedger(e.Summary) // likewise
		return slices.ContainsFunc(ledger.Pins, func(p retention.Pin) bool { return p.Name == name })
	})
}

// hasAgent reports whether some agent has reported to one of a cluster's groups lately.
func hasAgent(ctx context.Context, cluster *client.Cluster) bool {
	now, err := cluster.Now(ctx)
	isRecent := func(a *api.AgentHealth) bool { return now-a.Time < client.DeadAfter.Microseconds() }
	return err == nil && slices.ContainsFunc(cluster.Groups(), func(group *client.Cluster) bool {
		return slices.ContainsFunc(group.Health(ctx), func(h client.Health) bool { return slices.ContainsFunc(h.GetAgents(), isRecent) })
	})
}
