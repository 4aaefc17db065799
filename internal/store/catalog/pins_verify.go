package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/roster"
)

// A pin's item shows only that a cluster will not delete that time. A cluster that was rebuilt or restored gets the
// item back from the other clusters or from its hosts, and not the data.
//
// Invariant: a pin is listed as held in a cluster only if each of that cluster's hosts has accounted for the pin's
// past, in summaries that can still be read, and no chunk of it is known to be destroyed. The evidence is that of a
// listing of spans, so it does not matter whether the time is sealed as a whole. A pin also passes the check with which
// a pull begins.

// ErrPinLost says that some of a pinned window has been destroyed.
var ErrPinLost = errors.New("'reprise pull --partial' fetches the rest of it")

// ErrPinLacking says that some of a pinned window has expired in a cluster that did not have the pin in time, or may need
// a cluster or a group that was taken out of the config.
var ErrPinLacking = errors.New("is not held in every cluster")

// VerifyPins leaves in each pin's Clusters only those that are proved to hold it. The error is an ErrPinLost or an
// ErrPinLacking if some of a pin is gone. After any other, the pins that were not verified have no Clusters.
func (c *Catalog) VerifyPins(ctx context.Context, pins []Pin) (losses error) {
	if len(pins) == 0 {
		return nil
	}
	from, to := pins[0].From, pins[0].To
	for _, p := range pins {
		from, to = min(from, p.From), max(to, p.To)
	}
	v, err := c.lookFor(ctx, between(from, to))
	for i := range pins {
		p := &pins[i]
		if err == nil {
			err = c.verifyPin(ctx, v, p)
		}
		if err != nil {
			p.Clusters = []string{}
		}
		for _, cluster := range p.Lost {
			p.Problem = errors.Join(p.Problem, fmt.Errorf("cluster %s has lost its part of the pin %q; %w", cluster, p.Name, ErrPinLost))
		}
		losses = errors.Join(losses, p.Problem)
	}
	if err != nil {
		return err
	}
	marks := c.holdersMarks(ctx, v)
	for i, p := range pins {
		pins[i].Copied = slices.DeleteFunc(c.copiedGroups(v, marks, p.From, p.To), func(group string) bool { return !slices.Contains(p.Clusters, group) })
	}
	return losses
}

func (c *Catalog) verifyPin(ctx context.Context, v *view, p *Pin) error {
	if err := c.recallHosts(ctx, v, p.From); err != nil {
		return err
	}
	// An archive that does not answer is awaited, below.
	if gone := v.checkKept(p.From, p.To); gone != nil && (!errors.Is(gone, errUnread) || len(p.Clusters) < len(c.listedGroups())) {
		p.Problem = fmt.Errorf("the pin %q %w, and %w", p.Name, ErrPinLacking, gone)
	}
	var spans []seal.Span
	// Every host is awaited for the last few seconds.
	if past := min(p.To, max(v.now-usualLag.Microseconds(), v.sealedThrough())); max(p.From, v.began) <= past {
		var err error
		if spans, err = c.evaluateSpans(ctx, v, p.From, past); err != nil {
			return err
		}
	}
	for i, m := range v.manifests {
		lost, awaited := v.lacks(i, spans)
		lost = lost || slices.Contains(p.unconfirmed, m.Cluster) && p.From < v.began // see retention.AdoptRest
		if lost {
			p.Lost = append(p.Lost, m.Cluster)
		} else {
			p.Awaited = append(p.Awaited, awaited...)
		}
		isOnlyCopied := v.anyGroupOf(i, func(group int) bool {
			copied := v.copies[group]
			return copied.holders != nil && (copied.Needed || len(copied.alone.Within(p.From, p.To)) > 0)
		})
		if isOnlyCopied && !lost && len(awaited) == 0 {
			p.OnlyCopied = append(p.OnlyCopied, m.Cluster)
		}
		if lost || len(awaited) > 0 || isOnlyCopied || v.cannotGive(i, p) {
			p.Clusters = slices.DeleteFunc(p.Clusters, func(group string) bool { return c.fleet.Group(group).Main().Name == m.Cluster })
		}
	}
	return nil
}

// cannotGive reports whether a cluster's part of a pin may need a group that the config lacks, or hosts that are forgotten.
func (v *view) cannotGive(cluster int, p *Pin) bool {
	for name := range v.manifests[cluster].Groups {
		if s, unlisted := v.unlistedGroups["group "+name]; unlisted && s.From <= p.To && s.To >= p.From {
			return true
		}
	}
	return len(v.forgotten[cluster].Within(p.From, p.To)) > 0
}

// lacks reports whether a cluster has lost some of its part of some spans, and which of its hosts they wait for.
// A host with no name stands for the cluster's own cuts or its archive.
func (v *view) lacks(cluster int, spans []seal.Span) (lost bool, awaited []hostid.ID) {
	m := v.manifests[cluster]
	seen := seal.Sight(v.manifests, m.Cluster)
	for _, s := range spans {
		lost = lost || slices.ContainsFunc(s.Holes, func(h seal.Hole) bool {
			return h.Process.Cluster == m.Cluster && (h.Cause == destroyed || strings.Contains(h.Cause, chunkDestroyed))
		})
		hosts := namedHosts(s, m.Cluster, seen)
		for _, host := range hosts {
			// Others remember that it ran then, and its own recorders do not.
			ranThen := func(member roster.Member) bool { return member.Host == host && member.Since < s.To }
			forgotten := !slices.ContainsFunc(m.Roster.Members, ranThen)
			if copied := v.copies[cluster]; copied.holders != nil { // that remembers it too, and lacks nothing of a host that was fenced by then
				wasFenced := func(member roster.Member) bool { return ranThen(member) && member.Until != 0 && member.Until < s.To }
				forgotten = !slices.ContainsFunc(v.rosters[cluster].Members, ranThen) && !slices.ContainsFunc(copied.Manifest.Roster.Members, wasFenced)
			}
			lost = lost || forgotten && !v.mayHoldMore(cluster) && !v.hasUnreadArchive(cluster)
		}
		// One that was fenced, and has come back, has said all that it will.
		hosts = slices.DeleteFunc(hosts, func(host string) bool {
			return s.State == seal.Partial && m.Stored[host] > s.To && !slices.ContainsFunc(m.Roster.IncarnationsOf(host), func(in roster.Incarnation) bool {
				return in.Until == 0 && m.Chains[roster.Key(host, in.ID)] <= s.To
			})
		})
		for _, w := range s.Waits { // a pull also waits for a host's inventory, and for what its processes owe
			if w.Cluster == m.Cluster && w.Host != "" {
				hosts = append(hosts, w.Host)
			}
		}
		if v.cannotRead(m.Cluster) || s.State != seal.Sealed && m.Roster.Through < s.To || slices.Contains(s.Waits, seal.Wait{Cluster: m.Cluster, For: awaitedArchive}) {
			hosts = append(hosts, "")
		}
		for _, host := range hosts {
			if id := (hostid.ID{Cluster: m.Cluster, Name: host}); !slices.Contains(awaited, id) {
				awaited = append(awaited, id)
			}
		}
	}
	return lost, awaited
}
