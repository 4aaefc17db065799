package recorder

import (
	"context"
	"maps"
	"slices"
	"time"

	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
)

// A recorder cannot tell its own disk from a backup, whose modes may since have been undone.
//
// Invariant: a stored mode is served again only once the hosts' own word confirms it.

// witnessTime is how long after the first host has spoken the others have to contradict it. They all speak as soon as they see a new board.
const witnessTime = 5 * time.Second

// awakenModes posts each stored mode once it is confirmed. It returns when none is left, or ctx ends.
func (r *recorder) awakenModes(ctx context.Context, dormant map[mode.Order]*api.Notice) {
	for len(dormant) > 0 && len(r.board.Read(board.ObeyedModes)) == 0 && client.Sleep(ctx, time.Second) {
	}
	for pause := witnessTime; len(dormant) > 0 && client.Sleep(ctx, pause); pause = min(2*pause, time.Minute) {
		served := mode.Gather(r.board.Read(board.Modes))
		for _, o := range mode.Confirmed(slices.Collect(maps.Keys(dormant)), served, mode.GatherObeyed(r.board.Read(board.ObeyedModes))) {
			r.post(dormant[o])
			served = append(served, o)
		}
		maps.DeleteFunc(dormant, func(o mode.Order, _ *api.Notice) bool {
			return slices.ContainsFunc(served, func(later mode.Order) bool { return later.Key() == o.Key() && later.Given >= o.Given })
		})
	}
}
