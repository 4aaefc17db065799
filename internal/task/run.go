package task

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
)

// A run is one list of tasks on its way to being done. One goroutine holds all its state, and each attempt has a goroutine
// that only reports back. placement.go decides where a task goes; this file decides what follows from an attempt's end.
//
// Invariant: a task that is not done is either waiting, or has an attempt that is not overdue on a worker that answers.
// Each failure narrows where it may go, and the last place is this process, whose answer is final. So a run always ends.
// A worker's refusal, error or panic ends a run only if it is a Mistake, or if this process has no room for the task.

const (
	// tick is how often a run looks for silent workers and overdue attempts.
	tick = 100 * time.Millisecond
	// maxLosses is how many connections a task may see break before it is suspected of killing its workers.
	maxLosses = 4
	// maxFailures is how many workers may fail a task, before it comes to this process. One that is only unfit does not
	// count, unless the task leads: each leader has tried all the others.
	maxFailures = 2
	// A worker that is unfit for unfitInARow tasks gets none for unfitFor. Otherwise, failing fast, it would be dealt the whole list.
	unfitInARow = 3
	unfitFor    = 15 * time.Second
)

// Here is the name of the command's own process, as a worker.
const Here = "here"

// An item is a task, and what has become of it.
type item struct {
	Call
	index                         int
	name, cluster, affinity, near string
	leads                         bool
	weight                        uint64
	notHere                       error
	*streams

	waiting  bool
	done     bool
	attempts []*attempt // those under way
	excluded []string   // the workers that it may not go to
	losses   int
	lostOn   []string // the workers of those, each once
	needs    NoRoom   // the most that a worker has refused
	failures int
	failure  *Failure // the latest
	untold   []string // the failures that the user hears of only if another machine succeeds
}

// An attempt is one run of a task by one worker.
type attempt struct {
	*item
	on     Status
	began  time.Time
	cancel context.CancelFunc
	output attemptOutput

	fraction atomic.Uint64 // the bits of a float64
	heard    atomic.Int64  // when it last showed progress, as the time since it began

	answered  time.Time // when its worker was last known to answer
	withdrawn bool      // it has been cancelled in favour of another

	outcome Outcome
	err     error
}

type run struct {
	dealer   *Dealer
	pool     Pool // or nil
	here     Status
	progress func(done, total uint64)
	deliver  func(i int, result []byte, worker string) error

	queues   map[string][]*item // by cluster, the heaviest first: the waiting tasks that any of its workers may have
	piles    map[string][]*pile // by cluster, the heaviest first: those that belong at one of its workers
	choosy   []*item            // the other waiting tasks
	running  map[*attempt]bool
	load     map[Worker]int // the cores that its attempts ask of each
	unfit    map[string]*unfitness
	wanted   map[string]int // by cluster, as the pool was last told
	ended    chan *attempt
	more     <-chan []*item // nil once the list is whole
	left     int
	refused  error // why some task can run nowhere
	reported uint64

	ticked, stalled time.Time // see wasStalled

	total, finished uint64        // weights
	spent           time.Duration // by the attempts that finished that weight
	samples         int
}

type unfitness struct {
	inARow int
	until  time.Time
}

func newRun(d *Dealer, progress func(done, total uint64), deliver func(int, []byte, string) error) *run {
	cores := runtime.GOMAXPROCS(0)
	return &run{
		dealer: d, pool: d.pool, progress: progress, deliver: deliver,
		here:   Status{Worker: &localWorker{d, NewGate(cores)}, Name: Here, State: Ready, Cores: cores},
		queues: map[string][]*item{}, piles: map[string][]*pile{}, running: map[*attempt]bool{}, load: map[Worker]int{}, unfit: map[string]*unfitness{},
		wanted: map[string]int{}, ended: make(chan *attempt),
	}
}

func heaviestFirst(a, b *item) int { return cmp.Compare(b.weight, a.weight) }

// add makes some tasks wait, with any that do already.
func (r *run) add(items []*item) {
	keyOf := func(it *item) [3]string { return [3]string{it.cluster, it.affinity, it.near} }
	piles := map[[3]string]*pile{}
	for _, all := range r.piles {
		for _, p := range all {
			piles[keyOf(p.items[0])] = p
		}
	}
	slices.SortStableFunc(items, heaviestFirst)
	for _, it := range items {
		if it.leads {
			for name := range r.dealer.failedLeaders.Range {
				it.excluded = append(it.excluded, name.(string))
			}
		}
		r.left, r.total, it.waiting = r.left+1, r.total+it.weight, true
		switch key := keyOf(it); {
		case it.excluded != nil:
			r.choosy = append(r.choosy, it)
		case it.affinity == "" && it.near == "":
			r.queues[it.cluster] = append(r.queues[it.cluster], it)
		case piles[key] == nil:
			piles[key] = &pile{items: []*item{it}}
			r.piles[it.cluster] = append(r.piles[it.cluster], piles[key])
		default:
			piles[key].items = append(piles[key].items, it)
		}
	}
	for _, queue := range r.queues {
		slices.SortStableFunc(queue, heaviestFirst)
	}
	for _, p := range piles {
		slices.SortStableFunc(p.items, heaviestFirst)
	}
}

// A localWorker runs one list's tasks in this process. Its gate is its own, since a task may run a list itself.
type localWorker struct {
	dealer *Dealer
	gate   *Gate
}

func (w *localWorker) Run(ctx context.Context, call Call, l Listener) (Outcome, error) {
	return w.dealer.here.run(ctx, call, l, w.dealer.job, w.gate, w.dealer.shared)
}

// finish runs the list. When it returns, no attempt is under way.
func (r *run) finish(ctx context.Context) error {
	if r.left == 0 && r.more == nil {
		return ctx.Err()
	}
	ctx, cancel := context.WithCancel(ctx)
	r.dealer.runs.Add(1)
	defer func() {
		cancel()
		r.dealer.runs.Add(-1)
		for len(r.running) > 0 {
			r.retire(<-r.ended)
		}
		r.queues, r.piles, r.choosy = nil, nil, nil
		r.want()
	}()
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for r.left > 0 || r.more != nil {
		view, changed := r.view()
		if r.deal(ctx, view); r.refused != nil {
			return r.refused
		}
		select {
		case a := <-r.ended:
			r.retire(a)
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			if err := r.conclude(a); err != nil {
				return err
			}
		case <-ticker.C:
			r.rescue(ctx, view)
			r.want()
			r.report()
		case items, open := <-r.more:
			if r.add(items); !open {
				r.more = nil
			}
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	r.report()
	return nil
}

// view returns the pool's, with the workers that are unfit marked as silent.
func (r *run) view() (View, <-chan struct{}) {
	if r.pool == nil {
		return View{}, nil
	}
	view, changed := r.pool.View()
	for i, s := range view.Workers {
		if u := r.unfit[s.Name]; u != nil && time.Now().Before(u.until) {
			view.Workers[i].State = Silent
		}
	}
	return view, changed
}

// start begins an attempt.
func (r *run) start(ctx context.Context, it *item, on Status) {
	a := &attempt{item: it, on: on, began: time.Now(), answered: time.Now()}
	ctx, a.cancel = context.WithCancel(ctx)
	it.waiting, it.attempts = false, append(it.attempts, a)
	r.running[a] = true
	r.load[on.Worker] += coresOf(it.Call, on.Cores)
	r.dealer.count(on, it.Priority, 1)
	hear := func() {
		a.heard.Store(int64(time.Since(a.began)))
		r.dealer.moves.Add(1)
	}
	hear()
	output, notes := it.open(hear)
	a.output = output
	progress := func(fraction float64) {
		if bits := math.Float64bits(min(max(fraction, 0), 1)); a.fraction.Swap(bits) != bits {
			hear()
		}
	}
	call := it.Call
	if it.leads {
		view, _ := r.view()
		call.Seen = map[string]State{}
		for _, s := range view.Workers {
			if state, known := call.Seen[s.Name]; !known || state != Ready { // it may have two links
				call.Seen[s.Name] = s.State
			}
		}
	}
	go func() {
		a.outcome, a.err = on.Run(ctx, call, Listener{Progress: progress, Queued: hear, Output: output, Notes: notes})
		r.ended <- a
	}()
}

// retire forgets an attempt that has ended, and accounts for its time.
func (r *run) retire(a *attempt) {
	a.cancel()
	delete(r.running, a)
	a.attempts = slices.DeleteFunc(a.attempts, func(other *attempt) bool { return other == a })
	r.load[a.on.Worker] -= coresOf(a.Call, a.on.Cores)
	r.dealer.count(a.on, a.Priority, -1)
	taken := !a.done && a.err == nil
	a.output.end(taken)
	r.dealer.account(a, taken)
}

// conclude acts on an attempt's end. Its error is the run's.
func (r *run) conclude(a *attempt) error {
	it, name := a.item, a.on.Name
	if it.done {
		return nil
	}
	if err := it.outputError(); err != nil {
		return err
	}
	if a.err == nil {
		delete(r.unfit, name)
		it.done, it.Args, r.left = true, nil, r.left-1
		r.finished, r.spent, r.samples = r.finished+it.weight, r.spent+time.Since(a.began), r.samples+1
		for _, other := range it.attempts {
			other.cancel()
		}
		for _, text := range it.untold {
			r.dealer.SayOnce(text, "%s", text)
		}
		return r.deliver(it.index, a.outcome.Result, name)
	}
	failure, failed := errors.AsType[*Failure](a.err)
	switch {
	case a.withdrawn:
	case a.on.Worker == r.here.Worker:
		return a.err
	case !failed:
		if it.losses++; !slices.Contains(it.lostOn, name) {
			it.lostOn = append(it.lostOn, name)
		}
		r.dealer.SayOnce("lost "+name, "Worker %s was lost, and its tasks are dealt again: %v", name, a.err)
	case failure.Mistaken && it.isMistaken():
		return failure
	default:
		r.noteFailure(it, name, failure)
	}
	if len(it.attempts) == 0 {
		r.requeue(it)
	}
	return nil
}

func (it *item) isMistaken() bool { return it.failure != nil && it.failure.Mistaken }

// noteFailure narrows where a task may go, after it has failed on a worker.
func (r *run) noteFailure(it *item, name string, failure *Failure) {
	it.excluded, it.failure = append(it.excluded, name), failure
	room, lacksRoom := errors.AsType[*NoRoom](failure)
	if lacksRoom && room.Need > it.needs.Need {
		it.needs = *room
	}
	if !lacksRoom && (!failure.Unfit || it.leads) {
		it.failures++
	}
	if it.leads && !lacksRoom && !failure.Mistaken {
		r.dealer.failedLeaders.Store(name, true)
	}
	if !failure.Unfit || lacksRoom {
		it.untold = append(it.untold, fmt.Sprintf("Worker %s failed where another machine did not: %v", name, failure))
		return
	}
	r.noteUnfit(name)
	r.dealer.SayOnce("unfit "+name, "Worker %s failed, and its task is dealt again: %v", name, failure)
}

func (r *run) noteUnfit(name string) {
	if r.unfit[name] == nil {
		r.unfit[name] = new(unfitness)
	}
	u := r.unfit[name]
	if u.inARow++; u.inARow >= unfitInARow {
		u.until = time.Now().Add(unfitFor)
	}
}

func (r *run) requeue(it *item) {
	if !it.waiting {
		it.waiting, r.choosy = true, append(r.choosy, it)
	}
}

// want tells the pool how many tasks are not done.
func (r *run) want() {
	if r.pool == nil {
		return
	}
	now := map[string]int{}
	for cluster := range r.wanted {
		now[cluster] = 0
	}
	for cluster, queue := range r.queues {
		now[cluster] += len(queue)
	}
	for cluster, piles := range r.piles {
		now[cluster] += countPiled(piles)
	}
	for _, it := range r.choosy {
		now[it.cluster]++
	}
	for a := range r.running {
		now[a.cluster]++
	}
	for cluster, n := range now {
		r.pool.Want(cluster, n-r.wanted[cluster])
	}
	r.wanted = now
}

// report tells the hook how much is done, which never falls.
func (r *run) report() {
	if r.progress == nil {
		return
	}
	furthest := map[*item]float64{}
	for a := range r.running {
		if !a.done {
			furthest[a.item] = max(furthest[a.item], math.Float64frombits(a.fraction.Load()))
		}
	}
	done := r.finished
	for it, fraction := range furthest {
		done += uint64(fraction * float64(it.weight))
	}
	r.reported = max(r.reported, done)
	r.progress(r.reported, r.total)
}
