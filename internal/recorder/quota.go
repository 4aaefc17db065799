package recorder

import (
	"errors"
	"fmt"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/recorder/api"
	"reprise.dev/reprise/internal/recorder/client"
)

var errQuotaWithRemoval = errors.New("--host-quota needs \"remove_after: 0s\" in the config; otherwise a host that is over its quota could be removed as silent, and time sealed without it")

const (
	// furthestDate is how far ahead a host's summary may be dated. Its chunks do not expire until that
	// date has. An agent ships nothing that is even a minute ahead, so this allows for a recorder's wrong clock.
	furthestDate = 24 * time.Hour
	// mostWanted is the length of the list of wanted items from which a host can add no more, and how many are fetched in a turn.
	mostWanted = 10_000
)

// putFromHost stores an agent's items, unless they would not expire or its host has used its quota.
// The call that reaches the quota may be of any size.
func (r *recorder) putFromHost(host string, items []*api.Item) error {
	if err := r.checkDates(items); err != nil {
		return err
	}
	if r.HostQuota == 0 {
		return r.disk.Put(items...)
	}
	if r.disk.Charged(host) < int64(r.HostQuota) {
		return r.disk.PutFrom(host, items...)
	}
	for _, it := range items {
		has, err := r.disk.Has(api.ID(it.Label.Id))
		if err != nil {
			return err
		}
		if !has {
			return fmt.Errorf("the host %q has %s stored, and its quota is %s; raise the recorders' --host-quota, remove pins, or record less there",
				host, config.Size(r.disk.Charged(host)), r.HostQuota)
		}
	}
	return r.disk.PutFrom(host, items...)
}

func (r *recorder) checkDates(items []*api.Item) error {
	latest := max(r.clock.Now(), r.clock.Wall()) + furthestDate.Microseconds()
	for _, it := range items {
		if it.Label.Topic != client.TopicSummaries {
			continue
		}
		s, err := format.ParseSummary(it.Label.Summary)
		if err != nil {
			return err
		}
		if _, to := extent(s); to > latest {
			return fmt.Errorf("a summary of the host %q is dated over %v ahead of the recorder %s; check their clocks", s.Host, furthestDate, r.Name)
		}
	}
	return nil
}

// wantChunks has the disk fetch chunks that a host says it has saved. Those that the list has no room for
// are left for the host to ask after again.
func (r *recorder) wantChunks(ids []api.ID) error {
	if len(ids) == 0 {
		return nil
	}
	wanted, err := r.disk.Wanted(mostWanted)
	if err != nil {
		return err
	}
	for _, id := range ids[:min(len(ids), mostWanted-len(wanted))] {
		if err := r.disk.WantChunk(id); err != nil {
			return err
		}
	}
	return nil
}
