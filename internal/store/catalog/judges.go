package catalog

import (
	"context"
	"errors"
	"slices"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/threshold"
)

// The main groups keep the rosters and publish the manifests, so every host waits when they do. Where there are other groups, only
// those judge. Everyone finds the same judge for the same time from the config alone, so that nothing is judged twice.

// judgesPerEpoch is how many recorders may be asked about one epoch.
const judgesPerEpoch = 3

type judge struct {
	*client.Recorder
	group *client.Cluster
}

type judges []judge

// judgesOf lists the recorders that judge. Neighbours in the list are in different groups, and clusters if they can be.
func judgesOf(fleet *client.Fleet) (all judges) {
	var groups []*client.Cluster
	for i, more := 1, true; more; i++ {
		more = false
		for _, cluster := range fleet.Clusters {
			if own := cluster.Groups(); i < len(own) {
				more, groups = true, append(groups, own[i])
			}
		}
	}
	if groups = slices.DeleteFunc(groups, (*client.Cluster).IsDraining); len(groups) == 0 {
		groups = fleet.Clusters
	}
	for i, more := 0, true; more; i++ {
		more = false
		for _, group := range groups {
			if i < len(group.Recorders) {
				more, all = true, append(all, judge{group.Recorders[i], group})
			}
		}
	}
	return all
}

// ofThePast leaves out the first, which seals the present, if enough others remain.
func (all judges) ofThePast() judges {
	if len(all) > judgesPerEpoch {
		return all[1:]
	}
	return all
}

// place returns -1 for a recorder that is none of them.
func (all judges) place(name string) int {
	return slices.IndexFunc(all, func(j judge) bool { return j.Name == name })
}

// placesFor returns the places of an epoch's own judge, and of those that stand by. They are far apart, and so seldom fail together.
func placesFor(epoch int64, judges int) (places []int) {
	for rank := range min(judges, judgesPerEpoch) {
		places = append(places, (int(epoch%int64(judges))+rank*max(judges/judgesPerEpoch, 1))%judges)
	}
	return places
}

// askJudge calls the judge of an instant's epoch. It calls one that stands by only if that fails or falls silent, and not if it is slow.
func (c *Catalog) askJudge(ctx context.Context, v *view, at int64, call func(context.Context, *client.Recorder) error) error {
	all, failures := judgesOf(c.fleet).ofThePast(), []error{errNoJudge}
	_, end, _ := c.epochs(at, 0, 0)
	for _, place := range placesFor(end/c.settings.CheckpointEvery.Microseconds(), len(all)) {
		j := all[place]
		if v.failures[slices.Index(c.groups, j.group)] != nil || ctx.Err() != nil {
			continue
		}
		asking, giveUp := context.WithCancelCause(ctx)
		go watchJudge(asking, j.Recorder, giveUp)
		err := call(asking, j.Recorder)
		if giveUp(nil); err == nil {
			return nil
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

var errNoJudge = errors.New("no recorder could judge that time")

// watchJudge gives up on a recorder that does not even tell the time.
func watchJudge(ctx context.Context, r *client.Recorder, giveUp context.CancelCauseFunc) {
	for client.Sleep(ctx, reachTimeout/2) {
		reach, cancel := context.WithTimeout(ctx, 2*reachTimeout)
		if _, err := r.ReadClock(reach); err != nil && errors.Is(reach.Err(), context.DeadlineExceeded) {
			giveUp(errNoAnswer)
		}
		cancel()
	}
}

// isLarge reports whether the fleet has LargeFleet hosts.
func (v *view) isLarge() bool {
	hosts := 0
	for _, m := range v.manifests {
		hosts += len(seal.Sight(v.manifests, m.Cluster).Hosts())
	}
	return hosts >= threshold.Of.LargeFleet
}
