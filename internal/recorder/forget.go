package recorder

import (
	"context"

	"reprise.dev/reprise/internal/retention"
	"reprise.dev/reprise/internal/roster"
	"reprise.dev/reprise/internal/seal"
)

// largeRoster is the encoded size from which a roster forgets hosts: some hundreds of them.
const largeRoster = 256 << 10

// forgetHosts has a large roster drop the hosts that left before every window that is kept, given the horizon
// of retention. An archive keeps every window, so the roster says for good that there has been one.
func (r *recorder) forgetHosts(ctx context.Context, kept retention.Kept, published seal.Manifest) error {
	known := r.lastManifest().Roster
	if r.Config.Archive != "" && !known.Archived { // the changes so far were made by recorders whose configs lack it
		_, err := r.awaitChange(ctx, func(ro roster.Roster) roster.Roster { return ro })
		return err
	}
	firstNeeded := func(pins []retention.Pin) int64 {
		first := firstKept(kept.Horizon, pins)
		return first - r.marginFrom(published, first)
	}
	if len(known.Encode()) < largeRoster || known.Forget(firstNeeded(kept.Pins)).Horizon == known.Horizon {
		return nil
	}
	pins, err := retention.Advance(ctx, r.cluster, kept.Horizon) // so that no pin can race with this
	if err != nil {
		return err
	}
	before := firstNeeded(pins)
	_, err = r.awaitChange(ctx, func(ro roster.Roster) roster.Roster { return ro.Forget(before) })
	return err
}

// firstKept returns the earliest instant that can still be pulled.
func firstKept(horizon int64, pins []retention.Pin) int64 {
	for _, p := range pins {
		if p.State != retention.Removed {
			horizon = min(horizon, p.From)
		}
	}
	return horizon
}
