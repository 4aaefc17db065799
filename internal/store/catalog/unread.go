package catalog

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/seal"
)

// An archive that could not be read is not an empty one. Time that the recorders have witnessed is judged
// without it, so that sealing never waits for the bucket. Any other time waits.

// awaitedArchive is the Wait.For of time that an unread archive may hold.
const awaitedArchive = "its archive, which cannot be read"

// noteWitnessed is given the manifests as the recorders have them. It finds the time of which they know no
// host, and which they may have forgotten: that before their first host, and that in which they published no cut.
func (v *view) noteWitnessed(live []seal.Manifest) {
	var enrolled, leaps []seal.Stretch
	for _, m := range live {
		first := v.now
		for _, member := range m.Roster.Members {
			first = min(first, member.Since+1)
			enrolled = append(enrolled, seal.Stretch{From: member.Since + 1, To: cmp.Or(m.Removal(member).After, v.now)})
		}
		v.rosters = append(v.rosters, m.Roster)
		v.founded, leaps = append(v.founded, first), append(leaps, m.Leaps...)
	}
	v.leaps = seal.Stretches{}.With(leaps...)
	v.unwitnessed = v.leaps.With(seal.Stretch{From: 1, To: slices.Min(v.founded) - 1}).Without(seal.Stretches{}.With(enrolled...))
}

// unread says what failed in each archive that could not be read.
func (v *view) unread() (failures []error) {
	for _, copied := range v.copies {
		if copied.Failure != nil {
			failures = append(failures, fmt.Errorf("the archive of %s cannot be read: %w", copied.of, copied.Failure))
		}
	}
	return failures
}

// archiveWaits has a wait for each archive of which not even the mark could be read.
func (v *view) archiveWaits() (waits []seal.Wait) {
	for i, copied := range v.copies {
		if copied.Failure == nil || copied.Turn != 0 {
			continue
		}
		if wait := (seal.Wait{Cluster: v.manifests[v.clusterOf[i]].Cluster, For: awaitedArchive}); !slices.Contains(waits, wait) {
			waits = append(waits, wait)
		}
	}
	return waits
}

// blockUnknown keeps a verdict from sealing time merely because no source that was read knows a host of it.
func (v *view) blockUnknown(verdict *seal.Verdict) {
	waits, times := v.archiveWaits(), v.unwitnessed
	if len(v.manifests) == 1 { // no other cluster remembers its hosts
		times = times.With(v.allDoubted()...)
	}
	for _, wait := range waits {
		verdict.AwaitSource(times, wait)
	}
	if len(waits) > 0 || slices.ContainsFunc(v.manifests, func(m seal.Manifest) bool { return v.cannotRead(m.Cluster) }) {
		return
	}
	for _, m := range v.manifests { // only a stored seal makes the recording begin before its first host
		verdict.LoseHosts(seal.Stretch{From: v.began, To: min(verdict.Began, v.now) - 1}, m.Cluster, destroyed)
	}
}

// patienceFor returns how long an archive is worth waiting for, to judge the time from through to.
func (v *view) patienceFor(from, to int64) time.Duration {
	switch {
	case len(v.expired.With(v.allDoubted()...).Within(from, to)) > 0:
		return neededArchiveTimeout
	case len(v.leaps.Without(v.sealed).With(v.unwitnessed...).Within(from, to)) > 0:
		return reachTimeout
	}
	return optionalArchiveTimeout
}

// patienceBeforeRefusing is patienceFor for a span that was found wanting. Restored recorders may lack any time but the latest.
func (v *view) patienceBeforeRefusing(s seal.Span) time.Duration {
	switch {
	case slices.ContainsFunc(s.Waits, func(w seal.Wait) bool { return w.For == awaitedArchive }):
		return neededArchiveTimeout
	case s.To < v.now-usualLag.Microseconds():
		return reachTimeout
	}
	return optionalArchiveTimeout
}

// allowSlowArchives makes later looks wait for some time, if an archive did not answer in a view that waited for
// less. It reports whether another view may therefore hold more.
func (c *Catalog) allowSlowArchives(v *view, patience time.Duration) bool {
	if patience <= max(c.patience, optionalArchiveTimeout) || len(v.archiveWaits()) == 0 {
		return false
	}
	c.patience = patience
	return true
}

// lookFor is look for one who will judge some time. It waits longer for an archive that may hold any of that.
func (c *Catalog) lookFor(ctx context.Context, span func(now int64) (from, to int64)) (*view, error) {
	defer func() { c.patience = 0 }()
	v, err := c.look(ctx)
	if err != nil {
		return nil, err
	}
	from, to := span(v.now)
	if c.allowSlowArchives(v, v.patienceFor(from, to)) {
		return c.look(ctx)
	}
	return c.withPinCopies(ctx, v, from, to)
}

func between(from, to int64) func(int64) (int64, int64) {
	return func(int64) (int64, int64) { return from, to }
}

func theLast(length time.Duration) func(int64) (int64, int64) {
	return func(now int64) (int64, int64) { return now - length.Microseconds(), math.MaxInt64 }
}

// start returns where a window that is asked for from one time through another begins. That is moved up to the
// recording's beginning, but stays before it while an unread archive may have an earlier one.
func (v *view) start(from, to int64) int64 {
	began := v.began
	if len(v.archiveWaits()) > 0 {
		began -= slack.Microseconds()
	}
	return max(from, min(began, to))
}

// hiddenSpans lists as open the time that the recorders no longer keep, while an archive that may have it is unread.
func (v *view) hiddenSpans(from, to int64) (spans []seal.Span) {
	waits := v.archiveWaits()
	if len(waits) == 0 {
		return nil
	}
	for _, s := range v.expired.Within(from, to) {
		spans = append(spans, seal.Span{From: s.From, To: s.To, State: seal.Open, Waits: waits})
	}
	return spans
}
