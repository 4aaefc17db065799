package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/retention"
)

// Audit returns the last stretch of every cluster's audit log. With an error, some may be missing.
func (c *Catalog) Audit(ctx context.Context, last time.Duration) ([]audit.Entry, error) {
	entries, errs := make([][]audit.Entry, len(c.groups)), make([]error, len(c.groups))
	c.eachGroup(func(i int, cluster *client.Cluster) {
		from, sure := audit.Since(ctx, cluster, last), false
		if entries[i], sure, errs[i] = audit.Read(ctx, cluster, from); errs[i] == nil && !sure {
			errs[i] = fmt.Errorf("the audit log of cluster %s may be incomplete: %w", cluster.Name, retention.ErrUnsure)
		}
		copied, err := c.archivedAudit(ctx, i, from)
		if entries[i] = append(entries[i], copied...); err != nil {
			errs[i] = errors.Join(errs[i], fmt.Errorf("the audit log of cluster %s may be incomplete: its archive: %w", cluster.Name, err))
		}
	})
	return audit.Merge(slices.Concat(entries...)), errors.Join(errs...)
}

// archivedAudit returns the entries in a cluster's archive, which outlive its recorders' disks.
func (c *Catalog) archivedAudit(ctx context.Context, i int, from int64) (entries []audit.Entry, _ error) {
	if c.archives == nil {
		return nil, nil
	}
	items, unread := c.archives[i].Audit(ctx, from)
	for _, it := range items {
		e, err := audit.Parse(it.Summary)
		if err != nil {
			return entries, err
		}
		entries = append(entries, e)
	}
	return entries, unread
}
