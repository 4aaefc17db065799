package recorder

import (
	"context"
	"encoding/json"
	"time"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/retention"
)

// announcePins keeps the ledger up to date, and tells the cluster's hosts what time their payload caches should keep, until ctx ends.
func (r *recorder) announcePins(ctx context.Context) {
	const cutsPerTurn, lifetime = 10, time.Hour
	runUp := 2 * r.Config.CheckpointEvery.Microseconds() // a longer one is replayed from its senders
	for {
		pause := cutsPerTurn * r.Config.CutEvery
		if r.ledger.Load() == nil {
			pause = min(pause, time.Second)
		}
		select {
		case <-time.After(pause):
		case <-r.pinsChanged:
		case <-ctx.Done():
			return
		}
		if !r.lockLedger(ctx) {
			return
		}
		kept, err := r.renewLedger(ctx)
		r.unlockLedger()
		now := r.clock.Now()
		if err != nil || now == 0 || !r.cluster.IsMain() {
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
