package agent

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/host/collect"
	"reprise.dev/reprise/internal/host/hostdir"
)

const (
	untaggedLife = 10 * time.Second // how long traffic without tags is reported after the collector last told of it
	briefFlow    = 2_000_000        // µs; calls and datagrams that all passed within less are Brief

	// These keep a receipt within the size of a notice.
	mostFlows   = 256
	mostDigests = 4096 // in all the flows together
)

// always spans every sighting.
var always = collect.Sighting{From: math.MinInt64, To: math.MaxInt64}

// recentUntagged is the traffic without tags that the host's processes have had lately.
type recentUntagged struct {
	mu       sync.Mutex
	seen     map[collect.Untagged]*recentFlow
	overflow time.Time // when a flow was last left out
}

type recentFlow struct {
	recent
	digests map[uint32]recent
}

type recent struct {
	collect.Sighting
	told time.Time
}

func (r recent) with(s collect.Sighting) recent { return recent{r.With(s), time.Now()} }
func (r recent) stale() bool                    { return time.Since(r.told) > untaggedLife }
func (r recent) meets(s collect.Sighting) bool  { return r.From < s.To && s.From <= r.To }

// note is told of some traffic, with one of a fault.Flow's Digests, or 0.
func (r *recentUntagged) note(u collect.Untagged, digest uint32, seen collect.Sighting) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.seen == nil {
		r.seen = map[collect.Untagged]*recentFlow{}
	}
	f := r.seen[u]
	if f == nil && len(r.seen) >= mostFlows {
		r.overflow = time.Now()
		return
	}
	if f == nil {
		f = &recentFlow{digests: map[uint32]recent{}}
		r.seen[u] = f
	}
	f.recent = f.with(seen)
	if digest != 0 {
		f.digests[digest] = f.digests[digest].with(seen)
	}
}

// overflowed reports whether list lacks some flows.
func (r *recentUntagged) overflowed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.overflow) <= untaggedLife
}

// list returns the flows that had traffic during some time, always in the same order.
func (r *recentUntagged) list(cluster string, during collect.Sighting) (flows []fault.Flow) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.seen, func(_ collect.Untagged, f *recentFlow) bool { return f.stale() })
	if len(r.seen) == 0 {
		return nil
	}
	boot, _ := hostdir.BootID() // without it, the loopback addresses of two machines may be taken for one
	for u, seen := range r.seen {
		if !seen.meets(during) {
			continue
		}
		f := fault.Flow{
			Name: u.Name, Service: u.Service, Cluster: cluster, Form: u.Form, Listener: u.Path, Dialled: u.Dialled,
			Unlisted: u.Unlisted, Unheld: u.Unheld, Headed: u.Headed, NotHTTP: u.NotHTTP,
			Brief: u.Form != fault.Streams && seen.To-seen.From < briefFlow, Digests: seen.lowest(mostDigests/len(r.seen), during),
		}
		if u.Listener.IsValid() {
			f.Listener = u.Listener.String()
		}
		if u.Listener.Addr().IsLoopback() {
			f.Network = fmt.Sprint(boot, " ", u.Network)
		}
		flows = append(flows, f)
	}
	slices.SortFunc(flows, func(a, b fault.Flow) int {
		a.Digests, b.Digests = nil, nil
		return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b))
	})
	return flows
}

// lowest forgets all but so many digests, and returns those that were seen during some time. Both ends keep
// the lowest, and so tend to keep the same ones.
func (f *recentFlow) lowest(most int, during collect.Sighting) (digests []uint32) {
	maps.DeleteFunc(f.digests, func(_ uint32, r recent) bool { return r.stale() })
	for i, digest := range slices.Sorted(maps.Keys(f.digests)) {
		if i >= most {
			delete(f.digests, digest)
		} else if f.digests[digest].meets(during) {
			digests = append(digests, digest)
		}
	}
	return digests
}
