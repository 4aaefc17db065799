package members

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/platform/kube/api"
	storeapi "reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/roster"
)

// Agents state no time until a controller has compared the cluster's labelled pods with the roster; see inventory.Census.
// So no time is sealed without a node, even one that came while no controller ran, or that the recorders have forgotten.

const (
	// censusReach is how long after its end a life is repeated, for agents that have been cut off.
	censusReach = time.Hour
	// mostUnawaited keeps a census within the size of a notice. Beyond that the lives go as one, with no name.
	mostUnawaited = 64
	// overlap is how long a controller that has missed some time leaves the agents to state it by another's census.
	overlap = 3 * time.Second

	causeUnawaited = "its pod is labelled, and ran before its node was on the roster"
)

// takeCensus declares the nodes that need it, and then posts a census. The nodes and pods must be current through a time.
func (k *Keeper) takeCensus(ctx context.Context, through time.Time, nodes []api.Node, labelled []api.Pod) error {
	k.history.Update(labelled, time.Now(), time.Now().Add(-censusReach))
	r, err := k.declareNodes(ctx, nodes, labelled)
	k.missed = slices.DeleteFunc(k.missed, func(g api.Gap) bool { return time.Since(g.To) > censusReach })
	if err != nil || through.IsZero() || len(k.missed) > 0 && through.Before(k.missed[len(k.missed)-1].To.Add(overlap)) {
		return err
	}
	now, err := k.Roster.AgreedNow(ctx)
	if err != nil {
		return err
	}
	clock := inventory.Clock{Wall: time.Now(), Fleet: now}
	census := inventory.Census{Through: clock.Instant(through), Unawaited: unawaited(k.history.Lives(), r, clock)}
	for _, g := range k.missed {
		census.Unwatched = append(census.Unwatched, format.MissingLife{From: max(1, clock.Instant(g.From)), To: clock.Instant(g.To)})
	}
	value, err := json.Marshal(census)
	if err != nil {
		return err
	}
	return k.Roster.Post(ctx, &storeapi.Notice{Key: board.Census + k.Cluster, Value: value, Posted: now, Expires: now + time.Minute.Microseconds()})
}

// unawaited returns the times in which lives ran on a node before the roster came to await it. A node that the roster
// still does not await has no labelled pod left, or is not ready. It is then taken to have died when it was removed, unless it has reported an end since.
func unawaited(lives []inventory.Life, r roster.Roster, clock inventory.Clock) (missing []format.MissingLife) {
	for _, life := range lives {
		after, since := r.Unawaited(life.Host)
		if since == 0 && !life.End.IsZero() {
			if after = r.LastRemoval(life.Host); after == 0 || !life.Stopping {
				since = clock.Instant(life.End.Add(-time.Second)) // its end is rounded up
			}
		}
		m := format.MissingLife{Name: life.Name, Service: life.Service, Host: life.Host, To: since, Cause: causeUnawaited}
		m.From = max(after+1, clock.Instant(life.Start.Add(time.Second))) // its start is rounded down
		if !life.End.IsZero() {
			m.To = min(m.To, clock.Instant(life.End))
		}
		if m.From <= m.To && m.To > clock.Fleet-censusReach.Microseconds() && !life.Unreplayable && !life.Doubtful {
			missing = append(missing, m)
		}
	}
	if len(missing) <= mostUnawaited {
		return missing
	}
	slices.SortFunc(missing, func(a, b format.MissingLife) int { return int(b.To - a.To) })
	rest := format.MissingLife{From: missing[mostUnawaited].From, To: missing[mostUnawaited].To, Cause: "labelled pods ran before their nodes were on the roster"}
	for _, m := range missing[mostUnawaited:] {
		rest.From = min(rest.From, m.From)
	}
	return append(missing[:mostUnawaited], rest)
}
