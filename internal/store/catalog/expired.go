package catalog

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/window"
)

// firstHost returns the first instant at which a cluster is known to have had a host, or the end of time.
// It holds no part of any earlier window, so what it has deleted does not matter to those.
func (v *view) firstHost(cluster string) int64 {
	first := int64(math.MaxInt64)
	for _, member := range seal.Sight(v.manifests, cluster).Members {
		first = min(first, member.Since+1)
	}
	return first
}

// noteExpired adds to the view the time that neither a cluster's recorders nor its archive hold.
func (v *view) noteExpired(i int, cluster string, kept retention.Kept) {
	copied := &v.copies[i]
	copied.horizon = kept.Horizon
	archived := copied.Gaps.Around(1, copied.Through)
	v.expired = v.expired.With(kept.Expired(v.firstHost(cluster)).Without(archived)...)
}

var errUnread = errors.New("its archive cannot be read")

// checkKept fails if any of the time from through to has expired.
func (v *view) checkKept(from, to int64) error {
	if !slices.ContainsFunc(v.expired, func(s seal.Stretch) bool { return s.From <= to && s.To >= from }) {
		return nil
	}
	if unlisted := v.unlistedManifests(from, to); len(unlisted) > 0 && !v.acceptsUnlisted {
		name := unlisted[0].Cluster
		return fmt.Errorf("the time from %s to %s may need cluster %s, which the config lacks; list it again, or pull with --partial",
			window.Time(v.unlisted[name].From).Format(time.RFC3339Nano), window.Time(v.unlisted[name].To).Format(time.RFC3339Nano), name)
	}
	for i, copied := range v.copies {
		if copied.Failure != nil && (from < copied.horizon || len(v.forgotten[i].Within(from, to)) > 0) {
			return fmt.Errorf("the recorders of cluster %s no longer keep that time, and %w: %w", v.manifests[i].Cluster, errUnread, copied.Failure)
		}
	}
	where := "see keep_for in the config"
	if slices.ContainsFunc(v.copies, func(c Copied) bool { return c.Turn > 0 }) {
		where = "'reprise status' lists the archive's gaps"
	}
	return fmt.Errorf("some of that time has expired: only pinned windows are kept up to %s; %s",
		window.Time(v.expired[len(v.expired)-1].To).Format(time.RFC3339Nano), where)
}
