package recorder

import (
	"context"
	"slices"
	"time"

	"reprise.dev/reprise/internal/store/retention"
)

// adoptTimeout bounds the wait for one other cluster's pins. The next sweep asks again.
const adoptTimeout = 4 * time.Second

// adoptPins copies the other clusters' pins that this one has never heard of. Those were made before it
// was added, and may reach into its time. It reports whether it found any, and is called at each sweep
// until the cluster first deletes anything.
func (s *sweeper) adoptPins(ctx context.Context, ours retention.Kept) (adopted bool) {
	if !ours.Sure {
		return false // it may have heard of a pin's removal
	}
	for _, other := range s.fleet.Clusters {
		if other == s.cluster {
			continue
		}
		reach, cancel := context.WithTimeout(ctx, adoptTimeout)
		theirs, _ := retention.Read(reach, other) // with an error, there are no pins
		cancel()
		for _, p := range theirs.Pins {
			if p.State != retention.Held || slices.ContainsFunc(ours.Pins, func(o retention.Pin) bool { return o.Key() == p.Key() }) {
				continue
			}
			adopted, ours.Pins = true, append(ours.Pins, p)
			if err := retention.Adopt(ctx, s.cluster, p); err != nil && ctx.Err() == nil {
				s.Log.Warn("cannot copy another cluster's pin; repeat 'reprise pin add'", "pin", p.Name, "error", err)
			}
		}
	}
	return adopted
}
