package replay

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/window"
)

// A group is the goals that must run together, since some regenerate what others read. With no cached reads,
// an epoch is usually one group. With all of them, each segment is a group of its own.

// leader returns the scan that stands for s's group.
func (s *scan) leader() *scan {
	for s.joined != nil {
		if s.joined.joined != nil {
			s.joined = s.joined.joined
		}
		s = s.joined
	}
	return s
}

func (s *scan) join(other *scan) {
	if a, b := s.leader(), other.leader(); a != b {
		b.joined = a
	}
}

// groupsOf returns the groups in order of host, since a host's processes share their chunks. If there are only a few
// for each core, the longest come first instead, since the last to end decides the wait.
func groupsOf(scans []*scan) (groups [][]goal) {
	places := map[*scan]int{}
	for _, s := range scans {
		place, known := places[s.leader()]
		if !known {
			place = len(groups)
			places[s.leader()], groups = place, append(groups, nil)
		}
		groups[place] = append(groups[place], s.goal)
	}
	slices.SortStableFunc(groups, func(a, b []goal) int { return strings.Compare(a[0].segment.Process.Host, b[0].segment.Process.Host) })
	const fewPerCore = 8
	if len(groups) <= fewPerCore*runtime.GOMAXPROCS(0) {
		slices.SortStableFunc(groups, func(a, b []goal) int { return cmp.Compare(eventsOf(b), eventsOf(a)) })
	}
	return groups
}

func eventsOf(goals []goal) (events uint64) {
	for _, g := range goals {
		events += g.through + 1 - g.segment.First
	}
	return events
}

func (s *session) groupsFor(ctx context.Context, goals []goal) ([][]goal, error) {
	if s.options.batch != nil {
		return s.options.batch.groups(ctx, goals)
	}
	if err := s.window.WillReplay(ctx, goalSegments(goals)); err != nil {
		return nil, err
	}
	return plan(ctx, s.window, goals)
}

func goalSegments(goals []goal) []*window.Segment {
	segments := make([]*window.Segment, len(goals))
	for i, g := range goals {
		segments[i] = g.segment
	}
	return segments
}

// run does a job, with one group to a core at a time. If the replay leaves the recording, the error is the
// earliest *Divergence, whatever the order in which the processes happened to run.
func (s *session) run(ctx context.Context, j job) error {
	groups, err := s.groupsFor(ctx, j.goals)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var first *Divergence
	running, stopped := errgroup.WithContext(ctx)
	for _, goals := range groups {
		if s.groups.Acquire(stopped, 1) != nil {
			break
		}
		running.Go(func() error {
			defer s.groups.Release(1)
			s.running.Add(1)
			defer s.running.Add(-1)
			err := s.runGroup(stopped, j, goals)
			d, diverged := errors.AsType[*Divergence](err)
			if !diverged {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if d.before(first) {
				first = d
			}
			return nil
		})
	}
	switch err := running.Wait(); {
	case err != nil:
		return err
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case first != nil:
		return first
	}
	return nil
}
