package replay

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/replay/puppet"
	"reprise.dev/reprise/internal/window"
)

// A part is segments that replay together: as a rule, one epoch. One goroutine moves bytes
// between all its processes, which run in parallel, each as far as its inputs allow.
type part struct {
	*session
	lanes     []*lane
	bySegment map[*window.Segment]*lane
	lockstep  map[*window.Segment]bool // those that must confirm each event before the next
	poller    int
	cores     unix.CPUSet
	scratch   []byte

	queue []*lane     // lanes that may be able to feed
	owed  int         // the sum of the lanes'
	first *Divergence // the earliest so far
	done  uint64      // events confirmed since the last report
	again bool        // a process failed at an unknown event, and has been added to lockstep
}

// A job says what a part is for.
type job struct {
	goals []goal
	// begin prepares the lane of one of those goals. End is called, on another goroutine, when
	// it has got there.
	begin func(*lane)
	end   func(*lane) error
}

// run does a job. If the replay leaves the recording, the error is the earliest *Divergence,
// whatever the order in which the processes happened to run.
func (s *session) run(ctx context.Context, j job) error {
	// A process that dies takes with it the news of how far it got, and that depends on how its
	// tape was batched. So the job is done again, with that process in lockstep.
	lockstep := map[*window.Segment]bool{}
	for {
		p := &part{session: s, bySegment: map[*window.Segment]*lane{}, lockstep: lockstep}
		if err := p.run(ctx, j); err != nil {
			return err
		}
		switch {
		case p.again:
		case p.first != nil:
			return p.first
		case len(lockstep) > 0:
			return errors.New("a replayed process failed once, and not when it was run again; this is a bug in Reprise, or a fault of this machine")
		default:
			return nil
		}
	}
}

func (p *part) run(ctx context.Context, j job) (err error) {
	var goals []*goal
	for _, g := range j.goals {
		goals = append(goals, &g)
	}
	if goals, err = plan(ctx, p.window, goals); err != nil {
		return err
	}
	release, err := p.reserve(ctx, goals)
	if err != nil {
		return err
	}
	defer release()
	if p.poller, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	defer unix.Close(p.poller)

	for i, g := range goals {
		l := &lane{goal: g, part: p, index: i, outcome: &outcome{}, held: map[uint64]*write{}, waiting: map[uint64][]*lane{}}
		p.lanes, p.bySegment[g.segment] = append(p.lanes, l), l
		if p.wake(l); i < len(j.goals) {
			j.begin(l)
		}
		if len(p.lockstep) > 0 {
			l.observer, l.parts = nil, nil // it has heard these events, and the job can only fail
		}
		defer l.close()
	}
	if err := p.start(ctx); err != nil {
		return err
	}

	// Reading a process's memory takes long enough to be worth keeping out of the loop.
	ends := make([]error, len(goals))
	var ending errgroup.Group
	ending.SetLimit(runtime.GOMAXPROCS(0))
	err = p.loop(ctx, func(l *lane) {
		ending.Go(func() error {
			defer l.close()
			if l.index < len(j.goals) {
				ends[l.index] = j.end(l)
			}
			return nil
		})
	})
	p.report()
	_ = ending.Wait() // the errors are in ends
	for i, end := range ends {
		if err == nil && end != nil {
			err = p.fail(p.lanes[i], end)
		}
	}
	return err
}

// start restores every lane's process.
func (p *part) start(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, l := range p.lanes {
		group.Go(func() (err error) {
			if l.puppet, _, err = p.Restore(ctx, l.segment); err != nil {
				return err
			}
			l.puppet.Patience = cmp.Or(p.options.Patience, l.puppet.Patience)
			l.records = p.window.Records(l.segment)
			return errors.Join(l.advance(), p.poll(unix.EPOLL_CTL_ADD, l))
		})
	}
	return group.Wait()
}

// loop moves bytes until every lane has arrived, or can go no further for a divergence.
func (p *part) loop(ctx context.Context, arrived func(*lane)) error {
	events := make([]unix.EpollEvent, 256)
	watched := time.Now()
	defer p.session.cores.join(p)()
	for {
		if err := p.feed(); err != nil {
			return err
		}
		if p.owed == 0 {
			if p.confirm() {
				continue
			}
			return p.stuck()
		}
		n, err := unix.EpollWait(p.poller, events, int(puppet.Tick/time.Millisecond))
		if err != nil && err != unix.EINTR {
			return err
		}
		for _, e := range events[:max(n, 0)] {
			if err := p.hear(p.lanes[e.Fd], e.Events, arrived); err != nil {
				return err
			}
		}
		if time.Since(watched) >= puppet.Tick {
			if err := errors.Join(ctx.Err(), p.watch()); err != nil {
				return err
			}
			p.report()
			p.session.cores.settle(p)
			watched = time.Now()
		}
	}
}

func (p *part) wake(l *lane) {
	if !l.ready {
		l.ready, p.queue = true, append(p.queue, l)
	}
}

// feed sends each lane that has been woken all that it can take, in one write.
func (p *part) feed() error {
	for i := 0; i < len(p.queue); i++ {
		l := p.queue[i]
		if l.ready = false; l.over {
			continue
		}
		if err := l.feed(); err != nil {
			return err
		}
		full := l.puppet.Queued() >= maxQueued
		if l.puppet.Flush(); full && l.puppet.Queued() < maxQueued {
			p.wake(l)
		}
		if unsent := l.puppet.Queued() > 0; unsent != l.writable {
			l.writable = unsent
			if err := p.poll(unix.EPOLL_CTL_MOD, l); err != nil {
				return err
			}
		}
	}
	p.queue = p.queue[:0]
	return nil
}

func (p *part) poll(op int, l *lane) error {
	e := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(l.index)}
	if l.writable {
		e.Events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(p.poller, op, l.puppet.FD(), &e)
}

func (p *part) hear(l *lane, events uint32, arrived func(*lane)) error {
	if p.wake(l); events == unix.EPOLLOUT {
		return nil
	}
	if err := l.puppet.Receive(l.receive); err != nil {
		return p.fail(l, err)
	}
	if l.fed && l.owed == 0 {
		p.retire(l)
		arrived(l)
	}
	return nil
}

func (p *part) retire(l *lane) {
	if !l.over {
		l.over = true
		l.owe(-l.owed)
		_ = p.poll(unix.EPOLL_CTL_DEL, l) // it is there, having been added at the start
	}
}

// fail ends a lane. A divergence does not end the part, since another may yet come before it.
func (p *part) fail(l *lane, err error) error {
	p.retire(l)
	l.close()
	if failure, ok := errors.AsType[*puppet.Failure](err); ok {
		if !p.lockstep[l.segment] {
			p.lockstep[l.segment], p.again = true, true
			return nil
		}
		at := &l.next
		if at.Kind == 0 {
			at = &l.last
		}
		err = l.diverged(at, failure.What)
	}
	d, ok := errors.AsType[*Divergence](err)
	if !ok {
		return err
	}
	if d.before(p.first) {
		p.first = d
	}
	return nil
}

// watch gives up on processes that have been silent for too long.
func (p *part) watch() error {
	for _, l := range p.lanes {
		if l.over || l.owed == 0 && !l.writable {
			continue
		}
		if err := l.puppet.Watch(l.patience()); err != nil {
			if err := p.fail(l, err); err != nil {
				return err
			}
		}
	}
	return nil
}

// confirm asks after every event in flight, any of which may be the first divergence. It
// reports whether there were any.
func (p *part) confirm() bool {
	for _, l := range p.lanes {
		if !l.over && l.landed < len(l.flight) {
			l.ask()
			p.wake(l)
		}
	}
	return p.owed > 0
}

// stuck explains why nothing can move, if neither the end nor a divergence does.
func (p *part) stuck() error {
	for _, l := range p.lanes {
		if !l.over && p.first == nil && !p.again {
			return missingSend(l.segment, &l.next, "which cannot come first: the logs wait for each other")
		}
	}
	return nil
}

func (p *part) report() {
	if done := p.session.done.Add(p.done); p.options.Progress != nil {
		p.options.Progress(min(done, p.total), p.total)
	}
	p.done = 0
}

func (l *lane) close() {
	if l.puppet != nil {
		l.puppet.Close()
	}
}
