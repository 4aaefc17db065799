package client

import (
	"context"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/store/api"
)

// ReadClock reads the recorder's clocks. It is a fleettime.Source.
func (r *Recorder) ReadClock(ctx context.Context) (fleettime.Reading, error) {
	return r.CompareClock(ctx, fleettime.Claim{})
}

// CompareClock is ReadClock for a node that follows the recorder, and also says what it takes the fleet's time to be.
func (r *Recorder) CompareClock(ctx context.Context, claim fleettime.Claim) (fleettime.Reading, error) {
	answer, err := r.clocks.Clock(ctx, &api.ClockRequest{Stores: r.forAgent, Now: claim.Now, Steady: claim.Steady, Told: claim.Told})
	if err != nil {
		return fleettime.Reading{}, err
	}
	reading := answer.Reading()
	reading.Loopback = r.loopback
	return reading, nil
}
