package check

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// On workers, each stretch is joined by one task. That has each host's segments scanned by a worker of the host's cluster, which
// keeps their ends for the neighbouring stretches. So no log leaves its cluster, and only a tenth as many bytes are sent in its place.
//
// Invariant: the scans and the joins are those of Window. So the tasks' counts add up to the pulled window's.

// A hostStretch is the segments that one task scans.
type hostStretch struct {
	Host     hostid.ID
	Stretch  int
	Segments []window.SegmentID
	Events   uint64
	Extract  format.Hash
}

// joinArgs name the bare plan and the list of hostStretches, which names all that is read by its hash.
type joinArgs struct {
	Bare, Hosts format.Hash
	Stretch     int
	AsRecorded  bool
}

// passed is what some segments add to a report.
type passed struct {
	Tally  tally
	Chunks []window.ChunkSize
	Clocks map[window.SegmentID]window.Clock // at the first of each process's
}

// Deal is Window for a plan that has been ordered and cut, whose data the dealer's tasks fetch.
func Deal(ctx context.Context, dealer *task.Dealer, plan *window.Manifest, progress func(done, events uint64)) (*Report, error) {
	return deal(ctx, dealer, plan, progress, threshold.Of.LeastChecked, false)
}

// DealAsRecorded is Deal for a plan that has been cut and not ordered.
func DealAsRecorded(ctx context.Context, dealer *task.Dealer, plan *window.Manifest, progress func(done, events uint64)) (*Report, error) {
	report, err := deal(ctx, dealer, plan, progress, threshold.Of.LeastChecked, true)
	if err != nil {
		return nil, err
	}
	// Only pairing tells a recorded peer behind a proxy from the outside.
	report.AsRecorded, report.Order, report.Outside, report.Named, report.Inputs = true, Order{Basis: Unknown}, nil, nil, 0
	return report, nil
}

func deal(ctx context.Context, dealer *task.Dealer, plan *window.Manifest, progress func(done, events uint64), least uint64, asRecorded bool) (*Report, error) {
	if err := cmp.Or(plan.Whole(), joins(plan)); err != nil {
		return nil, err
	}
	stretches := stretchesOf(plan, least)
	args, err := share(ctx, dealer, plan, stretches)
	if err != nil {
		return nil, err
	}
	tasks := make([]task.Task[joinArgs], len(stretches))
	for i, segments := range stretches {
		// Its result is stored in the cluster that it runs in, so that is always the same.
		args.Stretch, args.AsRecorded = i, asRecorded
		tasks[i] = task.Task[joinArgs]{
			Args: args, Name: fmt.Sprint("check from epoch ", segments[0].Epoch), Cluster: segments[uint64(segments[0].Epoch)%uint64(len(segments))].Process.Cluster,
			Weight: eventsOf(segments), Cores: coresToJoin, Leads: true, Priority: task.Prerequisite,
		}
	}

	var sum tally
	sizes, counted, clocks := window.Sizes{Table: plan.TableBytes()}, map[format.Hash]bool{}, map[window.SegmentID]window.Clock{}
	err = joinStretch.Run(ctx, dealer, tasks, task.Hooks[passed]{Progress: progress, Done: func(_ int, p passed, _ string) error {
		sum.add(p.Tally)
		maps.Copy(clocks, p.Clocks)
		for _, chunk := range p.Chunks {
			if !counted[chunk.Hash] {
				counted[chunk.Hash] = true
				sizes.Add(chunk.Sizes)
			}
		}
		return nil
	}})
	if err != nil {
		return nil, err
	}
	oneClock := !slices.ContainsFunc(plan.Processes, func(p *window.Process) bool {
		return clocks[p.Segments[0].ID()] != clocks[plan.Processes[0].Segments[0].ID()]
	})
	unread := sum.unread(plan, func(s *window.Segment) window.Contents { return s.Contents })
	report := newReport(plan, len(plan.Processes), sum.Counts, orderOf(plan, oneClock, unread), sizes)
	report.Tasks = dealer.Accounts()
	return report, nil
}

// coresToJoin keeps a worker to a few joins at once, each of which holds the ends of three stretches.
const coresToJoin = 2

// share makes the plan available to tasks.
func share(ctx context.Context, dealer *task.Dealer, plan *window.Manifest, stretches [][]*window.Segment) (joinArgs, error) {
	type group struct {
		hostStretch
		segments []*window.Segment
		binaries map[*window.Process]bool // each is measured by the first task that has it
	}
	var groups []*group
	measured := map[string]bool{}
	for i, segments := range stretches {
		for j, s := range segments {
			if j == 0 || s.Process.HostID() != segments[j-1].Process.HostID() {
				groups = append(groups, &group{hostStretch: hostStretch{Host: s.Process.HostID(), Stretch: i}, binaries: map[*window.Process]bool{}})
			}
			g := groups[len(groups)-1]
			g.segments, g.Segments, g.Events = append(g.segments, s), append(g.Segments, s.ID()), g.Events+s.Events()
			if p := s.Process; s == p.Segments[0] && !measured[fmt.Sprint(p.Executable)] {
				measured[fmt.Sprint(p.Executable)], g.binaries[p] = true, true
			}
		}
	}
	err := parallel.Each(ctx, groups, func(g *group) error {
		extract, err := plan.Extract(g.segments, func(p *window.Process) bool { return g.binaries[p] })
		g.Extract = dealer.Share(extract)
		return err
	})
	if err != nil {
		return joinArgs{}, err
	}
	bare, err := plan.Bare()
	if err != nil {
		return joinArgs{}, err
	}
	hosts := make([]hostStretch, len(groups))
	for i, g := range groups {
		hosts[i] = g.hostStretch
	}
	listed, err := json.Marshal(hosts) // gob's bytes differ from one process to another, and a stored result goes by their hash
	return joinArgs{Bare: dealer.Share(bare), Hosts: dealer.Share(listed)}, err
}

func parseHosts(listed []byte) (hosts []hostStretch, err error) {
	err = json.Unmarshal(listed, &hosts)
	return hosts, err
}

var joinStretch = task.Define("check.join", func(ctx context.Context, env *task.Env, a joinArgs) (passed, error) {
	id := format.Sum(fmt.Append(nil, "check ", a))
	if stored, ok := env.Recall(ctx, id); ok {
		if p, err := task.Decode[passed](stored); err == nil {
			return p, nil
		}
	}
	p, err := a.join(ctx, env)
	if err != nil {
		return p, err
	}
	stored, err := task.Encode(p)
	if err == nil {
		env.Store(ctx, id, stored)
	}
	return p, err
})

func (a joinArgs) join(ctx context.Context, env *task.Env) (p passed, _ error) {
	dealer := env.Fleetwide()
	w, err := task.Parsed(ctx, env, a.Bare, window.ParseBare)
	if err != nil {
		return p, err
	}
	hosts, err := task.Parsed(ctx, env, a.Hosts, parseHosts)
	if err != nil {
		return p, err
	}
	// Nearly every message has its other end in the same stretch, or in one beside it. Any other is scanned when it is asked for.
	results, taskOf := make([]func() (scanned, error), len(hosts)), map[window.SegmentID]int{}
	var round []task.Task[scanArgs]
	var dealt []int
	for i, h := range hosts {
		t := task.Task[scanArgs]{
			Args: scanArgs{a.Bare, h.Extract, h.Stretch != a.Stretch}, Name: "check " + h.Host.Name,
			Cluster: h.Host.Cluster, Affinity: h.Host.Name, Priority: task.Prerequisite,
		}
		if !t.Args.OnlyGiven { // its own go first, and its neighbours' are meanwhile scanned for those
			t.Weight = h.Events
		}
		results[i] = sync.OnceValues(func() (scanned, error) { return scanHost.One(ctx, dealer, t) })
		for _, id := range h.Segments {
			taskOf[id] = i
		}
		if max(h.Stretch-a.Stretch, a.Stretch-h.Stretch) <= 1 {
			round, dealt = append(round, t), append(dealt, i)
		}
	}
	p.Clocks = map[window.SegmentID]window.Clock{}
	err = scanHost.Run(ctx, dealer, round, task.Hooks[scanned]{
		Progress: func(done, total uint64) { env.Progress(done, total+total/4) },
		Done: func(i int, s scanned, _ string) error {
			results[dealt[i]] = func() (scanned, error) { return s, nil }
			return nil
		},
	})
	if err != nil {
		return p, err
	}
	var own []*window.Segment
	for i, h := range hosts {
		if h.Stretch != a.Stretch {
			continue
		}
		s, _ := results[i]() // it has been dealt
		p.Tally.add(s.Own.Tally)
		p.Chunks = append(p.Chunks, s.Own.Chunks...)
		for _, id := range h.Segments {
			own = append(own, w.Process(id.Process).Segment(id.First))
		}
		maps.Copy(p.Clocks, s.Own.Clocks)
	}
	counts, err := join{window: w, asRecorded: a.AsRecorded, endsOf: func(s *window.Segment) (*ends, error) {
		result, err := results[taskOf[s.ID()]]()
		if e := result.Ends[s.ID()]; e != nil || err != nil {
			return e, err
		}
		return nil, fmt.Errorf("no worker scanned segment %v", s.ID())
	}}.run(ctx, own)
	p.Tally.Counts.add(counts)
	return p, err
}

type scanArgs struct {
	Bare, Extract format.Hash
	OnlyGiven     bool // the asker joins another stretch
}

type scanned struct {
	Own  passed
	Ends map[window.SegmentID]*ends
}

var scanHost = task.Define("check.host", func(ctx context.Context, env *task.Env, a scanArgs) (scanned, error) {
	fetch := sync.OnceValues(func() (*window.Window, error) { return a.fetch(ctx, env) })
	if !a.OnlyGiven { // it usually comes first; those who wait for what is being kept hold cores, so it can lend its own only beforehand
		if err := env.Fetching(ctx, func() error { _, err := fetch(); return err }); err != nil {
			return scanned{}, err
		}
	}
	s, err := task.Keep(ctx, env, fmt.Sprint("ends ", a.Bare, a.Extract), func(string) (scanned, int64, error) {
		w, err := fetch()
		if err != nil {
			return scanned{}, 0, err
		}
		return scanExtract(ctx, w)
	})
	if err != nil || !a.OnlyGiven {
		return s, err
	}
	given := scanned{Ends: map[window.SegmentID]*ends{}}
	for id, e := range s.Ends {
		given.Ends[id] = &ends{Given: e.Given}
	}
	return given, nil
})

func (a scanArgs) fetch(ctx context.Context, env *task.Env) (*window.Window, error) {
	bare, err := task.Parsed(ctx, env, a.Bare, window.ParseBare)
	if err != nil {
		return nil, err
	}
	extract, err := env.Shared(ctx, a.Extract)
	if err != nil {
		return nil, err
	}
	return bare.WithExtract(ctx, extract, func(m *window.Manifest) window.Source { return env.Source(m, nil) })
}

func scanExtract(ctx context.Context, w *window.Window) (s scanned, bytes int64, err error) {
	if s.Own.Chunks, err = w.MeasureEach(); err != nil {
		return s, 0, err
	}
	w.CacheLogs(cacheBytes)
	s.Ends, s.Own.Clocks = map[window.SegmentID]*ends{}, map[window.SegmentID]window.Clock{}
	table, clocks := links.New(w), w.ProcessClocks()
	for i, p := range w.Processes {
		s.Own.Clocks[p.Segments[0].ID()] = clocks[i]
		for _, segment := range p.Segments {
			e, t, err := scanSegment(ctx, w, table, segment)
			if err != nil {
				return s, 0, err
			}
			s.Own.Tally.add(t)
			s.Ends[segment.ID()], bytes = e, bytes+e.size()
		}
	}
	return s, bytes, nil
}
