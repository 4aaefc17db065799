package recorder

import (
	"context"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/api"
)

func (r *recorder) Clock(ctx context.Context, request *api.ClockRequest) (*api.ClockResponse, error) {
	fromAgent := callerOf(ctx).Role == config.RoleAgent
	if fromAgent && request.Now != 0 {
		r.clock.HearHost(request.Now)
	}
	return api.NewClockResponse(r.clock.Read(request.Stores && fromAgent)), nil
}
