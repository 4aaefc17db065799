package recorder

import (
	"context"
	"errors"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/store/api"
)

func (r *recorder) Clock(ctx context.Context, request *api.ClockRequest) (*api.ClockResponse, error) {
	caller := callerOf(ctx)
	fromAgent := caller.Role == config.RoleAgent
	if fromAgent && request.Now != 0 && !r.clock.HearHost(caller.Host, fleettime.Claim{Now: request.Now, Unanswered: request.Unanswered}) {
		return nil, unavailable(errors.New("it is asking its other hosts whether it has been paused"))
	}
	return api.NewClockResponse(r.clock.Read(request.Stores && fromAgent)), nil
}
