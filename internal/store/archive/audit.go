package archive

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"gocloud.dev/blob"
	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/store/client"
)

const (
	auditFolder = "audit"
	// recentAudit is how far back each turn looks for new entries. One can arrive later than that, from a recorder
	// that was cut off, so the whole log is compared with the bucket once in turnsPerWholeAudit: hourly, by default.
	recentAudit        = 10 * minute
	turnsPerWholeAudit = 720
)

// Audit returns the copied entries of the cluster's audit log, from a time on. With an error, some may be missing.
func (a *Archive) Audit(ctx context.Context, from int64) ([]client.Item, error) {
	objects, err := a.auditObjects(ctx)
	if err != nil {
		return nil, err
	}
	objects = slices.DeleteFunc(objects, func(o *blob.ListObject) bool {
		var number int64
		_, err := fmt.Sscanf(o.Key, auditFolder+"/%d/", &number)
		return err != nil || number < from/minute
	})
	items, err := a.readAll(ctx, objects, client.TopicAudit)
	if err == nil && len(items) < len(objects) {
		err = fmt.Errorf("%d of its entries: %w", len(objects)-len(items), errDamaged)
	}
	return slices.DeleteFunc(items, func(it client.Item) bool { return it.Time < from }), err
}

// IsBegun reports whether any recorder has copied to the archive.
func (a *Archive) IsBegun(ctx context.Context) (bool, error) {
	marks, _, err := a.listPage(ctx, "marks/", blob.FirstPageToken, 1)
	return len(marks) > 0, err
}

func (a *Archive) auditObjects(ctx context.Context) (objects []*blob.ListObject, _ error) {
	for token := blob.FirstPageToken; len(token) > 0; {
		page, next, err := a.listPage(ctx, auditFolder+"/", token, longPage)
		if err != nil {
			return nil, err
		}
		objects, token = append(objects, page...), next
	}
	return objects, nil
}

// auditProgress is what a Copier knows of the audit log in the bucket.
type auditProgress struct {
	origin   int64 // of the series of marks
	compared time.Time
	keys     map[string]bool
	from     int64 // earlier entries are copied, unless they arrived late
}

// CopyAudit copies the entries of the audit log that the bucket lacks, each as an object of its own.
func (c *Copier) CopyAudit(ctx context.Context, last Mark) error {
	p := &c.audit
	if p.keys == nil || p.origin != last.Origin || time.Since(p.compared) > turnsPerWholeAudit*c.Every {
		objects, err := c.auditObjects(ctx)
		if err != nil {
			return err
		}
		*p = auditProgress{origin: last.Origin, compared: time.Now(), keys: map[string]bool{}}
		for _, object := range objects {
			p.keys[object.Key] = true
		}
	}
	listing, err := c.cluster.List(ctx, client.TopicAudit, p.from, math.MaxInt64)
	if err != nil {
		return err
	}
	var written []string
	writing, ctx := errgroup.WithContext(ctx)
	writing.SetLimit(parallel)
	for _, e := range listing.Entries {
		prefix, it := minuteOf(auditFolder, e.Time), client.Note(client.TopicAudit, e.Time, e.Summary)
		if key := keyOf(prefix, []client.Item{it}); !p.keys[key] {
			written = append(written, key)
			writing.Go(func() error { return c.writeInto(ctx, prefix, it) })
		}
	}
	if err := writing.Wait(); err != nil {
		return err
	}
	for _, key := range written {
		p.keys[key] = true
	}
	if listing.Complete {
		p.from = max(0, last.Manifest.Roster.Through-recentAudit)
	}
	return nil
}
