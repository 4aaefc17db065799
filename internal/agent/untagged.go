package agent

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/collect"
	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/hostdir"
)

const (
	untaggedLife = 10 * time.Second // how long a stream without tags is reported after the collector last told of it
	mostUntagged = 128              // which keeps a receipt within the size of a notice
)

// recentUntagged is the streams without tags that the host's processes have used lately.
type recentUntagged struct {
	mu   sync.Mutex
	seen map[collect.Untagged]time.Time
}

func (r *recentUntagged) note(u collect.Untagged) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.seen == nil {
		r.seen = map[collect.Untagged]time.Time{}
	}
	if _, known := r.seen[u]; known || len(r.seen) < mostUntagged {
		r.seen[u] = time.Now()
	}
}

// list returns a receipt's Streams, always in the same order.
func (r *recentUntagged) list(cluster string) (streams []fault.Stream) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.seen, func(_ collect.Untagged, at time.Time) bool { return time.Since(at) > untaggedLife })
	if len(r.seen) == 0 {
		return nil
	}
	boot, err := hostdir.BootID()
	for u := range r.seen {
		s := fault.Stream{Name: u.Name, Service: u.Service, Cluster: cluster, Listener: u.Listener.String(), Dialled: u.Dialled, Unlisted: u.Unlisted}
		if u.Listener.Addr().IsLoopback() {
			if err != nil {
				continue
			}
			s.Network = fmt.Sprint(boot, " ", u.Network)
		}
		streams = append(streams, s)
	}
	slices.SortFunc(streams, func(a, b fault.Stream) int { return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	return streams
}
