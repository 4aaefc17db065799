package recorder

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
)

const (
	// sealTimeout bounds the judging of one piece. What it has stored by then stands.
	sealTimeout = 10 * time.Minute
	// maxWaitingSeals bounds the separate stretches that wait to be judged. More are refused.
	maxWaitingSeals = 64
	// A long stretch is judged in pieces of sealPiece µs, or in mostPieces longer ones.
	sealPiece  = int64(10 * time.Minute / time.Microsecond)
	mostPieces = 64
	// mostBatches is how many batches take turns. Further requests wait together in the next.
	mostBatches = 4
)

// A sealQueue holds the time that callers have asked to have judged. One stretch is judged at a time,
// which bounds the memory. A request stands even if its caller gives up, since that caller goes on to
// tell its user that the time is sealed.
type sealQueue struct {
	asked chan struct{} // holds a value while next is not nil

	mu   sync.Mutex
	next *sealBatch
}

type sealBatch struct {
	times seal.Stretches
	left  []seal.Stretch // the pieces of that time that have yet to be judged
	done  chan struct{}
	err   error
}

// add returns the batch in which a stretch will be judged, or nil if too many are waiting.
func (q *sealQueue) add(s seal.Stretch) *sealBatch {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.next == nil {
		q.next = &sealBatch{done: make(chan struct{})}
		q.asked <- struct{}{}
	}
	times := q.next.times.With(s)
	if len(times) > maxWaitingSeals {
		return nil
	}
	q.next.times = times
	return q.next
}

func (q *sealQueue) take() (batch *sealBatch) {
	q.mu.Lock()
	defer q.mu.Unlock()
	batch, q.next = q.next, nil
	return batch
}

// Seal takes nothing from the caller but which time to judge.
func (r *recorder) Seal(ctx context.Context, request *api.SealRequest) (*api.SealResponse, error) {
	if r.Judge == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, "this recorder stores no seals")
	}
	batch := r.seals.add(seal.Stretch{From: request.From, To: request.To})
	if batch == nil {
		return nil, unavailable(errors.New("too much is waiting to be judged"))
	}
	select {
	case <-batch.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if batch.err != nil {
		return nil, unavailable(batch.err)
	}
	return &api.SealResponse{}, nil
}

// CheckUploads stops if its caller gives up, since that will ask again.
func (r *recorder) CheckUploads(ctx context.Context, request *api.CheckUploadsRequest) (*api.CheckUploadsResponse, error) {
	if r.Options.CheckUploads == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, "this recorder checks no uploads")
	}
	if err := r.Options.CheckUploads(ctx, r.fleet, r.Config.Recording, request.From, request.To); err != nil {
		return nil, unavailable(err)
	}
	return &api.CheckUploadsResponse{}, nil
}

// pieces cuts up the long stretches of some time.
func pieces(times seal.Stretches) (all []seal.Stretch) {
	for _, s := range times {
		s.From = max(s.From, 0) // so that no length overflows
		for length := max(sealPiece, (s.To-s.From)/mostPieces); s.To > s.From && s.To-s.From > length; s.From += length {
			all = append(all, seal.Stretch{From: s.From, To: s.From + length - 1})
		}
		all = append(all, s)
	}
	return all
}

// evaluateSeals judges what is asked for, until ctx ends. Batches take turns, a piece each, so that
// hours of old time do not hold up the seals of new time.
func (r *recorder) evaluateSeals(ctx context.Context) {
	var batches []*sealBatch
	for ctx.Err() == nil {
		if len(batches) == 0 || len(batches) < mostBatches && len(r.seals.asked) > 0 {
			select {
			case <-r.seals.asked:
			case <-ctx.Done():
				return
			}
			batch := r.seals.take()
			batch.left, batches = pieces(batch.times), append(batches, batch)
		}
		batch := batches[0]
		batches = batches[1:]
		if len(batch.left) > 0 {
			limited, cancel := context.WithTimeout(ctx, sealTimeout)
			batch.err = cmp.Or(batch.err, r.Judge(limited, r.fleet, r.Config.Recording, batch.left[0].From, batch.left[0].To))
			cancel()
			batch.left = batch.left[1:]
		}
		if len(batch.left) > 0 {
			batches = append(batches, batch)
		} else {
			close(batch.done)
		}
	}
}
