package catalog

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/window"
)

// A scanner has the hosts search their caches for one text. It is safe for concurrent use.
type scanner struct {
	source caches.Source // nil if no host is to be asked
	text   string
	view   *view

	mu     sync.Mutex
	failed map[caches.Host]string // these are not asked again
}

// A scan is the hosts' answer for some time.
type scan struct {
	*caches.Coverage
	hits []caches.Hit
}

// scan asks every host that was a member from one time through another.
func (sc *scanner) scan(ctx context.Context, from, to int64) (*scan, error) {
	s := &scan{Coverage: &caches.Coverage{From: from, To: to}}
	hosts := sc.hosts(from, to)
	if sc.source == nil || len(hosts) == 0 || from > to {
		return s, nil
	}
	var err error
	s.Coverage, err = sc.source.Search(ctx, caches.Query{Text: sc.text, From: from, To: to, Hosts: hosts}, func(h caches.Hit) { s.hits = append(s.hits, h) })
	if err != nil {
		return nil, err
	}
	sc.mu.Lock()
	defer sc.mu.Unlock()
	maps.Copy(sc.failed, s.Failed)
	return s, nil
}

func (sc *scanner) hosts(from, to int64) []caches.Host {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	hosts := map[caches.Host]bool{}
	for _, m := range sc.view.manifests {
		for _, member := range m.Roster.Members {
			host := caches.Host{Cluster: m.Cluster, Name: member.Host}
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
	return sc.failed[caches.HostOf(p)]
}

// A segmentID names a segment in every window that holds it.
type segmentID struct {
	process    format.ProcessID
	checkpoint uint64
}

func idOf(s *window.Segment) segmentID { return segmentID{s.Process.ID, s.Checkpoint} }

// suspects returns the planned segments that may hold the text, among those that holds chooses: the ones with a hit,
// and the ones that were not scanned throughout.
func (s *scan) suspects(m *window.Manifest, holds func(*window.Segment) bool) (hit, unscanned []*window.Segment) {
	hits := map[format.ProcessID][]uint64{}
	for _, h := range s.hits {
		hits[h.Process] = append(hits[h.Process], h.Seq)
	}
	for _, p := range m.Processes {
		for _, segment := range p.Segments {
			switch {
			case !holds(segment):
			case !s.covers(segment):
				unscanned = append(unscanned, segment)
			case slices.ContainsFunc(hits[p.ID], func(seq uint64) bool { return segment.First <= seq && seq <= segment.Last }):
				hit = append(hit, segment)
			}
		}
	}
	return hit, unscanned
}

// unverified describes the hits between two times that a plan has no segment for.
func (s *scan) unverified(m *window.Manifest, from, to int64) (list []string) {
	planned, listed := map[format.ProcessID]*window.Process{}, map[format.ProcessID]bool{}
	for _, p := range m.Processes {
		planned[p.ID] = p
	}
	for _, h := range slices.SortedFunc(slices.Values(s.hits), func(a, b caches.Hit) int { return cmp.Compare(a.Time, b.Time) }) {
		p := planned[h.Process]
		if from <= h.Time && h.Time <= to && !listed[h.Process] && (p == nil || p.Segment(h.Seq) == nil) {
			listed[h.Process] = true
			list = append(list, fmt.Sprintf("in %s, whose host found the text at %s, in events that are not sealed", m.NameOfMissing(h.Process), window.Time(h.Time).Format(TimeLayout)))
		}
	}
	return list
}

// covers reports whether all of a planned segment's events in the time that was asked for were scanned.
// A Start and a Checkpoint have no bytes.
func (s *scan) covers(segment *window.Segment) bool {
	i := segment.Reaching(s.From)
	if i == len(segment.Logs) {
		return true
	}
	first := max(segment.Begins(segment, i), segment.Checkpoint+1)
	return first > segment.Last || s.Covers(segment.Process.ID, first, segment.Last)
}

// nearest returns the times of the first and the last of the hits around the one that is nearest to a time,
// each of which is within a gap of the next. There must be some hits.
func nearest(hits []caches.Hit, t, gap int64) (first, last int64) {
	var times []int64
	for _, h := range hits {
		times = append(times, h.Time)
	}
	slices.Sort(times)
	distance := func(x int64) int64 { return max(x-t, t-x) }
	i := slices.Index(times, slices.MinFunc(times, func(a, b int64) int { return cmp.Compare(distance(a), distance(b)) }))
	j := i
	for i > 0 && times[i]-times[i-1] < gap {
		i--
	}
	for j+1 < len(times) && times[j+1]-times[j] < gap {
		j++
	}
	return times[i], times[j]
}
