package replay

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/replay/puppet"
	"reprise.dev/reprise/internal/window"
)

// A job is segments to replay together: as a rule, one epoch.
type job struct {
	goals []goal
	// begin prepares the lane of one of those goals. End is called, on another goroutine, when
	// it has got there.
	begin func(*lane)
	end   func(*lane) error
}

// A troupe is one attempt at a job: a lane for each goal, and for each segment that those need.
type troupe struct {
	*session
	job
	ctx       context.Context
	cancel    context.CancelCauseFunc
	lanes     []*lane
	bySegment map[*window.Segment]*lane
	guessing  bool // writes that are phrases go to their readers early

	active  atomic.Int64  // lanes that are queued, having a turn or finishing
	still   chan struct{} // is sent to when there are none
	horizon atomic.Int64  // the time of first

	mu      sync.Mutex
	first   *Divergence       // the earliest so far
	suspect []*window.Segment // those whose processes failed at an unknown event
}

// run does a job. If the replay leaves the recording, the error is the earliest *Divergence,
// whatever the order in which the processes happened to run.
func (s *session) run(ctx context.Context, j job) error {
	goals, err := plan(ctx, s.window, j.goals)
	if err != nil {
		return err
	}
	release, err := s.reserve(ctx, goals)
	if err != nil {
		return err
	}
	defer release()

	// A process that dies takes with it the news of how far it got, and that depends on how its
	// tape was batched. So the job is done again, with that process in lockstep.
	lockstep := map[*window.Segment]bool{}
	for guessing := true; ; guessing = false {
		t := s.newTroupe(j, goals, lockstep, guessing)
		switch err := t.perform(ctx); {
		case errors.Is(err, errMisheard):
		case err != nil:
			return err
		case len(t.suspect) > 0:
			for _, segment := range t.suspect {
				lockstep[segment] = true
			}
		case t.first != nil:
			return t.first
		case len(lockstep) > 0:
			return errors.New("a replayed process failed once, and not when it was run again; this is a bug in Reprise, or a fault of this machine")
		default:
			return nil
		}
	}
}

func (s *session) newTroupe(j job, goals []goal, lockstep map[*window.Segment]bool, guessing bool) *troupe {
	t := &troupe{session: s, job: j, bySegment: map[*window.Segment]*lane{}, guessing: guessing, still: make(chan struct{}, 1)}
	t.horizon.Store(math.MaxInt64)
	for i, g := range goals {
		l := &lane{goal: g, outcome: &outcome{}, troupe: t, index: i, lockstep: lockstep[g.segment]}
		if t.lanes, t.bySegment[g.segment] = append(t.lanes, l), l; i < len(j.goals) {
			j.begin(l)
		}
		if len(lockstep) > 0 {
			l.observer, l.parts = nil, nil // it has heard these events, and the job can only fail
		}
		// What an observer has heard cannot be taken back.
		t.guessing = t.guessing && l.observer == nil && l.parts == nil
	}
	return t
}

// perform runs the lanes until each has arrived, or can go no further for a divergence.
func (t *troupe) perform(ctx context.Context) error {
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	defer t.cancel(nil)
	defer parallel.For(len(t.lanes), func(i int) { t.lanes[i].close() })
	lanes := t.chain()
	if err := parallel.Each(ctx, lanes, t.start); err != nil {
		return err
	}
	// A lane may be left resting for a reader that has failed, and may itself fail earlier.
	for len(lanes) > 0 {
		t.act(lanes)
		lanes = slices.DeleteFunc(slices.Clone(t.lanes), func(l *lane) bool { return !l.outbox.rouse() })
	}

	// A lane that is left is parked for good. Any event that it has not confirmed may be the first
	// divergence, and if there is none the logs are at fault.
	var left []*lane
	for _, l := range t.lanes {
		if !l.over && l.puppet != nil {
			l.over, left = true, append(left, l)
		}
	}
	t.act(left)
	if err := context.Cause(t.ctx); err != nil || len(left) == 0 || t.first != nil || len(t.suspect) > 0 {
		return err
	}
	return missingSend(left[0].segment, left[0].next(), "which cannot come first: the logs wait for each other")
}

// chain returns the lanes that can begin at once. Where a lost image has joined two epochs, a
// process's second segment waits for its first, so that they need the memory of only one.
func (t *troupe) chain() []*lane {
	follows := map[*lane]bool{}
	for _, l := range t.lanes {
		if next := t.bySegment[l.segment.Next]; next != nil && l.through == l.segment.Last {
			l.successor, follows[next] = next, true
			t.survivors.expect(next.segment)
		}
	}
	return slices.DeleteFunc(slices.Clone(t.lanes), func(l *lane) bool { return follows[l] })
}

// start gives a lane its process.
func (t *troupe) start(l *lane) (err error) {
	l.records = t.window.Records(l.segment)
	if l.puppet = t.survivors.take(l.segment); l.puppet == nil {
		l.puppet, _, err = t.Restore(t.ctx, l.segment)
	}
	return err
}

// act gives lanes to the crew, and waits until no lane can move.
func (t *troupe) act(lanes []*lane) {
	if len(lanes) > 0 {
		t.active.Store(int64(len(lanes)))
		t.crew.deal(lanes)
		<-t.still
	}
}

// turn takes a lane as far as its inputs allow. Once it is parked it may be another worker's.
func (t *troupe) turn(l *lane, w *worker) {
	var err error
	switch {
	case t.ctx.Err() != nil:
	case l.over:
		err = l.play(w, true)
	default:
		err = t.advance(l, w)
	}
	if err != nil {
		l.over = true
		t.fail(l, err)
	}
	t.settle()
}

// settle takes one from the lanes that are active.
func (t *troupe) settle() {
	if t.active.Add(-1) == 0 {
		t.still <- struct{}{}
	}
}

func (t *troupe) advance(l *lane, w *worker) error {
	for played := false; t.ctx.Err() == nil; {
		writer, err := l.prepare(w)
		if err != nil {
			return err
		}
		// The process is left alone for as long as nobody needs it, since each run begins cold.
		if confirm := l.arrived() || l.full(); confirm || l.awaitedWrites {
			if played {
				w.share()
			}
			if err := l.play(w, confirm); err != nil {
				return err
			}
			if played = true; l.arrived() || l.Events >= l.reported+stride {
				t.report(l)
			}
			if l.arrived() {
				t.finish(l)
				return nil
			}
			if l.outbox.rest(l) {
				return nil
			}
		} else if writer == nil { // the rest is moot
			return nil
		}
		if writer != nil && writer.outbox.await(l.next().Sent, l, w) {
			return nil
		}
	}
	return nil
}

// moot reports whether an event is too late to be the first divergence.
func (t *troupe) moot(time int64) bool { return time > t.horizon.Load() }

// finish ends a lane that has arrived. Reading its memory is no work for a thread that is pinned.
func (t *troupe) finish(l *lane) {
	l.over = true
	t.turns.Add(l.turns)
	t.active.Add(1)
	go func() {
		defer t.settle()
		t.examining <- struct{}{}
		defer func() { <-t.examining }()
		err := t.ctx.Err()
		if err == nil && l.index < len(t.goals) {
			err = t.end(l)
		}
		if l.close(); err == nil && l.successor != nil {
			if err = t.start(l.successor); err == nil {
				t.active.Add(1)
				t.crew.deal([]*lane{l.successor})
			}
		}
		if err != nil {
			t.fail(l, err)
		}
	}()
}

// fail ends a lane. A divergence does not end the troupe, since another may yet come before it.
func (t *troupe) fail(l *lane, err error) {
	l.close()
	t.mu.Lock()
	defer t.mu.Unlock()
	if failure, ok := errors.AsType[*puppet.Failure](err); ok {
		if !l.lockstep {
			t.suspect = append(t.suspect, l.segment)
			return
		}
		at := l.next()
		if at.Kind == 0 {
			at = &l.steps[l.ready-1].Record
		}
		err = l.diverged(at, failure.What)
	}
	if d, ok := errors.AsType[*Divergence](err); !ok {
		t.cancel(err)
	} else if d.before(t.first) {
		t.first = d
		t.horizon.Store(d.Time.UnixMicro())
	}
}

// report passes on a lane's progress.
func (t *troupe) report(l *lane) {
	done := t.done.Add(l.Events - l.reported)
	if l.reported = l.Events; t.options.Progress != nil {
		t.options.Progress(min(done, t.total), t.total)
	}
}
