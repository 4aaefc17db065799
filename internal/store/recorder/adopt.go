package recorder

import (
	"context"
	"slices"
	"time"

	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/retention"
)

// adoptTimeout bounds the wait for one other cluster's pins. The next sweep asks again.
const adoptTimeout = 4 * time.Second

// adoptPins copies the other clusters' pins that this one has missed. Those were made before it
// was added, or after the backup from which it was restored. It reports whether it stored any: a full disk
// must go on deleting, or it would never have room for them.
func (s *sweeper) adoptPins(ctx context.Context, ours retention.Kept) (adopted bool) {
	if !ours.Sure {
		return false // it may have heard of a pin's removal
	}
	tried := map[retention.Key]bool{}
	for _, other := range s.otherHolders() {
		reach, cancel := context.WithTimeout(ctx, adoptTimeout)
		// A group may have no hosts of its own, and so relies on the witnesses of its cluster's others.
		witnessed := client.Listing{Complete: true}
		if other.Main() == s.cluster.Main() {
			witnessed, _ = other.List(reach, retention.TopicWitnessed, 0, 0) // with an error, it is not complete
		}
		theirs, _ := retention.Read(reach, other) // with an error, there are no pins
		cancel()
		if theirs.Sure && witnessed.Complete {
			s.pinsRead[other.Name] = true
		}
		for _, p := range theirs.Pins {
			if !ours.Missed(p) || tried[p.Key()] {
				continue
			}
			tried[p.Key()] = true
			if err := retention.Adopt(ctx, s.cluster, ours, p); err == nil {
				adopted = true
			} else if ctx.Err() == nil {
				delete(s.pinsRead, other.Name)
				s.Log.Warn("cannot copy another cluster's pin; repeat 'reprise pin add'", "pin", p.Name, "error", err)
			}
		}
	}
	return adopted
}

// otherHolders returns the other clusters' main groups, and this cluster's other groups.
func (r *recorder) otherHolders() []*client.Cluster {
	return slices.DeleteFunc(r.fleet.Groups(), func(g *client.Cluster) bool { return g == r.cluster || !g.IsMain() && g.Main() != r.cluster.Main() })
}

// awaitsPins reports whether the horizon must stay, since this recorder may have started from a backup, and some cluster or
// host may have a pin that it lacks. A cluster may never answer, so that wait ends when deletion is overdue. A full disk ends both.
func (s *sweeper) awaitsPins() bool {
	unread := len(s.pinsRead) < len(s.otherHolders()) && !s.isOverdue()
	return (unread || s.awaitingWitnesses.Load()) && s.disk.Writable() == nil
}
