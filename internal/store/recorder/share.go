package recorder

import (
	"errors"
	"fmt"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/disk"
)

const (
	// furthestDate is how far ahead a host's summary may be dated. Its chunks do not expire until that
	// date has. An agent ships nothing that is even a minute ahead, so this allows for a recorder's wrong clock.
	furthestDate = 24 * time.Hour
	// maxWanted is the length of the list of wanted items from which a host can add no more, and how many are fetched in a turn.
	maxWanted = 10_000
	// shareFactor sets each host's share of the disk: it may store more while it holds less than so many times the
	// free space. This is the dynamic threshold of a switch's shared buffer. No host is refused until the disk is
	// 80% full, the largest holder is refused first, and some space is always left for the smaller ones.
	shareFactor = 4
)

// room returns how many more bytes hosts may store.
func (r *recorder) room() int64 {
	if r.Config.KeepSize == 0 {
		return r.disk.Room()
	}
	return max(0, min(r.disk.Room(), int64(r.Config.KeepSize)-r.disk.Bytes()))
}

func withinShare(held, room int64) bool { return held/shareFactor < room }

// putFromHost stores an agent's items, unless they would not expire or its host holds its share of the disk.
// The call that reaches the share may be of any size.
func (r *recorder) putFromHost(host string, items []*api.Item) error {
	if err := r.checkDates(items); err != nil {
		return err
	}
	held, room := r.disk.Charged(host), r.room()
	if withinShare(held, room) {
		return r.disk.PutFrom(host, items...)
	}
	for _, it := range items {
		has, err := r.disk.Has(api.ID(it.Label.Id))
		if err != nil {
			return err
		}
		if err := r.disk.Writable(); !has && errors.Is(err, disk.ErrReadOnly) {
			return fmt.Errorf("the recorder %s: %w", r.Name, err)
		} else if !has {
			return fmt.Errorf("the recorder %s has %s free, and the host %q already holds its share, %s; enlarge the disk or keep_size, lower keep_for, remove pins, or record less there",
				r.Name, config.Size(room), host, config.Size(held))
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
		if _, to := s.Extent(); to > latest {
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
	wanted, err := r.disk.Wanted(maxWanted)
	if err != nil {
		return err
	}
	for _, id := range ids[:min(len(ids), maxWanted-len(wanted))] {
		if err := r.disk.WantChunk(id); err != nil {
			return err
		}
	}
	return nil
}
