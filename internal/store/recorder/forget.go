package recorder

import (
	"context"
	"math"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster"
	"reprise.dev/reprise/internal/threshold"
)

// forgetHosts has a large roster drop the hosts that no kept window needs, given the horizon
// of retention. An archive keeps every window, so where there has been one, only what its marks hold is dropped.
func (r *recorder) forgetHosts(ctx context.Context, kept retention.Kept, published seal.Manifest) error {
	if !r.cluster.IsMain() {
		return nil
	}
	known := r.lastManifest().Roster
	if r.Config.Archive != "" && !known.Archived { // the changes so far were made by recorders whose configs lack it
		_, err := r.awaitChange(ctx, func(ro roster.Roster) roster.Roster { return ro })
		return err
	}
	if len(known.Encode()) < threshold.Of.LargeRoster || forget(known, r.needless(kept.Horizon, kept.Pins, published)).Height() == known.Height() {
		return nil
	}
	copied, err := r.copiedByEveryGroup(ctx)
	if err != nil {
		return err
	}
	pins, err := retention.Advance(ctx, r.cluster, kept.Horizon) // so that no pin can race with this
	if err != nil {
		return err
	}
	needless := r.needless(kept.Horizon, pins, published)
	_, err = r.awaitChange(ctx, func(ro roster.Roster) roster.Roster {
		if ro.Archived {
			return forget(ro, needless.Within(0, copied))
		}
		return forget(ro, needless)
	})
	return err
}

// copiedByEveryGroup returns the time through which the archive has the whole cluster, or 0. Each group copies by the roster.
func (r *recorder) copiedByEveryGroup(ctx context.Context) (through int64, _ error) {
	if r.Config.Archive == "" || r.Archived == nil {
		return 0, nil
	}
	through = math.MaxInt64
	for _, group := range r.cluster.Groups() {
		copied, err := r.Archived(ctx, group, r.Config.Recording)
		if err != nil {
			return 0, err
		}
		through = min(through, copied.Through)
	}
	return through, nil
}

// needless returns the time from 0 on whose hosts matter to no window that can still be pulled.
func (r *recorder) needless(horizon int64, pins []retention.Pin, published seal.Manifest) seal.Stretches {
	var pinned seal.Stretches
	for _, p := range pins {
		if margin := r.marginFrom(published, p.From); p.State != retention.Removed {
			pinned = append(pinned, seal.Stretch{From: p.From - margin + 1, To: min(p.To, horizon) + margin})
		}
	}
	return pinned.With().Around(0, horizon-r.marginFrom(published, horizon))
}

// forget has a roster drop what only some needless time would need.
func forget(r roster.Roster, needless seal.Stretches) roster.Roster {
	for _, s := range needless {
		if s.From <= 0 {
			r = r.Forget(s.To)
		} else {
			r = r.ForgetWithin(roster.Gap(s))
		}
	}
	return r
}

// lastManifest returns the last manifest on this disk, or an empty one.
func (r *recorder) lastManifest() (m seal.Manifest) {
	last, err := r.disk.List(&api.ListRequest{Topic: client.TopicManifests, To: math.MaxInt64, Last: 1})
	if err == nil && len(last.Labels) > 0 {
		m, _ = seal.ParseManifest(last.Labels[0].Summary)
	}
	return m
}
