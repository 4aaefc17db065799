package recorder

import (
	"context"
	"errors"
	"fmt"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/disk"
	"reprise.dev/reprise/internal/store/pack"
	"reprise.dev/reprise/internal/store/retention"
)

// newMender returns one that repairs the archive from this disk, or nil if there is no archive.
func (r *recorder) newMender() retention.Mender {
	if r.archive == nil {
		return nil
	}
	return r.archive.Mender(r.Log, func(_ context.Context, id api.ID) (*api.Item, error) {
		it, err := r.disk.Get(id)
		if errors.Is(err, disk.ErrNotFound) || errors.Is(err, pack.ErrDamaged) { // a peer that has it reads it back in its turn
			return nil, nil
		}
		return it, err
	})
}

// readBack fails unless the archive gives back all that was recorded among some items that are about to be deleted.
func (r *recorder) readBack(ctx context.Context, mender retention.Mender, expired []*api.Label) error {
	if mender == nil {
		return nil
	}
	var summaries []client.Item
	chunks := map[api.ID]int64{}
	for _, l := range expired {
		switch l.Topic {
		case client.TopicSummaries:
			summaries = append(summaries, client.Item{ID: api.ID(l.Id), Topic: l.Topic, Time: l.Time, Summary: l.Summary})
		case "":
			needed, err := r.disk.Date(api.ID(l.Id))
			if err != nil {
				return err
			}
			if needed != 0 { // or else no summary ever named it
				chunks[api.ID(l.Id)] = needed
			}
		}
	}
	if err := mender(ctx, summaries, chunks); err != nil {
		return fmt.Errorf("nothing expires until it has been read back from the archive: %w", err)
	}
	return nil
}
