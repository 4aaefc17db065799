package catalog

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

const (
	// shortestSlice is the least time between two seams. Each slice reads about 16 s more than its own.
	shortestSlice = time.Minute
	// staggerPerEvent spaces the starts of slices, so that every worker surveys them in one order. The first are then done with their
	// holders before the last have theirs, and a worker need not have room for all. It is a second for a minute of 2,400 processes.
	staggerPerEvent = 4 * time.Nanosecond
)

// seams returns where a long window's ordering is divided: soon after a round of checkpoints.
func (c *Catalog) seams() window.Seams {
	epoch := c.settings.CheckpointEvery
	return window.Seams{Every: ((shortestSlice + epoch - 1) / epoch * epoch).Microseconds(), Offset: c.checkpointRound() + window.SeamLookBack}
}

// dealsOrder reports whether tasks order a request's window, and not this process.
func (r Request) dealsOrder(ctx context.Context, m *window.Manifest) bool {
	return r.Dealer != nil && (r.opened != nil || m.CountEvents(m.From, m.To) >= threshold.Of.FewestDealt) && (r.OnWorker || r.Dealer.HasWorkers(ctx))
}

// An orderProgress is how far each task of one stage of ordering has got, as a share of 1.
type orderProgress struct {
	mu     sync.Mutex
	shares []float64
}

// add counts one more task, and returns the hook for its progress.
func (p *orderProgress) add(tell func(percent, tasks int)) func(done, total uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := len(p.shares)
	p.shares = append(p.shares, 0)
	return func(done, total uint64) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.shares[own] = float64(done) / float64(total)
		sum := 0.0
		for _, share := range p.shares {
			sum += share
		}
		tell(int(100*sum)/len(p.shares), len(p.shares))
	}
}

func (r Request) orderer() window.Orderer {
	var mu sync.Mutex
	var next time.Time // when another may begin
	stages := map[bool]*orderProgress{false: {}, true: {}}
	return func(ctx context.Context, t *window.OrderTask) (o *window.Ordering, _ error) {
		progress := stages[t.OnlyLinks()].add(func(percent, tasks int) {
			if r.Ordered != nil {
				r.Ordered(t.OnlyLinks(), percent, tasks)
			}
		})
		encoded, err := t.Encode()
		if err != nil {
			return nil, err
		}
		mu.Lock()
		wait := max(time.Until(next), 0)
		next = time.Now().Add(wait + time.Duration(t.Events())*staggerPerEvent)
		mu.Unlock()
		if !client.Sleep(ctx, wait) {
			return nil, context.Cause(ctx)
		}
		// A result is stored in its worker's cluster, so the same task must go to the same one.
		plan, key := t.Plan(), encoded.Key()
		var cluster string
		if n := len(plan.Processes); n > 0 {
			cluster = plan.Processes[int(binary.LittleEndian.Uint32(key[:]))%n].Cluster
		}
		err = orderKind.Run(ctx, r.Dealer, []task.Task[window.EncodedOrderTask]{{
			Args: encoded, Name: "order from " + window.Time(plan.From).Format(time.TimeOnly), Cluster: cluster,
			Weight: t.Events(), Cores: coresToOrder(t.Events()), Leads: true, Priority: task.Prerequisite,
		}}, task.Hooks[*window.Ordering]{Progress: progress, Done: func(_ int, found *window.Ordering, _ string) error {
			o = found
			return nil
		}})
		return o, err
	}
}

// coresToOrder stands for the memory that a slice takes, since its task holds every message. Its sweep has one core.
func coresToOrder(events uint64) int {
	const eventsPerCore = 30_000_000 // which have taken up to 1 GB
	return max(2, int(events/eventsPerCore))
}

var orderKind = task.Define("order", order)

// order runs an OrderTask, unless its result is stored. Each host's logs are read by a worker of its own cluster, which holds them between questions.
func order(ctx context.Context, env *task.Env, encoded window.EncodedOrderTask) (*window.Ordering, error) {
	t, err := encoded.Parse()
	if err != nil {
		return nil, err
	}
	if stored, ok := env.Recall(ctx, encoded.Key()); ok {
		if o, err := task.Decode[*window.Ordering](stored); err == nil && t.Admits(o) {
			return t.Needed(o), nil
		}
	}
	const scale = 1000
	dealer, rounds, left := env.Fleetwide(), 0, uint64(scale)
	o, err := t.RunApart(func(setting, common []byte, questions []window.HolderQuestion) ([][]byte, error) {
		asked := holderArgs{Setting: dealer.Share(setting), IsFirst: rounds == 0}
		if common != nil {
			asked.Common = dealer.Share(common)
		}
		priority := task.Prerequisite
		if rounds == 0 { // the later rounds of other slices are short, and must not queue behind the surveys
			priority = task.Background
		}
		round, answers := make([]task.Task[holderArgs], len(questions)), make([][]byte, len(questions))
		for i, q := range questions {
			asked.Logs, asked.Asks = q.Logs, q.Asks
			round[i] = task.Task[holderArgs]{Args: asked, Name: "order " + q.Host, Cluster: q.Cluster, Affinity: q.Host, Weight: q.Events, Priority: priority}
		}
		// Nobody knows how many rounds there will be. Each stands for a third of what is left.
		before := scale - left
		left, rounds = left*2/3, rounds+1
		progress := func(done, total uint64) { env.Progress(before+(scale-left-before)*done/total, scale) }
		return answers, holderKind.Run(ctx, dealer, round, task.Hooks[[]byte]{Progress: progress, Done: func(i int, answer []byte, _ string) error {
			answers[i] = answer
			return nil
		}})
	})
	if err != nil {
		return nil, err
	}
	if stored, err := task.Encode(o); err == nil {
		env.Store(ctx, encoded.Key(), stored)
	}
	return t.Needed(o), nil
}

// holderArgs are a window.HolderQuestion, with what its round shares. Common may be zero.
type holderArgs struct {
	Setting, Common format.Hash
	Logs, Asks      []byte
	IsFirst         bool // so nobody holds the logs yet
}

var holderKind = task.Define("order.host", func(ctx context.Context, env *task.Env, a holderArgs) (_ []byte, err error) {
	sourceOf := window.SourceOf(func(m *window.Manifest) window.Source { return env.Source(m, nil) })
	if a.IsFirst { // not while it is being kept, since those who wait for that hold cores
		err := env.Fetching(ctx, func() (err error) {
			sourceOf, err = window.FetchToHold(ctx, a.Logs, sourceOf)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	var common *pairing.Common
	if !a.Common.IsZero() {
		if common, err = task.Parsed(ctx, env, a.Common, pairing.ParseCommon); err != nil {
			return nil, err
		}
	}
	held, err := task.KeepForJob(ctx, env, fmt.Sprint("held logs ", a.Setting, format.Sum(a.Logs)), func(string) (*window.HeldLogs, int64, error) {
		setting, err := task.Parsed(ctx, env, a.Setting, window.ParseOrderSetting)
		if err != nil {
			return nil, 0, err
		}
		held, err := setting.Hold(ctx, a.Logs, sourceOf)
		if err != nil {
			return nil, 0, err
		}
		return held, held.Size(), nil
	})
	if err != nil {
		return nil, err
	}
	return held.Answer(ctx, a.Asks, common, sourceOf)
})

var cutKind = task.Define("cut", func(ctx context.Context, env *task.Env, t window.CutTask) ([]window.CutPart, error) {
	return t.Run(ctx, func(m *window.Manifest) window.Source { return env.Source(m, nil) })
})

// Cutter returns one that runs its tasks on a dealer's workers.
func Cutter(dealer *task.Dealer) window.Cutter {
	return func(ctx context.Context, all []window.CutTask) ([][]window.CutPart, error) {
		return cut(ctx, dealer, all)
	}
}

func cut(ctx context.Context, dealer *task.Dealer, all []window.CutTask) ([][]window.CutPart, error) {
	round, results := make([]task.Task[window.CutTask], len(all)), make([][]window.CutPart, len(all))
	for i, t := range all {
		round[i] = task.Task[window.CutTask]{Args: t, Name: "cut " + t.Host, Cluster: t.Cluster, Near: t.Host, Weight: uint64(len(t.Parts)), Priority: task.Prerequisite}
	}
	return results, cutKind.Run(ctx, dealer, round, task.Hooks[[]window.CutPart]{Done: func(i int, cut []window.CutPart, _ string) error {
		results[i] = cut
		return nil
	}})
}
