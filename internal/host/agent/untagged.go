package agent

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/host/collect"
	"reprise.dev/reprise/internal/host/hostdir"
)

const (
	untaggedLife = 10 * time.Second // how long a stream without tags is reported after the collector last told of it

	// These keep a receipt within the size of a notice.
	mostUntagged = 128
	mostOpenings = 4096 // in all the streams together
)

// recentUntagged is the streams without tags that the host's processes have used lately.
type recentUntagged struct {
	mu   sync.Mutex
	seen map[collect.Untagged]*recentStream
}

type recentStream struct {
	at       time.Time
	openings map[uint32]time.Time // as in a fault.Stream
}

// note is told of one connection, with the digests of the first bytes from its client and from its server, or 0.
func (r *recentUntagged) note(u collect.Untagged, fromClient, fromServer uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.seen == nil {
		r.seen = map[collect.Untagged]*recentStream{}
	}
	s := r.seen[u]
	if s == nil && len(r.seen) >= mostUntagged {
		return
	}
	if s == nil {
		s = &recentStream{openings: map[uint32]time.Time{}}
		r.seen[u] = s
	}
	s.at = time.Now()
	// The lowest bit tells the two directions apart.
	for direction, digest := range [...]uint32{fromClient, fromServer} {
		if digest != 0 {
			s.openings[digest&^1|uint32(direction)] = s.at
		}
	}
}

// list returns a receipt's Streams, always in the same order.
func (r *recentUntagged) list(cluster string) (streams []fault.Stream) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.seen, func(_ collect.Untagged, s *recentStream) bool { return time.Since(s.at) > untaggedLife })
	if len(r.seen) == 0 {
		return nil
	}
	boot, err := hostdir.BootID()
	for u, recent := range r.seen {
		s := fault.Stream{Name: u.Name, Service: u.Service, Cluster: cluster, Listener: u.Path, Dialled: u.Dialled, Unlisted: u.Unlisted, Unheld: u.Unheld, Headed: u.Headed}
		if u.Listener.IsValid() {
			s.Listener = u.Listener.String()
		}
		if u.Listener.Addr().IsLoopback() {
			if err != nil {
				continue
			}
			s.Network = fmt.Sprint(boot, " ", u.Network)
		}
		// Both ends keep the lowest digests, and so tend to keep the same ones.
		maps.DeleteFunc(recent.openings, func(_ uint32, at time.Time) bool { return time.Since(at) > untaggedLife })
		s.Openings = slices.Sorted(maps.Keys(recent.openings))
		s.Openings = s.Openings[:min(len(s.Openings), mostOpenings/len(r.seen))]
		streams = append(streams, s)
	}
	slices.SortFunc(streams, func(a, b fault.Stream) int { return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	return streams
}
