package agent

import (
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
	untaggedTTL   = 10 * time.Second // how long traffic without tags is reported after the collector last told of it
	briefFlowSpan = 2_000_000        // µs; calls and datagrams that all passed within less are Brief

	// These limits keep the host's report of its flows small enough for the recorders' notice board.
	mostFlows   = 256
	mostDigests = 4096 // in all the flows together
)

// always is the time range that includes all traffic.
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
func (r recent) stale() bool                    { return time.Since(r.told) > untaggedTTL }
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
	return time.Since(r.overflow) <= untaggedTTL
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
	byText := map[string][]fault.Flow{}
	for u, seen := range r.seen {
		if !seen.meets(during) {
			continue
		}
		f := fault.Flow{
			Name: u.Name, Service: u.Service, Cluster: cluster, Form: u.Form, Listener: u.Path, Dialled: u.Dialled,
			Unlisted: u.Unlisted, Unheld: u.Unheld, Headed: u.Headed, NotHTTP: u.NotHTTP,
			Brief: u.Form != fault.Streams && seen.To-seen.From < briefFlowSpan,
		}
		if u.Listener.IsValid() {
			f.Listener = u.Listener.String()
		}
		if u.Listener.Addr().IsLoopback() {
			f.Network = fmt.Sprint(boot, " ", u.Network)
		}
		text := fmt.Sprint(f)
		f.Digests = seen.lowest(mostDigests/len(r.seen), during)
		byText[text] = append(byText[text], f)
	}
	for _, key := range slices.Sorted(maps.Keys(byText)) {
		flows = append(flows, byText[key]...)
	}
	return flows
}

// lowest keeps only the numerically lowest digests, and returns those seen in a time range. Both ends of a flow keep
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
