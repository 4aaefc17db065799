package catalog

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/archive"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
	"reprise.dev/reprise/internal/store/retention"
)

const (
	// cutsPerCopy spaces the turns at copying to the archive: five seconds apart, by default.
	cutsPerCopy = 5
	// optionalArchiveTimeout is how long a reader waits for an archive that it seems not to need.
	optionalArchiveTimeout = time.Second
	// neededArchiveTimeout is how long it waits for one that may hold the only copy of what it was asked for.
	neededArchiveTimeout = 20 * time.Second
)

// Copy does a recorder's part in copying its cluster to the archive, if there is one, until ctx ends.
func Copy(ctx context.Context, cluster *client.Cluster, place int, settings config.Recording, log *slog.Logger) {
	if settings.Archive == "" {
		return
	}
	a, err := archive.Open(settings.Archive, cluster)
	if err != nil {
		log.Error("nothing will be copied to the archive", "error", err)
		return
	}
	defer a.Close()
	expiredIn := func(ctx context.Context, cluster *client.Cluster) (seal.Stretches, error) {
		kept, err := retention.Read(ctx, cluster)
		return kept.Expired(1), err
	}
	(&archive.Copier{Archive: a, Place: place, Every: cutsPerCopy * settings.CutEvery, Log: log, Latest: manifests.Latest, Expired: expiredIn}).Run(ctx)
}

// Archived returns how much of a cluster is in its archive.
func Archived(ctx context.Context, cluster *client.Cluster, settings config.Recording) (retention.Archived, error) {
	a, err := archive.Open(settings.Archive, cluster)
	if err != nil {
		return retention.Archived{}, err
	}
	defer a.Close()
	mark, err := a.Mark(ctx)
	return retention.Archived{Through: mark.Through, Sure: mark.Sure}, err
}

// OpenArchive returns a cluster's archive, for one of its recorders.
func OpenArchive(cluster *client.Cluster, settings config.Recording) (retention.Archive, error) {
	return archive.Open(settings.Archive, cluster)
}

// A Copied is what the archive holds of one cluster.
type Copied struct {
	archive.Mark
	Failure error // why it could not be read
	// Needed says that the cluster's recorders do not answer, or hold no manifest, so
	// that the archive is read in their place.
	Needed bool

	of string // the title of its group
	// holders are the groups of other clusters that have its pinned time. If there are any, they stand in for an archive.
	holders []int
	pinned  seal.Stretches // that time
	// fills says that the recorders lack some summaries that the archive has, as they do once they are
	// all restored from a backup, so that it is read beside them.
	fills bool
	// horizon is the recorders'. The archive is read beside them for earlier time.
	horizon int64
	// alone is the time of the summaries that were read from it, and that the recorders lacked.
	alone seal.Stretches
	// listed spans the times of all the summaries that were looked for. The archive's index is read for that time.
	listed seal.Stretch
}

func (c *Copied) isRead() bool { return c.Needed || c.fills }

func (c *Copied) noteListed(from, to int64) {
	c.listed = seal.Stretch{From: min(from, cmp.Or(c.listed.From, from)), To: max(to, c.listed.To)}
}

// keepListed is for listings whose chunks are not needed, and which may be days away. Its result takes them out of what is listed.
func (v *view) keepListed() (restore func()) {
	before := slices.Clone(v.copies)
	return func() {
		for i := range before {
			v.copies[i].listed = before[i].listed
		}
	}
}

// adds reports whether the archive knows anything of the hosts that the recorders' manifest does not.
func (c *Copied) adds(live seal.Manifest) bool {
	for host, stored := range c.Manifest.Stored {
		if stored > live.Stored[host] {
			return true
		}
	}
	return c.Needed || c.Turn > 0 && live.Roster.Merge(c.Manifest.Roster).Height() > live.Roster.Height()
}

// consult starts to read a cluster's archive. The result is to be called with what its recorders
// said, and waits longer if that was nothing. It adds any copy of its pins that the look is to read.
func (c *Catalog) consult(ctx context.Context, i int) func(live seal.Manifest, failure error) Copied {
	archived := c.consultArchive(ctx, i)
	return func(live seal.Manifest, failure error) Copied {
		return c.pinCopies.beside(archived(live, failure), c.groups[i], live, failure)
	}
}

func (c *Catalog) consultArchive(ctx context.Context, i int) func(live seal.Manifest, failure error) Copied {
	if c.archives == nil {
		return func(seal.Manifest, error) Copied { return Copied{} }
	}
	ctx, cancel := context.WithCancel(ctx)
	answer := make(chan Copied, 1)
	if c.marks == nil {
		group, bucket := c.groups[i], c.archives[i]
		go func() { answer <- readMark(ctx, group, bucket) }()
	}
	return func(live seal.Manifest, failure error) Copied {
		defer cancel()
		if c.marks != nil {
			answer <- c.keptMark(i)
		}
		timeout := optionalArchiveTimeout
		if failure != nil {
			timeout = reachTimeout
		}
		timeout = max(timeout, c.patience)
		select {
		case copied := <-answer:
			copied.Needed = copied.Turn > 0 && (failure != nil || c.groups[i].IsMain() && live.Roster.Through == 0)
			return copied
		case <-time.After(timeout):
			return Copied{Failure: fmt.Errorf("it did not answer within %v", timeout), of: c.groups[i].Title()}
		}
	}
}

// fillGaps has a cluster's archive read from now on, if it vouches for some time from a horizon through
// an instant that a host's summaries skip. It reports whether that changed anything.
func (v *view) fillGaps(verdict *seal.Verdict, horizon, to int64) (changed bool) {
	for i := range v.copies {
		copied, covered := &v.copies[i], map[string]int64{}
		if copied.isRead() || copied.Turn == 0 {
			continue
		}
		for _, m := range slices.Backward(copied.Manifest.Roster.Members) { // so that a host's first membership stands
			covered[m.Host] = max(horizon, m.Since)
		}
		for _, s := range verdict.Summaries() { // each host's are in order
			if s.Cluster == copied.Manifest.Cluster {
				copied.fills = copied.fills || s.Since > covered[s.Host] && copied.Manifest.Stored[s.Host] > covered[s.Host]
				covered[s.Host] = max(covered[s.Host], s.Time)
			}
		}
		for host, through := range covered {
			copied.fills = copied.fills || through < min(to, copied.Manifest.Stored[host])
		}
		// Another machine of the same name may hide such a gap.
		cluster := v.clusterOf[i]
		copied.fills = copied.fills || len(v.sealed.Without(v.held[i]).Within(horizon, to)) > 0 || max(horizon, copied.Began()) < min(to, v.founded[cluster])
		changed = changed || copied.fills
	}
	return changed
}

// archived lists a cluster's summaries from its archive. If that fails, they show as a gap.
func (c *Catalog) archived(ctx context.Context, v *view, i int, from, to int64) (entries []client.Entry) {
	copied := &v.copies[i]
	from, to = max(from, v.began-1), min(to, v.now)
	if len(copied.Manifest.Stored) > 0 {
		to = min(to, slices.Max(slices.Collect(maps.Values(copied.Manifest.Stored))))
	}
	copied.noteListed(from, to)
	if len(copied.Manifest.Stored) == 0 || !copied.isRead() && from >= copied.horizon {
		return nil
	}
	items, err := c.copiedSummaries(ctx, v, i, from, to)
	copied.Failure = cmp.Or(copied.Failure, err)
	for _, it := range items {
		entries = append(entries, client.Entry{ID: it.ID, Time: it.Time, Summary: it.Summary})
	}
	return entries
}

// A source is where chunks may be had: a cluster's recorders, or its archive.
type source interface {
	Get(context.Context, client.ID) ([]byte, error)
}

// sources returns a cluster's sources, in the order in which to ask them. Recorders that answer come
// first even if they were emptied, since they put the pull in the audit log.
func (c *Catalog) sources(v *view, i int) []source {
	recorders, copied := c.groups[i], v.copies[i]
	if c.archives == nil {
		return c.sourcesWithHolders(v, i)
	}
	if copied.Turn == 0 && copied.Failure == nil { // it is empty
		return []source{recorders}
	}
	archived := c.archives[i].Chunks(copied.listed.From, copied.listed.To)
	if copied.Needed && v.failures[i] != nil {
		return slices.Concat([]source{archived}, c.holdersOf(v, i), []source{recorders})
	}
	return append([]source{recorders, archived}, c.holdersOf(v, i)...)
}

// archiveHas reports whether a cluster's archive has a summary within a page of an instant.
func (c *Catalog) archiveHas(ctx context.Context, v *view, i int, from int64) bool {
	if v.copies[i].Turn == 0 {
		return false
	}
	items, _ := c.copiedSummaries(ctx, v, i, from, from+page.Microseconds()) // a failure shows when the page is read
	return len(items) > 0
}
