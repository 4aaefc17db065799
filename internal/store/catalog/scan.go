package catalog

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/roster"
	"reprise.dev/reprise/internal/window"
)

// A scanner has the hosts search their caches for one text. It is safe for concurrent use.
type scanner struct {
	source    caches.Source // nil if no host is to be asked
	text      string
	view      *view
	manifests []seal.Manifest // the view's, which a verdict may strike out meanwhile

	mu     sync.Mutex
	failed map[hostid.ID]string // these are not asked again
}

// A scan is the hosts' answer for some time.
type scan struct {
	*caches.Coverage
	hits    []caches.Hit
	replies []caches.Hit // to those
}

// scan asks every host that was a member during a query's time. It fills in the query's text and hosts.
func (sc *scanner) scan(ctx context.Context, q caches.Query) (*scan, error) {
	return sc.scanAfter(ctx, q, nil)
}

// scanAfter is scan, but takes the hits and accounts of an earlier one of that time, which may be nil, and asks only the other hosts.
func (sc *scanner) scanAfter(ctx context.Context, q caches.Query, earlier *scan) (*scan, error) {
	s := &scan{Coverage: &caches.Coverage{From: q.From, To: q.To, Scanned: map[format.ProcessID]caches.Ranges{}}}
	q.Text, q.Hosts = sc.text, sc.hosts(q.From, q.To)
	if earlier != nil {
		q.Hosts = slices.DeleteFunc(q.Hosts, func(host hostid.ID) bool { return earlier.Accounts[host] != nil })
		s.hits, s.Accounts = slices.Clone(earlier.hits), earlier.Accounts
	}
	if sc.source == nil || len(q.Hosts) == 0 || q.From > q.To {
		return s, nil
	}
	var err error
	s.Coverage, err = sc.source.Search(ctx, q, func(h caches.Hit) {
		if h.Reply {
			s.replies = append(s.replies, h)
		} else {
			s.hits = append(s.hits, h)
		}
	})
	if err != nil {
		return nil, err
	}
	if earlier != nil {
		maps.Copy(s.Accounts, earlier.Accounts)
	}
	sc.mu.Lock()
	defer sc.mu.Unlock()
	maps.Copy(sc.failed, s.Failed)
	return s, nil
}

// members returns the time for which each host may have run processes, from one time through another.
func (sc *scanner) members(from, to int64) map[hostid.ID]seal.Stretches {
	members := map[hostid.ID]seal.Stretches{}
	if from > to {
		return members
	}
	for _, m := range sc.manifests {
		for _, member := range m.Roster.Members {
			host := hostid.ID{Cluster: m.Cluster, Name: member.Host}
			if until := mayRunUntil(m.Roster, member); member.Since < until && member.Since <= to && until >= from {
				members[host] = members[host].With(seal.Stretch{From: max(member.Since+1, from), To: min(until, to)})
			}
		}
	}
	return members
}

// mayRunUntil returns when a membership's processes stopped, at the latest. Its Until does not say: a fence only ends
// the wait for a host, and a removal moves that back to the start.
func mayRunUntil(r roster.Roster, member roster.Member) int64 {
	if member.Declared { // its agent has yet to join
		return member.Until
	}
	for _, removal := range r.RemovalsOf(member) {
		if !removal.Void {
			return removal.After
		}
	}
	if i := slices.IndexFunc(r.Members, func(next roster.Member) bool { return next.Host == member.Host && next.Since > member.Since }); i >= 0 {
		return r.Members[i].Since
	}
	return math.MaxInt64
}

// hosts returns those of the members that have not failed.
func (sc *scanner) hosts(from, to int64) []hostid.ID {
	return slices.DeleteFunc(slices.Collect(maps.Keys(sc.members(from, to))), func(host hostid.ID) bool { return sc.failure(host) != "" })
}

// lacksFailedHost reports whether some host that has not answered is still awaited by its cluster's cut at a time.
func (sc *scanner) lacksFailedHost(at int64) bool {
	for _, m := range sc.manifests {
		for _, member := range m.Roster.Members {
			if member.Until == 0 && member.Since < at && m.Stored[member.Host] < at && sc.failure(hostid.ID{Cluster: m.Cluster, Name: member.Host}) != "" {
				return true
			}
		}
	}
	return false
}

func (sc *scanner) hasFailures() bool {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	return len(sc.failed) > 0
}

// failure returns why a host did not finish a search, if it did not.
func (sc *scanner) failure(host hostid.ID) string {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	return sc.failed[host]
}

// A segmentID names a segment in every window that holds it.
type segmentID struct {
	process    format.ProcessID
	checkpoint uint64
}

func idOf(s *window.Segment) segmentID { return segmentID{s.Process.ID, s.Checkpoint} }

// unverified describes the hits between two times that a plan has no segment for.
func (s *scan) unverified(m *window.Manifest, planned map[format.ProcessID]*window.Process, from, to int64) (list []string) {
	listed := map[format.ProcessID]bool{}
	for _, h := range slices.SortedFunc(slices.Values(s.hits), func(a, b caches.Hit) int { return cmp.Compare(a.Time, b.Time) }) {
		p := planned[h.Process]
		if from <= h.Time && h.Time <= to && !listed[h.Process] && (p == nil || p.Segment(h.Seq) == nil) {
			listed[h.Process] = true
			list = append(list, fmt.Sprintf("in %s, whose host found the text at %s, in events that are not sealed", m.NameOfMissing(h.Process), window.Time(h.Time).Format(TimeLayout)))
		}
	}
	return list
}

// uncovered returns the times of those parts of a planned segment's log, within the scan's time, that were not all scanned.
// A Start and a Checkpoint have no bytes.
func (s *scan) uncovered(segment *window.Segment) (times seal.Stretches) {
	id, first := segment.Process.ID, segment.Checkpoint+1
	switch {
	case segment.From > s.To || segment.To < s.From || first > segment.Last || s.Covers(id, first, segment.Last):
		return nil
	case len(segment.Logs) == 0: // the plan lacks its table, so its host's word must do
		from, to, account := max(segment.From, s.From), min(segment.To, s.To), s.Accounts[segment.Process.HostID()]
		if times = account.Unlisted(from, to); account != nil {
			times = times.With(account.Lacks[id].Within(from, to)...)
		}
		return times
	}
	for i := segment.Reaching(s.From); i < len(segment.Logs) && segment.Logs[i].From <= s.To; i++ {
		first, last := max(segment.Begins(segment, i), first), segment.Logs[i].Last
		if first <= last && !s.Covers(id, first, last) {
			times = append(times, seal.Stretch{From: segment.Logs[i].From, To: segment.Logs[i].To})
		}
	}
	return times.With()
}

// spanOf returns the time from the start of the first of some hits through the last. There must be some.
func spanOf(hits []caches.Hit) seal.Stretch {
	span := seal.Stretch{From: math.MaxInt64}
	for _, h := range hits {
		span = seal.Stretch{From: min(span.From, h.Time, cmp.Or(h.Began, h.Time)), To: max(span.To, h.Time)}
	}
	return span
}
