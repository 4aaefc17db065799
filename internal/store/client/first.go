package client

import (
	"context"
	"math"

	"reprise.dev/reprise/internal/store/api"
)

// First returns the earliest of a topic's entries, if it has any.
func (c *Cluster) First(ctx context.Context, topic string) (Listing, error) {
	listing, err := c.merge(ctx, func(ctx context.Context, r *Recorder) (*api.ListResponse, error) {
		return r.List(ctx, &api.ListRequest{Topic: topic, From: math.MinInt64, To: math.MaxInt64, First: true})
	})
	listing.Entries = listing.Entries[:min(1, len(listing.Entries))]
	return listing, err
}
