package client

import (
	"context"
	"slices"

	"reprise.dev/reprise/internal/store/api"
)

// NotInArchive is the Summary of an entry of TopicLost whose chunk the archive lacks too.
const NotInArchive = "not in the archive"

// MostVerified is how many chunks one call to Verify may name.
const MostVerified = 256

// ReportLost tells the recorders that some chunks, which summaries from one time through another name, could not be
// had. Each recorder seeks them itself, and lists as lost only those that it cannot find.
func (c *Cluster) ReportLost(ctx context.Context, ids []ID, from, to int64) error {
	for batch := range slices.Chunk(ids, MostVerified) {
		request := &api.VerifyRequest{From: from, To: to}
		for _, id := range batch {
			request.Ids = append(request.Ids, id[:])
		}
		if _, err := gather(ctx, c, func(ctx context.Context, r *Recorder) (*api.VerifyResponse, error) { return r.Verify(ctx, request) }); err != nil {
			return err
		}
	}
	return nil
}
