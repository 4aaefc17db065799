package catalog

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/pairing"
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
func (v *view) noteExpired(i int, first int64, kept retention.Kept) {
	copied := &v.copies[i]
	copied.horizon = kept.Horizon
	archived := copied.Gaps.Around(1, copied.Through).With(copied.pinned...)
	expired := kept.Expired(first)
	v.expired = v.expired.With(expired.Without(archived)...)
	for _, s := range expired { // a sweep keeps the run-up of whatever it keeps, which is far longer
		if s.To -= pairing.MaxSkew; s.From <= s.To {
			v.gone = v.gone.With(seal.Stretches{s}.Without(archived)...)
		}
	}
}

// keepsBefore reports whether the logs are kept from one instant up to the start of a window, at most pairing.MaxSkew later.
func (v *view) keepsBefore(from, start int64) bool {
	before := *v
	before.expired = v.gone.With(slices.Concat(v.forgotten...)...)
	return before.checkKept(from, start) == nil
}

var errUnread = errors.New("its archive cannot be read")

// checkKept fails if any of the time from through to has expired.
func (v *view) checkKept(from, to int64) error {
	for _, title := range slices.Sorted(maps.Keys(v.unlistedGroups)) {
		if s := v.unlistedGroups[title]; s.From <= to && s.To >= from {
			return fmt.Errorf("the time from %s to %s may need %s, which the config lacks; list it again, or choose another time",
				window.Time(s.From).Format(time.RFC3339Nano), window.Time(s.To).Format(time.RFC3339Nano), title)
		}
	}
	if !slices.ContainsFunc(v.expired, func(s seal.Stretch) bool { return s.From <= to && s.To >= from }) {
		return nil
	}
	if unlisted := v.unlistedManifests(from, to); len(unlisted) > 0 && !v.acceptsUnlisted {
		name := unlisted[0].Cluster
		return fmt.Errorf("the time from %s to %s may need cluster %s, which the config lacks; list it again, or pull with --partial",
			window.Time(v.unlisted[name].From).Format(time.RFC3339Nano), window.Time(v.unlisted[name].To).Format(time.RFC3339Nano), name)
	}
	for i, copied := range v.copies {
		forgotten := i < len(v.forgotten) && len(v.forgotten[i].Within(from, to)) > 0
		if copied.Failure != nil && (from < copied.horizon || forgotten) {
			return fmt.Errorf("the recorders of %s no longer keep that time, and %w: %w", copied.of, errUnread, copied.Failure)
		}
	}
	where := "see keep_for in the config"
	if slices.ContainsFunc(v.copies, func(c Copied) bool { return c.Turn > 0 && c.holders == nil }) {
		where = "'reprise status' lists the archive's gaps"
	}
	return fmt.Errorf("some of that time has expired: only pinned windows are kept up to %s; %s",
		window.Time(v.expired[len(v.expired)-1].To).Format(time.RFC3339Nano), where)
}
