package recorder

import (
	"context"
	"encoding/json"
	"time"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/retention"
)

// announcePins tells the cluster's hosts what time their payload caches should keep, until ctx ends.
func (r *recorder) announcePins(ctx context.Context) {
	const cutsPerTurn, lifetime = 10, time.Hour
	runUp := 2 * r.Config.CheckpointEvery.Microseconds() // a longer one is replayed from its senders
	for client.Sleep(ctx, cutsPerTurn*r.Config.CutEvery) {
		now := r.clock.Now()
		kept, err := retention.Read(ctx, r.cluster)
		if err != nil || !kept.Sure || now == 0 {
			continue
		}
		var pinned seal.Stretches
		for _, p := range kept.Pins {
			if p.State != retention.Removed {
				pinned = pinned.With(seal.Stretch{From: p.From - runUp, To: p.To})
			}
		}
		text, _ := json.Marshal(pinned) // it holds nothing that can fail
		r.post(&api.Notice{Key: board.Pinned + r.cluster.Name, Value: text, Posted: now, Expires: now + lifetime.Microseconds()})
	}
}
