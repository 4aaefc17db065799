package catalog

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/caches"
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
	hits []caches.Hit
}

// scan asks every host that was a member from one time through another. Plain is as in a caches.Query.
func (sc *scanner) scan(ctx context.Context, from, to int64, plain bool) (*scan, error) {
	s := &scan{Coverage: &caches.Coverage{From: from, To: to, Scanned: map[format.ProcessID]caches.Ranges{}}}
	hosts := sc.hosts(from, to)
	if sc.source == nil || len(hosts) == 0 || from > to {
		return s, nil
	}
	q := caches.Query{Text: sc.text, From: from, To: to, Hosts: hosts, Plain: plain}
	var err error
	s.Coverage, err = sc.source.Search(ctx, q, func(h caches.Hit) { s.hits = append(s.hits, h) })
	if err != nil {
		return nil, err
	}
	sc.mu.Lock()
	defer sc.mu.Unlock()
	maps.Copy(sc.failed, s.Failed)
	return s, nil
}

func (sc *scanner) hosts(from, to int64) []hostid.ID {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	hosts := map[hostid.ID]bool{}
	for _, m := range sc.manifests {
		for _, member := range m.Roster.Members {
			host := hostid.ID{Cluster: m.Cluster, Name: member.Host}
			if member.Since <= to && (member.Until == 0 || member.Until >= from) && sc.failed[host] == "" {
				hosts[host] = true
			}
		}
	}
	return slices.Collect(maps.Keys(hosts))
}

// failure returns why a process's host did not finish a search, if it did not.
func (sc *scanner) failure(p *format.Process) string {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	return sc.failed[p.HostID()]
}

// A segmentID names a segment in every window that holds it.
type segmentID struct {
	process    format.ProcessID
	checkpoint uint64
}

func idOf(s *window.Segment) segmentID { return segmentID{s.Process.ID, s.Checkpoint} }

// add joins another scan's hits and coverage to s's.
func (s *scan) add(other *scan) {
	s.hits = append(s.hits, other.hits...)
	for id, ranges := range other.Scanned {
		for _, r := range ranges {
			s.Scanned[id] = s.Scanned[id].With(r)
		}
	}
}

// segmentsHit returns the planned segments in which the text was found, or some piece of it.
func segmentsHit(hits []caches.Hit, planned map[format.ProcessID]*window.Process) map[*window.Segment]bool {
	segments := map[*window.Segment]bool{}
	for _, h := range hits {
		if p := planned[h.Process]; p != nil {
			segments[p.Segment(h.Seq)] = true
			for _, s := range p.Segments {
				if h.Began != 0 && s.To >= h.Began && s.First <= h.Seq {
					segments[s] = true
				}
			}
		}
	}
	return segments
}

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

// uncovered returns the times of those parts of a planned segment's log, from one time through another, that were not all scanned.
// A Start and a Checkpoint have no bytes.
func (s *scan) uncovered(segment *window.Segment, from, to int64) (times []seal.Stretch) {
	for i := segment.Reaching(from); i < len(segment.Logs) && segment.Logs[i].From <= to; i++ {
		first, last := max(segment.Begins(segment, i), segment.Checkpoint+1), segment.Logs[i].Last
		if first <= last && !s.Covers(segment.Process.ID, first, last) {
			times = append(times, seal.Stretch{From: segment.Logs[i].From, To: segment.Logs[i].To})
		}
	}
	return times
}
