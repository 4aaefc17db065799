package inject

import (
	"context"
	"errors"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
)

// readBoard returns the time and the board of the first cluster that answers.
func readBoard(ctx context.Context, fleet *client.Fleet) (now int64, seen *board.Board, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*replyTimeout)
	defer cancel()
	type answer struct {
		now     int64
		notices []*api.Notice
		err     error
	}
	answers := make(chan answer, len(fleet.Clusters))
	for _, cluster := range fleet.Clusters {
		go func() {
			var s answer
			s.notices, s.err = cluster.Notices(ctx)
			if s.err == nil {
				s.now, s.err = cluster.Now(ctx)
			}
			answers <- s
		}()
	}
	for range fleet.Clusters {
		s := <-answers
		if err = errors.Join(err, s.err); s.err == nil {
			seen = board.New(func() int64 { return s.now })
			seen.Post(s.notices...)
			return s.now, seen, nil
		}
	}
	return 0, nil, err
}

// broadcast posts a notice in every cluster. It then shows the hosts and their receipts to confirmed, until that is
// satisfied or time runs out. Its last look includes the fenced hosts: they are not awaited, but their services may be running.
// It returns each cluster's failure to take the notice, and those whose hosts it could not list.
func broadcast(ctx context.Context, fleet *client.Fleet, notice *api.Notice, now int64, confirmed func(hosts []string, receipts *board.Board) bool) (failures []error, unlisted []string) {
	waiting, stop := context.WithTimeout(ctx, replyTimeout)
	defer stop()

	receipts := board.New(func() int64 { return now })
	hosts, failures := make([][]string, len(fleet.Clusters)), make([]error, len(fleet.Clusters))
	fenced := make([][]string, len(fleet.Clusters))
	var posting sync.WaitGroup
	for i, cluster := range fleet.Clusters {
		for _, r := range cluster.Recorders {
			go r.WatchBoard(waiting, receipts.Post)
		}
		posting.Go(func() { failures[i] = cluster.Post(waiting, notice) })
		posting.Go(func() { hosts[i], fenced[i] = members(waiting, cluster) })
	}
	posting.Wait()

	for changed := receipts.Changed(); !confirmed(slices.Concat(hosts...), receipts) && waiting.Err() == nil; {
		select {
		case <-changed:
		case <-waiting.Done():
		}
		changed = receipts.Changed()
	}
	confirmed(slices.Concat(slices.Concat(hosts, fenced)...), receipts)
	for i, cluster := range fleet.Clusters {
		if hosts[i] == nil {
			unlisted = append(unlisted, "cluster "+cluster.Name)
		}
	}
	return failures, unlisted
}

// members lists a cluster's hosts, with those that are fenced and not removed apart. The first list is nil if they cannot be learnt.
// A host that was only declared has had no agent, so it has no faults and records nothing.
func members(ctx context.Context, cluster *client.Cluster) (hosts, fenced []string) {
	roster, err := cluster.AwaitRoster(ctx)
	if err != nil {
		return nil, nil
	}
	hosts = []string{}
	for _, m := range roster.Members {
		if m.Until == 0 {
			hosts = append(hosts, m.Host)
		}
	}
	return hosts, slices.DeleteFunc(roster.Fenced(), func(host string) bool {
		latest, _ := roster.Latest(host)
		return latest.Declared || !roster.Awaits(host)
	})
}
