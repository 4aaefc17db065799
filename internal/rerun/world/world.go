// Package world is the kernel and the network of a rerun: a discrete-event simulation in the
// fleet's time, with no clock, no goroutines and no I/O of its own. The same past and the same
// change always give the same run.
//
// Every byte between recorded processes crosses the simulated network, from the first event
// on. A process is IN STEP while that network gives it what its log says that it got; the log
// then supplies what a simulation would otherwise guess, such as how long each step took. The
// first time that an input is late, missing or new, the process LEAVES its log for good, and
// from there its questions are answered by the model. So nothing differs until the change has
// reached it.
//
// The model invents nothing silently. What it takes from the recording although the recording
// may no longer apply is assumed, and what it cannot answer at all is unanswered.
package world

import (
	"cmp"
	"container/heap"
	"context"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/past"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/judge"
)

// An Actor is a real process under the world's direction, and the log that it is making.
type Actor interface {
	// Peek returns the recorded event that is n ahead, or nil if the log ends before it.
	Peek(n int) (*abi.Record, error)
	// Advance moves past the next recorded event.
	Advance()
	// Question is what the process is asking. It stays valid until the next event.
	Question() (*Question, error)
	// Happen makes r the process's next event. The payload is that of a Read. If r answers a
	// question, the process runs on, and is preempted after so many checks unless that is 0.
	Happen(r *abi.Record, payload []byte, checks uint64) error
	// Checkpoint is Happen for a checkpoint of a process that has left its log.
	Checkpoint(r *abi.Record) error
	// Epoch is that of the segment which the process is in.
	Epoch() int64
	// ReadAt reads the process's memory.
	ReadAt(b []byte, address int64) (int, error)
}

// A Question is one that a process asks at the port.
type Question struct {
	abi.Record
	Args   [6]uint64
	Inputs [][]byte // the payload that it gives, if any; then its other inputs
}

// Input is the question's i-th input, or nil.
func (q *Question) Input(i int) []byte {
	if i >= len(q.Inputs) {
		return nil
	}
	return q.Inputs[i]
}

// A Delay makes one delivery late.
type Delay struct {
	Process format.ProcessID
	Seq     uint64
	By      time.Duration
}

// An Outcome is what a run has to tell besides its logs.
type Outcome struct {
	Departures []Departure `json:"departures"` // in the order that they happened
	Assumed    []*Doubt    `json:"assumed"`
	Unanswered []*Doubt    `json:"unanswered"`
}

// A Departure is a process leaving its log.
type Departure struct {
	Process string         `json:"process"`
	Event   format.EventID `json:"event"` // the first that is not taken from the log
	Time    time.Time      `json:"time"`
	Why     string         `json:"why"`
}

// A Doubt is a run of answers that the real world might not have given.
type Doubt struct {
	Process string         `json:"process"`
	Peer    string         `json:"peer"` // an address, a path or the kernel
	Why     string         `json:"why"`
	First   format.EventID `json:"first"`
	Count   int            `json:"count"`
}

type doubtKey struct{ process, peer, why string }

// A World is one rerun.
type World struct {
	processes []*process
	agenda    agenda
	delays    []Delay
	parties   map[uint64]*judge.Party // by process; 0 is the outside
	network   network
	outside   map[string]*outsider
	disks     map[string]*disk // by the name of the process, so that its lives share one
	outcome   Outcome
	doubts    map[doubtKey]*Doubt
}

const never = math.MaxInt64

// New returns a world in which each life is played by the actor at the same index.
func New(lives []*past.Life, actors []Actor, delays []Delay) *World {
	w := &World{
		delays: delays, outside: map[string]*outsider{}, disks: map[string]*disk{}, doubts: map[doubtKey]*Doubt{},
		outcome: Outcome{Departures: []Departure{}, Assumed: []*Doubt{}, Unanswered: []*Doubt{}},
	}
	for i, life := range lives {
		w.processes = append(w.processes, newProcess(w, i, life, actors[i]))
	}
	w.buildNetwork()
	w.meetOutsiders()
	return w
}

// Run simulates every event up to a time. It tells progress the time now and then.
func (w *World) Run(ctx context.Context, until int64, progress func(now int64)) (*Outcome, error) {
	for _, p := range w.processes {
		heap.Push(&w.agenda, p)
	}
	for _, p := range w.processes {
		if err := p.plan(); err != nil {
			return nil, err
		}
	}
	for steps := 0; len(w.agenda) > 0 && w.agenda[0].due <= until; steps++ {
		p := w.agenda[0]
		if steps%4096 == 0 {
			if progress(p.due); ctx.Err() != nil {
				return nil, ctx.Err()
			}
		}
		if err := cmp.Or(p.step(), p.plan()); err != nil {
			return nil, err
		}
	}
	for _, p := range w.processes {
		p.mourn()
	}
	return &w.outcome, nil
}

func (p *process) assume(peer, why string) { p.doubt(&p.world.outcome.Assumed, peer, why) }

func (p *process) cannotAnswer(peer, why string) { p.doubt(&p.world.outcome.Unanswered, peer, why) }

func (p *process) doubt(list *[]*Doubt, peer, why string) {
	key := doubtKey{p.Process.Name, peer, why}
	d := p.world.doubts[key]
	if d == nil {
		d = &Doubt{Process: key.process, Peer: peer, Why: why, First: p.Process.Event(p.seq)}
		p.world.doubts[key], *list = d, append(*list, d)
	}
	d.Count++
}

// An agenda is the processes, by when each next does something. Ties go by their order in the window.
type agenda []*process

func (a agenda) Len() int { return len(a) }
func (a agenda) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(a[i].due, a[j].due), cmp.Compare(a[i].index, a[j].index)) < 0
}

func (a agenda) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].place, a[j].place = i, j
}

func (a *agenda) Push(x any) {
	p := x.(*process)
	p.place, *a = len(*a), append(*a, p)
}

func (a *agenda) Pop() any {
	p := (*a)[len(*a)-1]
	*a = slices.Delete(*a, len(*a)-1, len(*a))
	return p
}
