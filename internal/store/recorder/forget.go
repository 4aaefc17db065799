package recorder

import (
	"context"
	"math"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster"
)

// largeRoster is the encoded size from which a roster forgets hosts: some hundreds of them.
const largeRoster = 256 << 10

// forgetHosts has a large roster drop the hosts that left before every window that is kept, given the horizon
// of retention. An archive keeps every window, so where there has been one, only what its marks hold is dropped.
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
	var copied retention.Archived
	if r.Config.Archive != "" && r.Archived != nil {
		var err error
		if copied, err = r.Archived(ctx, r.cluster, r.Config.Recording); err != nil {
			return err
		}
	}
	pins, err := retention.Advance(ctx, r.cluster, kept.Horizon) // so that no pin can race with this
	if err != nil {
		return err
	}
	before := firstNeeded(pins)
	_, err = r.awaitChange(ctx, func(ro roster.Roster) roster.Roster {
		if ro.Archived {
			return ro.Forget(min(before, copied.Through))
		}
		return ro.Forget(before)
	})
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

// lastManifest returns the last manifest on this disk, or an empty one.
func (r *recorder) lastManifest() (m seal.Manifest) {
	last, err := r.disk.List(&api.ListRequest{Topic: client.TopicManifests, To: math.MaxInt64, Last: 1})
	if err == nil && len(last.Labels) > 0 {
		m, _ = seal.ParseManifest(last.Labels[0].Summary)
	}
	return m
}
