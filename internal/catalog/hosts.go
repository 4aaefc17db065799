package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/roster"
	"reprise.dev/reprise/internal/seal"
)

// leaveAfter is how long a host stays on the roster after its agent's farewell. The agent may only be
// restarting, and a service may start meanwhile.
const leaveAfter = 15 * time.Second

// noteIncarnation is told of each summary that reaches a quorum.
func (p *publisher) noteIncarnation(s *format.Summary) {
	key := roster.Key(s.Host, s.Incarnation)
	p.noteClone(s)
	if p.heard[key] = time.Now(); s.Time < p.promised[key] {
		return
	}
	if p.promised[key] = s.Time; s.Farewell {
		p.farewells[key] = s.Time
	} else if s.Time > p.farewells[key] {
		delete(p.farewells, key)
	}
}

// noteChains puts in the manifest how far each incarnation has come, where a host has had several.
// One that has an address may come to have a twin while it is silent, and so is noted from the start.
func (p *publisher) noteChains() {
	for _, in := range p.manifest.Roster.Incarnations {
		key := roster.Key(in.Host, in.ID)
		if p.promised[key] != 0 && (len(p.manifest.Roster.IncarnationsOf(in.Host)) > 1 || len(p.manifest.Roster.AddressesOf(in)) > 0) {
			p.manifest.Chains[key] = max(p.manifest.Chains[key], p.promised[key])
		}
	}
}

// unended returns the incarnations of a host that have not been replaced or removed.
func (p *publisher) unended(host string) []roster.Incarnation {
	return slices.DeleteFunc(slices.Clone(p.manifest.Roster.IncarnationsOf(host)), func(in roster.Incarnation) bool { return in.Until != 0 })
}

// leaving reports whether the last thing that a host said was a farewell, and it has not left on that
// one already.
func (p *publisher) leaving(host string) bool {
	own := p.unended(host)
	if len(own) != 1 || p.manifest.Roster.IsDeclared(host) {
		return false
	}
	farewell := p.farewells[roster.Key(host, own[0].ID)]
	used := func(r roster.Removal) bool { return r.Host == host && r.Left && r.After >= farewell }
	return farewell >= max(1, p.manifest.Stored[host]) && !slices.ContainsFunc(p.manifest.Roster.Removals, used)
}

// silentFor reports whether this recorder has heard nothing from a host or an incarnation for some time.
func (p *publisher) silentFor(d time.Duration, key string, promise, now int64) bool {
	return now-promise > d.Microseconds() && min(time.Since(p.heard[key]), time.Since(p.steady)) > min(d, p.settings.FenceAfter)
}

// expired reports whether a host or an incarnation has been silent for remove_after. That may be shorter than
// the time between two notices that it runs.
func (p *publisher) expired(key string, promise, notice, now int64) bool {
	return p.settings.RemoveAfter > 0 && p.silentFor(p.settings.RemoveAfter, key, max(promise, notice), now) &&
		now-notice >= client.NoticeLife(p.settings.CheckpointEvery).Microseconds()
}

// unreported reports whether some recorder has answered, and none has had a report from a host's agent for
// remove_after. An agent that cannot ship still reports.
func (p *publisher) unreported(health []client.Health, host string, now int64) (answered bool) {
	for _, h := range health {
		answered = answered || h.HealthResponse != nil
		for _, agent := range h.GetAgents() {
			if agent.GetHost() == host && now-agent.GetTime() <= max(p.settings.RemoveAfter, client.DeadAfter).Microseconds() {
				return false
			}
		}
	}
	return answered
}

// removeHosts removes the hosts that said farewell, and those that have been silent for remove_after.
func (p *publisher) removeHosts(ctx context.Context, now int64) error {
	before := p.manifest.Roster
	decided := p.markClones(before)
	health := sync.OnceValue(func() []client.Health { return p.cluster.Health(ctx) })
	for i, m := range before.Members {
		latest := i+1 == len(before.Members) || before.Members[i+1].Host != m.Host
		if !latest || p.manifest.Removal(m).After != 0 {
			continue
		}
		switch last := p.manifest.Heard(m); {
		case p.leaving(m.Host) && p.silentFor(leaveAfter, m.Host, last, now):
			p.log.Info("a host has left", "host", m.Host)
			decided = decided.Remove(m.Host, last, true)
		case m.Until != 0 && p.expired(m.Host, last, before.LastRunning(m.Host), now) && !before.IsDeclared(m.Host) && p.unreported(health(), m.Host, now):
			p.log.Warn("removing a silent host", "host", m.Host, "last_heard", time.UnixMicro(last).UTC())
			decided = decided.Remove(m.Host, now, false)
		case m.Until == 0:
			decided = p.endTwin(decided, m.Host, now)
		}
	}
	if hold := p.settings.RemoveAfter.Microseconds(); hold > 0 {
		decided = decided.ReleaseDeparted(now-hold, now)
	}
	if decided.Height() == before.Height() {
		return nil
	}
	_, err := p.cluster.Amend(ctx, decided)
	return err
}

// endTwin fences or ends one of the incarnations that run under a host's name, if it has fallen silent.
func (p *publisher) endTwin(r roster.Roster, host string, now int64) roster.Roster {
	twins, declared := p.unended(host), r.IsDeclared(host)
	if len(twins) < 2 {
		return r
	}
	for _, in := range twins {
		key := roster.Key(host, in.ID)
		switch last := max(in.Since, p.manifest.Chains[key]); {
		case !declared && p.farewells[key] >= max(last, in.Back, in.Running) && p.silentFor(leaveAfter, key, last, now):
			in.Until = last
		case !declared && in.Fenced != 0 && p.expired(key, last, in.Running, now):
			in.Until = now
		case in.Fenced == 0 && p.overdue(last, now, p.heard[key]):
			in.Fenced = last
		default:
			continue
		}
		return r.Merge(roster.Roster{Incarnations: []roster.Incarnation{in}})
	}
	return r
}

// A Host is one entry of a cluster's roster.
type Host struct {
	Name    string `json:"name"`
	Cluster string `json:"cluster"`
	State   string `json:"state"` // expected, active, fenced, left or removed; or unreachable, with its cluster
	// Declared says that it stays on the roster until an operator removes it.
	Declared  bool     `json:"declared"`
	Addresses []string `json:"addresses"` // traffic from these is the host's
	Heard     int64    `json:"-"`         // how far it has accounted for itself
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
			h := Host{Name: member.Host, Cluster: m.Cluster, State: "active", Heard: m.Heard(member)}
			h.Declared, h.Addresses = m.Roster.IsDeclared(h.Name), m.Roster.Held(h.Name)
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

// AddHost declares a host, and returns once a manifest says so. Cluster may be empty if the fleet has
// only one, or the host is known.
func (c *Catalog) AddHost(ctx context.Context, name, cluster string, addresses []string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	hosts, err := c.Hosts(ctx)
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
		m, err := latestManifest(ctx, cluster)
		if err == nil && m.Roster.Merge(r).Height() == m.Roster.Height() {
			return nil
		}
		if !client.Sleep(ctx, poll) {
			return errors.Join(errors.New("the change is stored, but no manifest shows it yet"), err)
		}
	}
}

// RemoveHost drops a dead host from its roster, and returns once a manifest says so. With release, traffic
// from its addresses no longer counts as the host's.
func (c *Catalog) RemoveHost(ctx context.Context, name string, release bool) error {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, time.Minute+client.NoticeLife(c.settings.CheckpointEvery))
	defer cancel()
	// A host that has only just died is refused until it has been silent for long enough.
	patience := began.Add(client.DeadAfter + 2*time.Second)
	// Its last stamps may have led the clock, and no time that holds one may be sealed without it.
	pastItsStamps := time.Now().Add(fleettime.MaxAhead)
	for asked := map[string]bool{}; ; client.Sleep(ctx, poll) {
		hosts, err := c.Hosts(ctx)
		if err != nil {
			return err
		}
		hosts = slices.DeleteFunc(hosts, func(h Host) bool { return h.Name != name })
		if len(hosts) == 0 {
			return fmt.Errorf("no roster has a host %q; `reprise hosts` lists them", name)
		}
		i := slices.IndexFunc(hosts, func(h Host) bool {
			return h.State != "left" && h.State != "removed" || release && len(h.Addresses) > 0
		})
		if i < 0 {
			return nil
		}
		if state := hosts[i].State; state != "left" && state != "removed" && time.Now().Before(pastItsStamps) {
			if !client.Sleep(ctx, time.Until(pastItsStamps)) {
				return ctx.Err()
			}
		}
		if cluster := c.fleet.Cluster(hosts[i].Cluster); !asked[cluster.Name] {
			remove := cluster.Remove
			if release {
				remove = cluster.Release
			}
			changed, err := remove(ctx, name)
			if err != nil && (!errors.Is(err, client.ErrRefused) || time.Now().After(patience) && !c.awaitsNotice(ctx, cluster, name, began)) {
				return err
			}
			if latest, known := changed.Latest(name); known && latest.Until == 0 { // only silent machines of its name were removed
				return awaitManifest(ctx, cluster, changed)
			}
			asked[cluster.Name] = err == nil
		}
	}
}

// withArchived returns a cluster's manifest with all that its archive adds. Recorders that were all
// emptied never fence the hosts that they have forgotten, so those count as fenced.
func withArchived(live, archived seal.Manifest) seal.Manifest {
	merged := live.Merge(archived)
	if live.Roster.Through == 0 {
		return merged
	}
	for i, m := range merged.Roster.Members {
		remembered := slices.ContainsFunc(live.Roster.Members, func(l roster.Member) bool { return l.Host == m.Host && l.Since == m.Since })
		if m.Until == 0 && !remembered && m.Since < live.Roster.Through {
			merged.Roster.Members[i].Until = archived.Heard(m)
		}
	}
	return merged
}

// awaitsNotice reports whether it is too soon to tell if a host's services have ended: their last notice is from
// before a command began, and the next may yet come.
func (c *Catalog) awaitsNotice(ctx context.Context, cluster *client.Cluster, host string, began time.Time) bool {
	r, err := cluster.AwaitRoster(ctx)
	if err != nil {
		return false
	}
	waited := time.Since(began)
	now, err := cluster.Now(ctx)
	age := now - r.LastRunning(host)
	return err == nil && waited.Microseconds() < age && age < (client.NoticeLife(c.settings.CheckpointEvery)+client.DeadAfter).Microseconds()
}
