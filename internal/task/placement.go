package task

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// This file decides which worker gets a task, and when a task is run a second time in case its first attempt is stuck.

const (
	// depth is how many tasks a worker is given for each core, so that it fetches for one while it computes another.
	// While the list is long it gets more, since a fetch may take longer than that. At its end they would only queue.
	depth, longDepth = 2, 3
	// Once no task is waiting, an attempt is duplicated if it has taken slowdown times as long as its weight
	// suggests, and at least leastOverdue. That takes the times of leastSamples others.
	slowdown     = 3
	leastOverdue = 2 * time.Second
	leastSamples = 3
	// stuckAfter is how long any attempt may show no progress before it is duplicated, in this process if need be.
	stuckAfter = time.Minute
)

func coresOf(c Call, available int) int {
	if c.Cores == AllCores {
		return available
	}
	return min(max(c.Cores, 1), available)
}

// admits reports whether a worker may be given the task.
func (it *item) admits(s Status) bool {
	return it.fits(s) && !slices.Contains(it.excluded, s.Name) && !slices.ContainsFunc(it.attempts, func(a *attempt) bool { return a.on.Worker == s.Worker })
}

// candidates returns the workers that a task should go to: those of its cluster, failing which any, failing which this
// process. It returns none while better ones are awaited.
func (r *run) candidates(view View, it *item) []Status {
	if it.losses >= maxLosses || it.failures >= maxFailures {
		return []Status{r.here}
	}
	var near, all []Status
	for _, s := range view.Workers {
		if s.State != Silent && it.admits(s) {
			all = append(all, s)
			if s.Cluster == it.cluster {
				near = append(near, s)
			}
		}
	}
	awaited := slices.Contains(view.Awaited, it.cluster)
	if it.cluster == "" && it.affinity != "" { // the one that has its affinity may be in any cluster
		awaited = len(view.Awaited) > 0
	}
	switch {
	case len(near) > 0:
		return near
	case awaited:
		return nil
	case len(all) > 0:
		return all
	case len(view.Awaited) > 0:
		return nil
	}
	return []Status{r.here}
}

// choose returns the candidate that is to have a task now, if there is one with less than perCore tasks of this run for each core.
func (r *run) choose(candidates []Status, it *item, perCore int) (Status, bool) {
	if it.affinity != "" && len(candidates) > 0 {
		candidates = homeOf(it.affinity, candidates)
	}
	var best Status
	var least float64
	for _, s := range candidates {
		if s.State != Ready || r.load[s.Worker] >= perCore*s.Cores || !it.admits(s) && s.Worker != r.here.Worker {
			continue
		}
		all, prerequisites := r.dealer.inFlightOn(s)
		load := max(all, s.Load) + r.load[s.Worker] + 1
		if it.Priority == Prerequisite { // it waits only for others of its kind, so the rest just break a tie
			load += prerequisites * 1000
		}
		busy := float64(load) / float64(s.Cores)
		if best.Worker == nil || busy < least {
			best, least = s, busy
		}
	}
	return best, best.Worker != nil
}

// homeOf returns the one candidate that a key belongs to, by rendezvous hashing: a worker's coming or going moves only its own keys.
func homeOf(key string, candidates []Status) []Status {
	home, highest, seed := 0, uint64(0), xxh3.HashString(key)
	for i, s := range candidates {
		if score := xxh3.HashStringSeed(s.Name, seed); score >= highest {
			home, highest = i, score
		}
	}
	return candidates[home : home+1]
}

// A pile is the waiting tasks of one cluster that share an Affinity, or that are Near each other. The heaviest is first.
type pile struct{ items []*item }

func countPiled(piles []*pile) (n int) {
	for _, p := range piles {
		n += len(p.items)
	}
	return n
}

// dealPiles starts the tasks whose own workers have room. A worker that still has room has none of its own, and takes others' that are only Near.
func (r *run) dealPiles(ctx context.Context, view View, piles []*pile) []*pile {
	var byAffinity [2][]Status // the candidates are the same for all that have one, and for all that have none
	var known [2]bool
	candidatesOf := func(it *item) []Status {
		i := min(len(it.affinity), 1)
		if !known[i] {
			byAffinity[i], known[i] = r.candidates(view, it), true
		}
		return byAffinity[i]
	}
	waiting, cores := countPiled(piles), coresOfAll(candidatesOf(piles[0].items[0]))
	// inTurns deals one task of each pile at a time, so that the heaviest of all go first.
	inTurns := func(place func(*item, []Status) bool) {
		for open := slices.Clone(piles); len(open) > 0; {
			open = slices.DeleteFunc(open, func(p *pile) bool {
				if len(p.items) == 0 || len(candidatesOf(p.items[0])) == 0 || !place(p.items[0], candidatesOf(p.items[0])) {
					return true
				}
				p.items, waiting = p.items[1:], waiting-1
				return false
			})
		}
	}
	inTurns(func(it *item, candidates []Status) bool {
		if it.affinity != "" {
			return r.place(ctx, view, it, candidates, longDepth)
		}
		perCore := longDepth
		if waiting <= depth*cores { // the last tasks should not queue at one worker while another is idle
			perCore = 1
		}
		return r.place(ctx, view, it, homeOf(it.near, candidates), perCore)
	})
	inTurns(func(it *item, candidates []Status) bool {
		return it.affinity == "" && r.place(ctx, view, it, candidates, depth)
	})
	piles = slices.DeleteFunc(piles, func(p *pile) bool { return len(p.items) == 0 })
	slices.SortStableFunc(piles, func(a, b *pile) int { return cmp.Compare(b.items[0].weight, a.items[0].weight) })
	return piles
}

func coresOfAll(workers []Status) (cores int) {
	for _, s := range workers {
		cores += s.Cores
	}
	return cores
}

// deal starts every waiting task that a worker has room for.
func (r *run) deal(ctx context.Context, view View) {
	r.choosy = slices.DeleteFunc(r.choosy, func(it *item) bool {
		return it.done || r.place(ctx, view, it, r.candidates(view, it), depth)
	})
	for cluster, queue := range r.queues {
		candidates := r.candidates(view, queue[0])
		cores := coresOfAll(candidates)
		for perCore := longDepth; len(queue) > 0; queue = queue[1:] {
			if len(queue) <= depth*cores {
				perCore = depth
			}
			if !r.place(ctx, view, queue[0], candidates, perCore) {
				break
			}
		}
		if r.queues[cluster] = queue; len(queue) == 0 {
			delete(r.queues, cluster)
		}
	}
	for cluster, piles := range r.piles {
		if r.piles[cluster] = r.dealPiles(ctx, view, piles); len(r.piles[cluster]) == 0 {
			delete(r.piles, cluster)
		}
	}
}

func (r *run) place(ctx context.Context, view View, it *item, candidates []Status, perCore int) bool {
	on, ok := r.choose(candidates, it, perCore)
	if !ok {
		return false
	}
	if on.Worker == r.here.Worker {
		refusal := r.refusalHere(view, it)
		if it.isMistaken() { // and there is no second worker
			refusal = it.failure
		}
		if refusal != nil {
			if len(it.attempts) == 0 { // one on a silent worker may yet answer
				r.refused = refusal
			}
			return false
		}
		if len(view.Workers) > 0 || it.losses > 0 {
			r.dealer.SayOnce(Here, "No worker can run some tasks, so they run on this machine.")
		}
	}
	r.start(ctx, it, on)
	return true
}

// rescue deals again the tasks whose workers have fallen silent, and duplicates those that are overdue, the oldest first.
// It cancels nothing, since the first attempt may still be the first to end.
func (r *run) rescue(ctx context.Context, view View) {
	answers := map[Worker]bool{r.here.Worker: true}
	for _, s := range view.Workers {
		answers[s.Worker] = s.State == Ready
	}
	wasStalled := r.wasStalled()
	var latest []*attempt // of each task
	for a := range r.running {
		if answers[a.on.Worker] {
			a.answered = time.Now()
		}
		if a.leads && a == a.attempts[0] && answers[a.on.Worker] && !a.withdrawn && !a.isQuietFor(stuckAfter) {
			r.withdrawAllBut(a)
		}
	}
	for a := range r.running {
		if !a.done && !a.waiting && !a.withdrawn && a == a.attempts[len(a.attempts)-1] && a.on.Worker != r.here.Worker {
			latest = append(latest, a)
		}
	}
	slices.SortFunc(latest, func(a, b *attempt) int { return a.began.Compare(b.began) })
	for _, a := range latest {
		if !slices.ContainsFunc(a.attempts, func(a *attempt) bool { return answers[a.on.Worker] }) {
			if wasStalled || slices.ContainsFunc(a.attempts, (*attempt).isAwaited) {
				continue
			}
			r.dealer.SayOnce("silent "+a.on.Name, "Worker %s does not answer, and its tasks are dealt again.", a.on.Name)
			r.requeue(a.item)
			continue
		}
		stuck := a.isStuck()
		if !stuck && !r.isOverdue(a) {
			continue
		}
		// A task that is only slow does not leave its region, or come to this machine.
		candidates := slices.DeleteFunc(r.candidates(view, a.item), func(s Status) bool {
			return !stuck && (s.Worker == r.here.Worker || a.cluster != "" && s.Cluster != a.on.Cluster)
		})
		on, ok := r.choose(candidates, a.item, 1)
		if ok && (on.Worker != r.here.Worker || r.refusalHere(view, a.item) == nil) {
			r.start(ctx, a.item, on)
		}
	}
}

// wasStalled is called at each tick. It reports whether this process has just gone without the CPU, and so may not have read what its workers sent.
func (r *run) wasStalled() bool {
	const longTick = time.Second
	now := time.Now()
	if !r.ticked.IsZero() && now.Sub(r.ticked) > longTick {
		r.stalled = now
	}
	r.ticked = now
	return now.Sub(r.stalled) < longTick
}

// isAwaited reports whether an attempt's worker has been silent for too short a time to have one more attempt begun. A leader's has a tenth of the time
// that another would have to make up. Any has longer with each attempt that is under way: workers that fall silent one after another are starved of CPU, and each copy adds to that.
func (a *attempt) isAwaited() bool {
	silent := time.Since(a.answered)
	return a.leads && silent < a.answered.Sub(a.began)/10 || len(a.attempts) > 1 && silent < time.Second<<min(2*(len(a.attempts)-1), 8)
}

func (r *run) withdrawAllBut(first *attempt) {
	for _, a := range first.attempts[1:] {
		a.withdrawn = true
		a.cancel()
	}
	if first.waiting {
		first.waiting, r.choosy = false, slices.DeleteFunc(r.choosy, func(it *item) bool { return it == first.item })
	}
}

// patience multiplies a time limit, which doubles with each attempt that is under way.
func (a *attempt) patience(limit time.Duration) time.Duration {
	return limit << min(len(a.attempts)-1, 16)
}

func (a *attempt) isStuck() bool { return a.isQuietFor(a.patience(stuckAfter)) }

func (a *attempt) isQuietFor(limit time.Duration) bool {
	return time.Since(a.began)-time.Duration(a.heard.Load()) > limit && !a.isWriting()
}

func (r *run) isOverdue(a *attempt) bool {
	if r.samples < leastSamples || a.affinity != "" || a.leads || len(r.queues[a.cluster])+len(r.piles[a.cluster]) > 0 {
		return false
	}
	expected := time.Duration(float64(r.spent) * float64(a.weight) / float64(r.finished))
	return time.Since(a.began) > a.patience(max(slowdown*expected, leastOverdue))
}
