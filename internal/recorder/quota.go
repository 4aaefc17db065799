package recorder

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/recorder/api"
)

var errQuotaWithRemoval = errors.New("--host-quota needs \"remove_after: 0s\" in the config; otherwise a host that is over its quota could be removed as silent, and time sealed without it")

// A quota is a leaky bucket for each host, which holds limit bytes and empties in one period. It is kept only in memory.
type quota struct {
	limit  config.Size
	period time.Duration

	mu      sync.Mutex
	buckets map[string]bucket // by host
}

type bucket struct {
	bytes float64
	at    time.Time
}

// take counts some bytes against a host, unless its bucket is full. The call that fills it may be of any size.
func (q *quota) take(host string, size int, now time.Time) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	b := q.buckets[host]
	drained := float64(q.limit) * max(0, now.Sub(b.at).Seconds()) / q.period.Seconds()
	b = bucket{max(0, b.bytes-drained), now}
	if size > 0 && b.bytes >= float64(q.limit) {
		return fmt.Errorf("the host %q has used its quota of %s in %s; raise the recorders' --host-quota, or record less there", host, q.limit, q.period)
	}
	b.bytes += float64(size)
	q.buckets[host] = b
	return nil
}

// chargeHost counts the items that the disk lacks against the quota of the agent that sent them.
func (r *recorder) chargeHost(caller config.Caller, items []*api.Item) error {
	if r.HostQuota == 0 || caller.Role != config.RoleAgent {
		return nil
	}
	if err := r.disk.Writable(); err != nil { // an agent's retries must not use up its quota
		return err
	}
	size := 0
	for _, it := range items {
		has, err := r.disk.Has(api.ID(it.Label.Id))
		if err != nil {
			return err
		}
		if !has {
			size += proto.Size(it)
		}
	}
	return r.quota.take(caller.Host, size, time.Now())
}
