package check

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// A check is dealt to workers by epoch. Each task checks its epochs' events against the whole window, of which it
// fetches the rest only where a message leads. So the tasks' counts add up to the pulled window's.

// leastEvents is how many a task has at least, if its epochs are short. It is a few seconds of work.
const leastEvents = 4 << 20

type share struct {
	Window window.Skeleton
	Epochs []int64
	First  bool // it also finds whether all processes read one clock
}

type passed struct {
	Counts
	Chunks   []window.ChunkSize
	Unread   map[format.ProcessID]format.EventID
	OneClock bool
}

// Deal is Window for a plan that has been ordered and cut, whose data the dealer's tasks fetch.
func Deal(ctx context.Context, dealer *task.Dealer, plan *window.Manifest, progress func(done, events uint64)) (*Report, error) {
	return deal(ctx, dealer, plan, progress, leastEvents)
}

func deal(ctx context.Context, dealer *task.Dealer, plan *window.Manifest, progress func(done, events uint64), least uint64) (*Report, error) {
	if err := cmp.Or(plan.Whole(), joins(plan)); err != nil {
		return nil, err
	}
	skeleton, tableBytes, err := plan.Skeleton(dealer.Share)
	if err != nil {
		return nil, err
	}
	var tasks []task.Task[share]
	for _, e := range plan.EpochsByTime() {
		if len(tasks) == 0 || tasks[len(tasks)-1].Weight >= least {
			// It reads every cluster's logs. Its result is stored in the one that it runs in, so that is always the same.
			cluster := e.Segments[uint64(e.Number)%uint64(len(e.Segments))].Process.Cluster
			tasks = append(tasks, task.Task[share]{
				Args: share{Window: skeleton, First: len(tasks) == 0}, Name: fmt.Sprint("check from epoch ", e.Number),
				Cluster: cluster, Cores: task.AllCores, Priority: task.Background,
			})
		}
		t := &tasks[len(tasks)-1]
		t.Args.Epochs = append(t.Args.Epochs, e.Number)
		for _, s := range e.Segments {
			t.Weight += s.Events()
		}
	}

	sum := passed{Unread: map[format.ProcessID]format.EventID{}, OneClock: len(tasks) == 0}
	sizes, counted := window.Sizes{Table: tableBytes}, map[format.Hash]bool{}
	err = checkShare.Run(ctx, dealer, tasks, task.Hooks[passed]{Progress: progress, Done: func(_ int, p passed, _ string) error {
		sum.add(p.Counts)
		sum.OneClock = sum.OneClock || p.OneClock
		for id, write := range p.Unread {
			if first, ok := sum.Unread[id]; !ok || write.Seq < first.Seq {
				sum.Unread[id] = write
			}
		}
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
	var unread []format.EventID
	for _, id := range slices.Sorted(maps.Keys(sum.Unread)) {
		unread = append(unread, sum.Unread[id])
	}
	report := newReport(plan, len(plan.Processes), sum.Counts, orderOf(plan, sum.OneClock, unread), sizes)
	report.Tasks = dealer.Accounts()
	return report, nil
}

var checkShare = task.Define("check.share", func(ctx context.Context, env *task.Env, s share) (passed, error) {
	id := format.Sum(fmt.Append(nil, "check ", s)) // the skeleton names all that is read, by its hash
	if stored, ok := env.Recall(ctx, id); ok {
		if p, err := task.Decode[passed](stored); err == nil {
			return p, nil
		}
	}
	p, err := s.check(ctx, env)
	if err != nil {
		return p, err
	}
	stored, err := task.Encode(p)
	if err == nil {
		env.Store(ctx, id, stored)
	}
	return p, err
})

func (s share) check(ctx context.Context, env *task.Env) (p passed, err error) {
	const fetching, whole = 500, 1000 // the first half of the progress
	var w *window.Remote
	var segments []*window.Segment
	var epochs []window.Epoch
	err = env.Fetching(ctx, func() (err error) {
		w, err = env.Remote(ctx, s.Window, func(chunks, of uint64) { env.Progress(fetching*chunks, whole*of) })
		if err != nil {
			return err
		}
		epochs = slices.DeleteFunc(w.Epochs(), func(e window.Epoch) bool { return !slices.Contains(s.Epochs, e.Number) })
		for _, e := range epochs {
			segments = append(segments, e.Segments...)
		}
		return w.Prefetch(segments)
	})
	if err != nil {
		return p, err
	}
	if p.Chunks, err = w.MeasureEach(segments); err != nil {
		return p, err
	}
	var sizes window.Sizes
	for _, chunk := range p.Chunks {
		sizes.Add(chunk.Sizes)
	}
	c := newChecker(w.Window, epochs)
	p.Counts, err = c.runSliced(ctx, sizes, func(done, events uint64) { env.Progress(fetching*events+(whole-fetching)*done, whole*events) })
	p.Unread = map[format.ProcessID]format.EventID{}
	for _, sc := range c.scans {
		if sc.unread != nil {
			p.Unread[sc.process.ID] = sc.unread[0]
		}
	}
	p.OneClock = err == nil && s.First && hasOneClock(w.Window)
	return p, cmp.Or(w.Err(), err)
}
