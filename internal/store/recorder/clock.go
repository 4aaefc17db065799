package recorder

import (
	"context"
	"errors"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

func (r *recorder) Clock(ctx context.Context, request *api.ClockRequest) (*api.ClockResponse, error) {
	caller := callerOf(ctx)
	fromAgent := caller.Role == config.RoleAgent
	claims := request.Now != 0 && (fromAgent || caller.Role == config.RoleRecorder) // other groups' recorders count as one host, with no name
	if claims && !r.clock.HearHost(caller.Host, fleettime.Claim{Now: request.Now, Steady: request.Steady, Told: request.Told}) {
		return nil, unavailable(errors.New("the caller's clock is far ahead, and the recorders have yet to hear from enough hosts whether they were paused"))
	}
	return api.NewClockResponse(r.clock.Read(request.Stores && fromAgent)), nil
}

// clockSource reads another recorder's clock. One of another group also tells its main group if its hosts have run ahead.
func (r *recorder) clockSource(other *client.Recorder, source int) fleettime.Source {
	if r.cluster.IsMain() {
		return other.ReadClock
	}
	return func(ctx context.Context) (fleettime.Reading, error) {
		return other.CompareClock(ctx, r.clock.RelayedClaim(source))
	}
}
