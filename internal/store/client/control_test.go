package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"reprise.dev/reprise/internal/store/api"
)

// A clock is a recorder that only tells one time, or is frozen if that is 0.
type clock struct {
	api.RecorderClient
	now int64
}

func (c clock) Clock(ctx context.Context, _ *api.ClockRequest) (*api.ClockResponse, error) {
	if c.now == 0 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &api.ClockResponse{Fleet: c.now}, nil
}

func TestOneWildRecorderNeverSetsTheTime(t *testing.T) {
	const right, wild = 1e15, 2e15
	for _, times := range [][]int64{{wild, right, right}, {wild, right, 0}, {1, right, right}, {wild, 0, 0}} {
		synctest.Test(t, func(t *testing.T) {
			c := new(Cluster)
			for _, now := range times {
				c.Recorders = append(c.Recorders, &Recorder{RecorderClient: clock{now: now}})
			}
			got, err := c.AgreedNow(t.Context())
			if alone := times[1] == 0; alone != errors.Is(err, ErrNoQuorum) || !alone && (got < right || got > right+5e6) {
				t.Errorf("from %v, got %d and %v", times, got, err)
			}
			Sleep(t.Context(), CallTimeout) // for the frozen calls to end
		})
	}
}
