package recorder

import (
	"math"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

// lostPage is how many lost chunks are listed in one answer.
const lostPage = 1024

// listLost lists the chunks that this recorder has sought on every peer in vain.
func (r *recorder) listLost(after []byte) (*api.ListResponse, error) {
	chunks, err := r.disk.Lost(after, lostPage)
	if err != nil {
		return nil, unavailable(err)
	}
	answer := &api.ListResponse{Disk: r.disk.ID(), More: len(chunks) == lostPage}
	for _, chunk := range chunks {
		item, err := r.cluster.Wrap(client.Item{ID: chunk.ID, Topic: client.TopicLost, Time: chunk.Needed})
		if err != nil {
			return nil, unavailable(err)
		}
		answer.Labels = append(answer.Labels, item.Label)
	}
	return answer, nil
}

// forgetLost stops listing the lost chunks that would have expired by now.
func (s *sweeper) forgetLost(expiry int64) error {
	chunks, err := s.disk.Lost(nil, math.MaxInt)
	for _, chunk := range chunks {
		if err == nil && chunk.Needed < expiry && !s.pinned[chunk.ID] {
			err = s.disk.ForgetLost(chunk.ID)
		}
	}
	return err
}
