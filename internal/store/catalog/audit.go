package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"reprise.dev/reprise/internal/store/archive"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
	"reprise.dev/reprise/internal/store/retention"
)

// Audit returns the last stretch of the audit log of every group that the fleet has had. With an error, some may be missing.
func (c *Catalog) Audit(ctx context.Context, last time.Duration) ([]audit.Entry, error) {
	entries, errs := make([][]audit.Entry, len(c.listedGroups())), make([]error, len(c.listedGroups()))
	c.eachListedGroup(func(i int, cluster *client.Cluster) {
		from, sure := audit.Since(ctx, cluster, last), false
		if entries[i], sure, errs[i] = audit.Read(ctx, cluster, from); errs[i] == nil && !sure {
			errs[i] = fmt.Errorf("the audit log of cluster %s may be incomplete: %w", cluster.Name, retention.ErrUnsure)
		}
		if errs[i] == nil && cluster.IsMain() {
			unlisted, err := c.unlistedAudit(ctx, cluster, from)
			entries[i], errs[i] = append(entries[i], unlisted...), err
		}
		if c.archives == nil {
			return
		}
		copied, err := archivedAudit(ctx, c.archives[i], from)
		if entries[i] = append(entries[i], copied...); err != nil {
			errs[i] = errors.Join(errs[i], fmt.Errorf("the audit log of cluster %s may be incomplete: its archive: %w", cluster.Name, err))
		}
	})
	return audit.Merge(slices.Concat(entries...)), errors.Join(errs...)
}

// unlistedAudit returns the entries of the groups and clusters that a main group knows of, and that the config lacks.
// It leaves out those that the main group has itself.
func (c *Catalog) unlistedAudit(ctx context.Context, main *client.Cluster, from int64) (entries []audit.Entry, unread error) {
	m, err := manifests.Latest(ctx, main)
	if err != nil {
		return nil, fmt.Errorf("the audit log of cluster %s may be incomplete: its groups are not known: %w", main.Name, err)
	}
	titles := map[string]string{}
	for name, seen := range m.Others {
		if len(seen.Members) > 0 && c.fleet.Cluster(name) == nil && max(seen.Listed, seen.Through, seen.Fenced) >= from {
			titles[name] = "cluster " + name
		}
	}
	for name := range m.Groups {
		if c.fleet.Group(name) != nil {
			continue
		}
		if handed, _ := audit.ReadHandovers(ctx, main); !handed.Has(name, from) { // with an error, there are none
			titles[name] = "group " + name
		}
	}
	for _, name := range slices.Sorted(maps.Keys(titles)) {
		copied, err := c.auditOfUnlisted(ctx, main, name, from)
		if entries = append(entries, copied...); err != nil {
			unread = errors.Join(unread, fmt.Errorf("the audit log may lack the entries of %s, which the config lacks; list it again, or choose a shorter --last: %w", titles[name], err))
		}
	}
	return entries, unread
}

func (c *Catalog) auditOfUnlisted(ctx context.Context, main *client.Cluster, group string, from int64) ([]audit.Entry, error) {
	errNoCopy := errors.New("no archive has them")
	if c.archives == nil {
		return nil, errNoCopy
	}
	a, err := archive.OpenUnlisted(c.settings.Archive, main, group)
	if err != nil {
		return nil, err
	}
	defer a.Close()
	if begun, err := a.IsBegun(ctx); !begun {
		return nil, cmp.Or(err, errNoCopy)
	}
	return archivedAudit(ctx, a, from)
}

// archivedAudit returns the entries in a group's archive, which outlive its recorders' disks.
func archivedAudit(ctx context.Context, a *archive.Archive, from int64) (entries []audit.Entry, _ error) {
	items, unread := a.Audit(ctx, from)
	for _, it := range items {
		e, err := audit.Parse(it.Summary)
		if err != nil {
			return entries, err
		}
		entries = append(entries, e)
	}
	return entries, unread
}
