package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// A replay is dealt to workers in rounds. In the first, each segment runs alone, from its host's cached reads. Later rounds
// take up what that could not settle:
//
//	a segment whose frames are gone   has them rebuilt, and runs with only those senders that have none either
//	a write that may not have been made   is judged again, with the logs that could show that it was
//	a read whose write seems to have had other bytes   is checked by its sender, in one task
//	a divergence   is repeated on another machine, since the first may be faulty
//
// Invariant: a segment's outcome is taken only when more of the window could not change it. So the verdict is the pulled window's.
// Each round learns something new of each segment that it does not settle, and there are only those few things to learn.

// A Dealt is what a replay on workers adds to its report.
type Dealt struct {
	*tasks.Accounts
	Segments int `json:"segments"`
	// Recalled counts the segments that had been verified before, and Regenerated those whose reads had to come from replays of their senders.
	Recalled    int `json:"recalled_segments"`
	Regenerated int `json:"regenerated_segments"`
	// Unrepeated has the divergences that one worker found, and that another machine did not.
	Unrepeated []Unrepeated `json:"unrepeated_divergences,omitempty"`
}

// add adds that of another part of the window, but for its accounts.
func (d *Dealt) add(e *Dealt) {
	d.Segments += e.Segments
	d.Recalled += e.Recalled
	d.Regenerated += e.Regenerated
	d.Unrepeated = addUnrepeated(d.Unrepeated, e.Unrepeated...)
}

// A Tally counts the segments that have replayed exactly so far, each once. It is safe for concurrent use, and nil counts nothing.
type Tally struct {
	mu       sync.Mutex
	segments map[window.SegmentID]uint64
	events   uint64
}

func (t *Tally) note(o *segmentOutcome) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.segments == nil {
		t.segments = map[window.SegmentID]uint64{}
	}
	t.events, t.segments[o.Segment] = t.events-t.segments[o.Segment]+o.Events, o.Events
}

// Count returns how many there are, and their events.
func (t *Tally) Count() (segments int, events uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.segments), t.events
}

// A dealing is the state of one such replay.
type dealing struct {
	plan     *window.Manifest
	dealer   *tasks.Dealer
	options  Options
	segments map[window.SegmentID]*window.Segment

	rebuilder *Rebuilder

	pending   map[*window.Segment]bool
	failedAt  map[*window.Segment]time.Time // when its host first gave no frame; zero once that has had a second chance
	witnesses map[*window.Segment][]*window.Segment
	outcomes  map[*window.Segment]*outcome
	exchanges map[*window.Segment]exchanges
	exact     map[window.SegmentID]bool
	suspects  []*suspect                  // those that are yet to be repeated
	suspected []*suspect                  // all that there have been
	avoid     map[window.SegmentID]string // the worker on which each diverged
	diverged  *Divergence                 // the earliest that has been repeated
	foundHere bool                        // this process was the one to repeat it, or found it
	stop      *Divergence                 // and the earliest of those that are no data race
	output    *outputSpool
	spooled   map[*window.Segment]spooled

	wantsOutput, isAhead bool

	total, done uint64
	costs       costs
	dealt       Dealt
}

// secondChanceAfter is when a host that gave no frames is asked once more, before its peers are replayed in its place.
// A first round that takes minutes outlasts most of what ails a host.
const secondChanceAfter = 30 * time.Second

func newDealing(dealer *tasks.Dealer, plan *window.Manifest, o Options) *dealing {
	d := &dealing{
		plan: plan, dealer: dealer, options: o, segments: plan.SegmentsByID(), rebuilder: NewRebuilder(dealer, plan),
		pending: map[*window.Segment]bool{}, witnesses: map[*window.Segment][]*window.Segment{},
		failedAt: map[*window.Segment]time.Time{}, outcomes: map[*window.Segment]*outcome{}, costs: costs{}, exchanges: map[*window.Segment]exchanges{},
		spooled: map[*window.Segment]spooled{}, wantsOutput: o.Logs != "", exact: map[window.SegmentID]bool{}, avoid: map[window.SegmentID]string{},
	}
	lost := lostHosts(plan)
	d.rebuilder.priority, d.rebuilder.isCut, d.rebuilder.diverged = tasks.Background, true, d.noteSuspect
	for id, s := range d.segments {
		if lost[s.Process.HostID()] {
			d.rebuilder.Lose(id)
		}
	}
	return d
}

// Deal is Judge for a plan that has been cut, whose data the dealer's tasks fetch. Of the options it takes Part, Logs, SendLogs, Progress, Verified, AsRecorded and Ahead.
func Deal(ctx context.Context, dealer *tasks.Dealer, plan *window.Manifest, o Options) (*Verdict, error) {
	if err := plan.Whole(); err != nil {
		return nil, err
	}
	d := newDealing(dealer, plan, o)
	var epochs [][]goal
	for _, e := range plan.Share(o.Part) {
		var goals []goal
		for _, s := range e.Segments {
			goals, d.pending[s], d.total = append(goals, goal{segment: s}), true, d.total+s.Events()
		}
		epochs = append(epochs, goals)
	}
	d.dealt.Segments = len(d.pending)
	logs, flush, err := d.openLogs(epochs)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	if h := o.Ahead; h != nil {
		began, d.output = h.began, h.output
		left := d.leaveToHeadStart(ctx, h)
		if err = d.settle(ctx); err == nil {
			err = d.takeFromHeadStart(ctx, h, left)
		}
	} else {
		d.output, err = newOutputSpool(o.Logs)
		defer d.output.close()
	}
	if err == nil {
		err = d.settle(ctx)
	}
	if err == nil {
		err = d.crossCheck(ctx)
	}
	if err == nil {
		err = errors.Join(d.writeLogs(logs, epochs), flush())
	}
	if err != nil {
		return nil, err
	}
	v := &Verdict{Version: verdictVersion, Window: plan.Outline(), Part: cmp.Or(o.Part, window.Share{Index: 1, Of: 1}), Diverged: d.diverged}
	if d.diverged != nil {
		v.AlsoUnrepeated, v.FoundByDealer = d.unrepeated(), d.foundHere
	} else {
		d.dealt.Accounts, d.dealt.Unrepeated = dealer.Accounts(), d.unrepeated()
		v.Exact, v.Places = newReport(plan, d.outcomes)
		v.Exact.Cost, v.Exact.Dealt, v.Exact.EndsAsRecorded = d.costs.since(began), &d.dealt, o.AsRecorded
	}
	return v, nil
}

// settle deals rounds until no segment is pending.
func (d *dealing) settle(ctx context.Context) (err error) {
	for err == nil && len(d.pending)+len(d.suspects) > 0 {
		if len(d.pending) > 0 {
			err = d.replayPending(ctx)
		} else {
			err = d.repeatSuspects(ctx)
		}
	}
	return err
}

func (d *dealing) openLogs(epochs [][]goal) (l *logs, flush func() error, err error) {
	if to := d.options.SendLogs; to != nil {
		sender := newLogSender(to)
		l, err = newLogs(sender.send, d.plan, epochs)
		flush = sender.Flush
	} else {
		l, err = openLogs(d.options.Logs, d.plan, epochs)
		flush = func() error { return nil }
	}
	if l != nil {
		l.packed = true
	}
	return l, flush, err
}

// lostHosts returns the absent ones whose logs stop short, and never go on. Their caches have probably gone with them, and to find
// that out in a first round takes seconds. A wrong guess puts a host's processes in their readers' task, so many are asked instead:
// they may only have been cut off.
func lostHosts(plan *window.Manifest) map[hostid.ID]bool {
	const mostGuessed = 3
	vanished, heard := map[hostid.ID]int64{}, map[hostid.ID]int64{}
	for _, p := range plan.Processes {
		host := p.HostID()
		vanished[host] = max(vanished[host], p.Vanished)
		if p.Vanished == 0 {
			heard[host] = max(heard[host], p.Segments[len(p.Segments)-1].To)
		}
	}
	lost := map[hostid.ID]bool{}
	for host, at := range vanished {
		if at > heard[host] && slices.Contains(plan.Absent, host.Name) { // its readers' logs stop short too
			lost[host] = true
		}
	}
	if len(lost) > mostGuessed {
		return nil
	}
	return lost
}

// replayPending deals one round.
func (d *dealing) replayPending(ctx context.Context) error {
	for s, at := range d.failedAt {
		if d.pending[s] && !at.IsZero() && time.Since(at) > secondChanceAfter {
			d.failedAt[s] = time.Time{}
			d.rebuilder.regain(s.ID())
		}
	}
	before := d.knowledge()
	round, err := d.batches(ctx, d.dealer.Cores())
	if err != nil {
		return err
	}
	err = d.run(ctx, round, func(i int, r batchResult, worker string) error {
		if r.Diverged != nil && d.suspect(round[i], r, worker) {
			for _, id := range round[i].Args.Goals {
				delete(d.pending, d.segments[id])
			}
			return nil
		}
		return d.take(round[i].Args, r, worker)
	})
	if err == nil && d.knowledge() == before {
		return errors.New("a round of the replay settled nothing; this is a bug in Reprise, and --local does without rounds")
	}
	return err
}

// knowledge changes with every round.
func (d *dealing) knowledge() [3]int {
	return [3]int{len(d.pending), d.rebuilder.known(), len(d.witnesses)}
}

func (d *dealing) run(ctx context.Context, round []tasks.Task[batchArgs], take func(int, batchResult, string) error) error {
	before, wasted := d.done, uint64(0) // a task that has found its frames gone has done nothing
	return replayBatch.Run(ctx, d.dealer, round, tasks.Hooks[batchResult]{
		Done: func(i int, r batchResult, worker string) error {
			d.costs.note(r.Process, r.Began, r.Ended)
			wasted += r.unreplayed(round[i].Weight)
			return take(i, r, worker)
		},
		Progress: func(done, of uint64) {
			if d.options.Progress != nil {
				d.options.Progress(before+uint64(float64(d.total-before)*float64(done-min(wasted, done))/float64(of)), d.total)
			}
		},
	})
}

// take accepts a task's result.
func (d *dealing) take(b batchArgs, r batchResult, worker string) error {
	for _, id := range r.Uncached {
		s := d.segments[id]
		if _, failed := d.failedAt[s]; !failed {
			d.failedAt[s] = time.Now()
		}
		d.rebuilder.Fail(id)
	}
	d.noteDivergence(r, worker)
	for _, o := range r.Outcomes {
		s := d.segments[o.Segment]
		if !d.pending[s] {
			return fmt.Errorf("a worker answered for segment %v, which it was not asked about", o.Segment)
		}
		if _, witnessed := d.witnesses[s]; !witnessed && o.Unconfirmed != (Unconfirmed{}) && r.Diverged == nil {
			if d.witnesses[s] = d.plan.Witnesses(s, o.UnconfirmedPeers); len(d.witnesses[s]) > 0 {
				continue
			}
		}
		if all := s.Process.Segments; s != all[len(all)-1] { // in its excerpt, it may have been the last
			o.State = format.Hash{}
		}
		d.exchanges[s] = o.Exchanges
		d.outcomes[s] = &outcome{Counts: o.Counts, recorded: o.Recorded, regenerated: o.Regenerated, state: o.State, unconfirmed: o.Unconfirmed}
		if err := d.output.take(&o); err != nil {
			return err
		}
		if d.spooled[s] = o.spooled; r.Diverged == nil {
			d.exact[o.Segment] = true
			d.options.Verified.note(&o)
		}
		delete(d.pending, s)
		if d.done += s.Events(); o.Recalled {
			d.dealt.Recalled++
		} else if d.rebuilder.Lacks(s) {
			d.dealt.Regenerated++
		}
	}
	for _, id := range b.Goals { // a replay that has diverged may not begin its later segments
		if s := d.segments[id]; r.Diverged != nil && !slices.Contains(r.Uncached, id) {
			delete(d.pending, s)
		}
	}
	return nil
}

// writeLogs hands over the output in order of epoch, and stops with the first that diverged for another cause than a data race.
func (d *dealing) writeLogs(logs *logs, epochs [][]goal) (err error) {
	for _, goals := range epochs {
		if logs == nil || d.stop != nil && earliest(goals) > d.stop.Time.UnixMicro() {
			break
		}
		for _, g := range goals {
			o := d.outcomes[g.segment]
			if o == nil {
				continue
			}
			if o.stdout, o.stderr, err = d.output.get(d.spooled[g.segment]); err != nil {
				return err
			}
			if err := logs.add(g.segment, o); err != nil {
				return err
			}
		}
	}
	return nil
}

// costs has, for each worker's process, the least and the most that it had used.
type costs map[uint64][2]Cost

func (all costs) note(process uint64, began, ended Cost) {
	span, known := all[process]
	if !known || began.Seconds < span[0].Seconds {
		span[0] = began
	}
	if !known || ended.Seconds > span[1].Seconds {
		span[1] = ended
	}
	all[process] = span
}

// since adds up what the workers used while they had the replay's tasks, which includes their work for other commands.
func (all costs) since(began time.Time) Cost {
	c := Cost{Seconds: time.Since(began).Seconds()}
	for _, span := range all {
		c.CPUSeconds += span[1].CPUSeconds - span[0].CPUSeconds
		c.ServiceSeconds += span[1].ServiceSeconds - span[0].ServiceSeconds
	}
	return c
}
