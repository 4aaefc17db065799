package recorder

import (
	"context"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/splice"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

// confirmWait is how long the other recorders have to answer. What they do not give in time is stored as payload.
const confirmWait = 400 * time.Millisecond

// Confirm keeps claims only in memory. For an agent, it also asks every other recorder.
func (r *recorder) Confirm(ctx context.Context, request *api.ConfirmRequest) (*api.ConfirmResponse, error) {
	r.claims.Add(splice.ParseClaims(request.Claims), r.clock.Wall())
	found, missing := r.claims.Find(splice.ParseMessages(request.Wanted))
	answer := &api.ConfirmResponse{Claims: splice.Encode(found)}
	if len(missing) == 0 || callerOf(ctx).Role != config.RoleAgent {
		return answer, nil
	}
	ctx, cancel := context.WithTimeout(ctx, confirmWait)
	defer cancel()
	others := r.allOthers()
	onward, theirs := &api.ConfirmRequest{Wanted: splice.Encode(missing)}, make([][]byte, len(others))
	var asking sync.WaitGroup
	for i, other := range others {
		asking.Go(func() {
			reply, _ := other.Confirm(ctx, onward) // one that fails has none
			theirs[i] = reply.GetClaims()
		})
	}
	asking.Wait()
	answer.Claims = append(answer.Claims, slices.Concat(theirs...)...)
	return answer, nil
}

// allOthers returns the fleet's other recorders, of every group.
func (r *recorder) allOthers() (all []*client.Recorder) {
	for _, cluster := range r.fleet.Clusters {
		for _, group := range cluster.Groups() {
			all = append(all, group.Recorders...)
		}
	}
	return slices.DeleteFunc(all, func(other *client.Recorder) bool { return other.Name == r.Name })
}
