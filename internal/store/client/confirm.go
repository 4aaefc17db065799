package client

import (
	"context"

	"reprise.dev/reprise/internal/splice"
	"reprise.dev/reprise/internal/store/api"
)

// Confirm posts claims to one recorder, and returns those that the fleet has of some messages.
func (c *Cluster) Confirm(ctx context.Context, claims []splice.Claim, wanted []splice.Message) ([]splice.Claim, error) {
	request := &api.ConfirmRequest{Claims: splice.Encode(claims), Wanted: splice.Encode(wanted)}
	answer, failures := first(ctx, c, 0, func(ctx context.Context, r *Recorder) (*api.ConfirmResponse, error) { return r.Confirm(ctx, request) })
	if failures != nil {
		return nil, c.failed(failures)
	}
	return splice.ParseClaims(answer.Claims), nil
}
