package recorder

import (
	"context"

	"reprise.dev/reprise/internal/retention"
	"reprise.dev/reprise/internal/roster"
)

// largeRoster is the encoded size from which a roster forgets hosts: some hundreds of them.
const largeRoster = 256 << 10

// forgetHosts has a large roster drop the hosts that left before every window that is kept, given the horizon
// of retention. An archive keeps every window, so the roster says for good that there has been one.
func (r *recorder) forgetHosts(ctx context.Context, kept retention.Kept) error {
	known := r.lastManifest().Roster
	if r.Config.Archive != "" && !known.Archived { // the changes so far were made by recorders whose configs lack it
		_, err := r.awaitChange(ctx, func(ro roster.Roster) roster.Roster { return ro })
		return err
	}
	if len(known.Encode()) < largeRoster || known.Forget(firstKept(kept.Horizon, kept.Pins)-r.keptMargin(kept)).Horizon == known.Horizon {
		return nil
	}
	pins, err := retention.Advance(ctx, r.cluster, kept.Horizon) // so that no pin can race with this
	if err != nil {
		return err
	}
	kept.Pins = pins
	before := firstKept(kept.Horizon, pins) - r.keptMargin(kept)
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
