package client

import (
	"context"
	"slices"

	"reprise.dev/reprise/internal/store/api"
)

// A Census is what the recorders that answered hold of some items.
type Census struct {
	Copies   []int // for each item, the distinct disks that hold it
	Answered int
	// Complete says that an item with no copy here is on no quorum, and will not be repaired. Either every
	// recorder answered, or enough did that know themselves to have lost nothing, as for a Listing.
	Complete bool
}

// Copies counts, for each item, the distinct disks that are seen to hold it.
func (c *Cluster) Copies(ctx context.Context, ids []ID) ([]int, error) {
	census, err := c.Census(ctx, ids)
	return census.Copies, err
}

// Census asks the recorders which of some items they hold.
func (c *Cluster) Census(ctx context.Context, ids []ID) (Census, error) {
	return c.count(ctx, ids, false)
}

// CensusOfSaved is Census for items that were once on a quorum. A recorder that lacks one fetches it at once.
func (c *Cluster) CensusOfSaved(ctx context.Context, ids []ID) (Census, error) {
	return c.count(ctx, ids, true)
}

func (c *Cluster) count(ctx context.Context, ids []ID, saved bool) (Census, error) {
	census := Census{Answered: len(c.Recorders), Complete: true}
	for batch := range slices.Chunk(ids, 50_000) {
		request := &api.HasRequest{Saved: saved}
		for _, id := range batch {
			request.Ids = append(request.Ids, id[:])
		}
		answers, err := gather(ctx, c, func(ctx context.Context, r *Recorder) (*api.HasResponse, error) { return r.Has(ctx, request) })
		if err != nil {
			return Census{}, err
		}
		var current []string
		for _, a := range answers {
			if a.value.Current {
				current = addDisk(current, a.value.Disk)
			}
		}
		census.Answered = min(census.Answered, len(answers))
		census.Complete = census.Complete && (len(answers) == len(c.Recorders) || c.meetEveryQuorum(current))
		for i := range batch {
			var disks []string
			for _, a := range answers {
				if i < len(a.value.Has) && a.value.Has[i] {
					disks = addDisk(disks, a.value.Disk)
				}
			}
			census.Copies = append(census.Copies, len(disks))
		}
	}
	return census, nil
}

// Vouched returns the last promise of one of the calling host's incarnations that any manifest on a quorum vouches for, or 0.
func (c *Cluster) Vouched(ctx context.Context, incarnation uint64) (vouched int64, _ error) {
	c = c.Main()
	replies := ask(ctx, c, func(ctx context.Context, r *Recorder) (*api.HasResponse, error) {
		return r.Has(ctx, &api.HasRequest{Incarnation: incarnation})
	})
	var failures []error
	for answered := 0; answered < c.Quorum(); {
		select {
		case reply := <-replies:
			if reply.err == nil {
				vouched, answered = max(vouched, reply.value.Vouched), answered+1
			} else if failures = append(failures, reply.err); len(failures) > len(c.Recorders)-c.Quorum() {
				return 0, c.failed(failures)
			}
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	return vouched, nil
}
