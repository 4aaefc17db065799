package simkernel

import (
	"cmp"
	"container/heap"
	"context"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// Time passes in waves. The FLOOR is the time of the earliest event that is still to come. In a
// wave, every process with something to do before the HORIZON takes a turn, in which it touches
// nothing but its own. Then, one process after another, what they wrote is delivered, and the few
// steps are taken that do touch others. So the order of the turns cannot matter.

// lead is how far the horizon is ahead of the floor, in µs. A write may be found to have arrived
// only after its reader has looked for input, and is then seen at the next look: late by less than this.
const lead = 1000

// stride is the lead before the change. Nothing can come then but what a log names, and a process
// waits for that; this only bounds the writes that pile up.
const stride = 1_000_000

// A Crew calls take for each of the processes, in any order or all at once, and waits for them.
type Crew func(processes []int, take func(process int))

type schedule struct {
	changed        bool // the run-up is over
	changedAt      int64
	until          int64
	floor, horizon int64
	agenda         []slot // by process, and apart from them, since every wave reads it all
	errands        errands
}

type slot struct {
	due  int64 // it does nothing before this
	held bool  // and nothing then, unless input comes or the floor gets there
}

// turnEnd is what a turn leaves for the end of its wave.
type turnEnd struct {
	posted  []parcel
	errands []errand
	meddles bool // its next step touches others
	err     error
}

type parcel struct {
	to    *socket
	frame *frame
}

// An errand is dealings with what all processes share, done in strict order of time.
type errand struct {
	time    int64
	process int
	seq     uint64
	do      func()
}

func (p *process) post(to *socket, f *frame) { p.posted = append(p.posted, parcel{to, f}) }

func (p *process) errand(time int64, do func()) {
	p.turnEnd.errands = append(p.turnEnd.errands, errand{time, p.index, p.seq, do})
}

// add takes on an errand, between waves.
func (s *schedule) add(e errand) { heap.Push(&s.errands, e) }

// RunUp simulates every event before the change, and none of it.
func (w *World) RunUp(ctx context.Context, change int64, crew Crew) error {
	return w.run(ctx, change-1, stride, crew, func(int64) {})
}

// Run goes on from there, through a time. It tells progress the time now and then.
func (w *World) Run(ctx context.Context, until int64, crew Crew, progress func(now int64)) (*Outcome, error) {
	w.changed, w.changedAt = true, w.until+1
	for i, p := range w.processes {
		if at := p.mustLeaveAt(); p.asked && at < w.agenda[i].due {
			w.agenda[i] = slot{due: max(at, p.last.Time)}
		}
	}
	if err := w.run(ctx, until, lead, crew, progress); err != nil {
		return nil, err
	}
	w.outcome.Until = w.until
	return w.conclude(), nil
}

func (w *World) run(ctx context.Context, until, ahead int64, crew Crew, progress func(now int64)) error {
	w.until = until
	take := func(i int) {
		p := w.processes[i]
		p.err = cmp.Or(p.turn(), p.actor.Rest())
	}
	var turns []int
	for ; ; w.outcome.Waves++ {
		if floor := w.raiseFloor(); floor > w.until { // an errand may bring the end forward
			return nil
		}
		if w.outcome.Waves%64 == 0 {
			if progress(w.floor); ctx.Err() != nil {
				return ctx.Err()
			}
		}
		w.horizon, turns = min(w.floor+ahead, w.until+1), turns[:0]
		for i, s := range w.agenda {
			if s.due < w.horizon && !s.held || s.due <= w.floor {
				turns = append(turns, i)
			}
		}
		crew(turns, take)
		if err := w.endWave(turns); err != nil {
			return err
		}
	}
}

// raiseFloor finds the floor, and does the errands from before it.
func (w *World) raiseFloor() int64 {
	w.floor = never
	for _, s := range w.agenda {
		w.floor = min(w.floor, s.due)
	}
	for len(w.errands) > 0 && w.errands[0].time < w.floor && w.errands[0].time <= w.until {
		e := heap.Pop(&w.errands).(errand)
		e.do()
		w.floor = min(w.floor, w.agenda[e.process].due)
	}
	return w.floor
}

func (w *World) endWave(turns []int) error {
	var meddlers []*process
	for _, i := range turns {
		p := w.processes[i]
		if p.err != nil {
			return p.err
		}
		if w.collect(p); p.meddles {
			meddlers = append(meddlers, p)
		}
	}
	slices.SortStableFunc(meddlers, func(a, b *process) int { return cmp.Compare(a.due, b.due) })
	for _, p := range meddlers {
		if err := cmp.Or(p.step(), p.actor.Rest()); err != nil {
			return err
		}
		w.collect(p) // its slot stays as it is, so its next turn will find what follows
	}
	return nil
}

// collect delivers what a process has posted, and takes on its errands.
func (w *World) collect(p *process) {
	for _, sent := range p.posted {
		if sent.to.receive(sent.frame); p.left {
			if w.outcome.Writes++; sent.frame.at < sent.to.owner.lookedAt {
				w.outcome.Overtaken++
			}
		}
	}
	for _, e := range p.turnEnd.errands {
		w.add(e)
	}
	clear(p.posted)
	p.posted, p.turnEnd.errands = p.posted[:0], nil
}

// A need is what a step must have before it may be taken.
type need int

const (
	free     need = iota
	lacking       // its input has not come, and yet may until the floor gets there
	meddling      // it touches others
	punctual      // it depends on all that others did before it
)

// turn takes steps for as long as the process can by itself.
func (p *process) turn() error {
	w := p.world
	for {
		if err := p.plan(); err != nil {
			return err
		}
		needs := free
		if p.due < w.horizon {
			var err error
			if needs, err = p.needs(); err != nil {
				return err
			}
		}
		held := (needs == lacking || needs == punctual) && p.due > w.floor
		p.meddles = !held && needs >= meddling
		if held || p.meddles || p.due >= w.horizon {
			w.agenda[p.index] = slot{p.due, held}
			return nil
		}
		if err := p.step(); err != nil {
			return err
		}
	}
}

// needs says what the next step needs.
func (p *process) needs() (need, error) {
	if p.left {
		q, err := p.actor.Question()
		if err == nil && p.meddlesBy(&q.Record) {
			return meddling, nil
		}
		return free, err
	}

	r, err := p.actor.Peek(0)
	if r == nil || r.Time > p.due {
		return free, err
	}
	needs := free
	switch r = p.AsLinked(r); {
	case p.last.Kind == 0 && p.before != nil:
		return punctual, nil
	case r.Kind == abi.Read:
		if s, ok := p.descriptors[r.FD].(*socket); ok && s.lacks(r) {
			return lacking, nil
		} else if ok && p.world.changed && s.talk.isWired() {
			needs = punctual
		}
	case r.Kind != abi.Syscall:
	case p.trusts(r) && p.world.changed:
		needs = punctual
	case p.trusts(r), p.meddlesBy(r), r.Op == unix.SYS_SOCKET:
		needs = meddling
	}
	if needs != free {
		_, err = p.actor.Question() // now, while the others do not have to wait for it
	}
	return needs, err
}

// meddlesBy reports whether a call touches what other processes can see, besides their inboxes.
func (p *process) meddlesBy(r *abi.Record) bool {
	if r.Op >= abi.OpClock {
		return false
	}
	s, isSocket := p.descriptors[r.FD].(*socket)
	switch {
	case r.Op == unix.SYS_CONNECT, r.Op == unix.SYS_BIND, r.Op == unix.SYS_LISTEN:
		return true
	case baseline.IsWrite(r.Op) && isSocket:
		return s.kind == abi.Datagrams
	}
	return false
}

// trusts reports whether a recorded call stands only if the peer is in step; see objection.
func (p *process) trusts(r *abi.Record) bool {
	s, ok := p.descriptors[r.FD].(*socket)
	return ok && r.Result != failure(unix.EAGAIN) && (r.Op == unix.SYS_ACCEPT4 || baseline.IsRead(r.Op) && s.peer != nil)
}

type errands []errand

func (e errands) Len() int      { return len(e) }
func (e errands) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e errands) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(e[i].time, e[j].time), cmp.Compare(e[i].process, e[j].process), cmp.Compare(e[i].seq, e[j].seq)) < 0
}
func (e *errands) Push(x any) { *e = append(*e, x.(errand)) }
func (e *errands) Pop() any {
	last := (*e)[len(*e)-1]
	*e = slices.Delete(*e, len(*e)-1, len(*e))
	return last
}
