package recorder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/disk"
)

const (
	// lostPage is how many lost chunks are listed in one answer.
	lostPage = 1024
	// maxReportedLost is the length of that list at which clients can add no more to it. Every reader reads it all.
	maxReportedLost = 64 * lostPage
	// longestSought bounds the time whose index in the archive one call has a recorder read.
	longestSought = 7 * 24 * time.Hour
	// soughtPerSweep is how much further, either way, each sweep seeks there the chunks that are listed as lost.
	soughtPerSweep = 20 * time.Minute
)

// listLost lists the chunks that this recorder has sought on every peer in vain.
func (r *recorder) listLost(after []byte) (*api.ListResponse, error) {
	chunks, err := r.disk.Lost(after, lostPage)
	if err != nil {
		return nil, unavailable(err)
	}
	answer := &api.ListResponse{Disk: r.disk.ID(), More: len(chunks) == lostPage}
	for _, chunk := range chunks {
		listed := client.Item{ID: chunk.ID, Topic: client.TopicLost, Time: max(chunk.Needed, chunk.Sought[1])}
		if isUnarchived(chunk) {
			listed.Summary = []byte(client.NotInArchive)
		}
		item, err := r.cluster.Wrap(listed)
		if err != nil {
			return nil, unavailable(err)
		}
		answer.Labels = append(answer.Labels, item.Label)
	}
	return answer, nil
}

// isUnarchived reports whether a lost chunk was sought in the archive too.
func isUnarchived(chunk disk.LostChunk) bool { return chunk.Sought[1] != 0 }

// Verify takes a client's word only for which chunks to seek, and for when they are needed.
func (r *recorder) Verify(ctx context.Context, request *api.VerifyRequest) (*api.VerifyResponse, error) {
	from, to := request.From, min(request.To, r.clock.Now())
	if len(request.Ids) > client.MostVerified || from > to || to <= 0 || to-from > longestSought.Microseconds() || from < 0 {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "name at most %d chunks, and up to %v of the past", client.MostVerified, longestSought)
	}
	if listed, err := r.disk.Lost(nil, maxReportedLost); err != nil || len(listed) == maxReportedLost {
		return nil, unavailable(cmp.Or(err, errors.New("too many chunks are listed as lost already")))
	}
	if slices.ContainsFunc(request.Ids, func(id []byte) bool { return len(id) != len(api.ID{}) }) {
		return nil, errBadID
	}
	gone := r.absent(ctx, request.Ids)
	lost := disk.LostChunk{Needed: to}
	if r.archive != nil {
		var err error
		if gone, err = r.archive.Missing(ctx, gone, from, to); err != nil {
			return nil, unavailable(err)
		}
		lost.Sought = [2]int64{from, to}
	}
	for _, lost.ID = range gone {
		r.Log.Warn("a reader has found a chunk that has no copy left", "item", fmt.Sprintf("%x", lost.ID))
		if err := r.disk.NoteLost(lost); err != nil {
			return nil, unavailable(err)
		}
	}
	return &api.VerifyResponse{}, nil
}

// absent returns those of some items of which the cluster says, as it would to a pull, that no recorder has a copy.
func (r *recorder) absent(ctx context.Context, ids [][]byte) (gone []api.ID) {
	var seeking errgroup.Group
	seeking.SetLimit(fetchers)
	failures := make([]error, len(ids))
	for i, id := range ids {
		seeking.Go(func() error { _, failures[i] = r.cluster.Stored(ctx, api.ID(id)); return nil })
	}
	_ = seeking.Wait() // each failure is kept apart
	for i, id := range ids {
		if errors.Is(failures[i], client.ErrAbsent) {
			gone = append(gone, api.ID(id))
		}
	}
	return gone
}

// forgetLost stops listing the lost chunks that would have expired by now. What the archive has lost never expires,
// but an operator may put it back, so some of that is sought again at each sweep.
func (s *sweeper) forgetLost(ctx context.Context, expiry int64) error {
	chunks, err := s.disk.Lost(nil, math.MaxInt)
	var unarchived []disk.LostChunk
	for _, chunk := range chunks {
		if isUnarchived(chunk) && s.archive != nil {
			unarchived = append(unarchived, chunk)
		} else if err == nil && chunk.Needed < expiry && !s.pinned[chunk.ID] {
			err = s.disk.ForgetLost(chunk.ID)
		}
	}
	if err != nil || len(unarchived) == 0 {
		return err
	}
	rand.Shuffle(len(unarchived), func(i, j int) { unarchived[i], unarchived[j] = unarchived[j], unarchived[i] })
	sought := unarchived[0].Sought
	var ids []api.ID
	for _, chunk := range unarchived {
		if chunk.Sought == sought && len(ids) < client.MostVerified {
			ids = append(ids, chunk.ID)
		}
	}
	missing, err := s.archive.Missing(ctx, ids, sought[0], sought[1])
	// Release 0.8 could report a backlog's chunks with the minutes of their events, and the archive has them under others.
	if beyond := s.soughtBeyond[sought]; err == nil && len(missing) > 0 && beyond < longestSought.Microseconds() {
		step := soughtPerSweep.Microseconds()
		if missing, err = s.archive.Missing(ctx, missing, sought[0]-beyond-step, sought[0]-beyond); err == nil {
			missing, err = s.archive.Missing(ctx, missing, sought[1]+beyond, sought[1]+beyond+step)
		}
		if err == nil && len(missing) == len(ids) { // or else more of that report's chunks may be there
			s.soughtBeyond[sought] += step
		}
	}
	for _, id := range ids {
		if err == nil && !slices.Contains(missing, id) {
			err = s.disk.ForgetLost(id)
		}
	}
	return err
}
