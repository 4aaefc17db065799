package inspect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/core"
	"reprise.dev/reprise/internal/query/debug"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Stepper stands at one event of a window, with the real process there to look at. That process
// has done everything before the event, and is about to do the event.
type Stepper struct {
	in      *Inspector
	played  *window.Window
	player  *replay.Player
	moment  *replay.Moment
	delve   *loading   // for the latest binary that was looked into, or is expected to be
	core    *core.Core // that, once it has the moment's process
	noState error      // why there is no moment, at an event of the messages level
}

// A State is an event, and the digest of its process's memory there.
type State struct {
	// Event has no marks of order. Those are for lists, and depend on other processes' logs, which a state may lack.
	Event  Message     `json:"event"`
	Digest format.Hash `json:"state_digest,omitzero"`
	// NoState, if set, says why there is no memory to look at, and so no Digest.
	NoState string `json:"no_state,omitempty"`
	// AsLive says whether the memory is known to be what it was live. If not, Doubt says why.
	AsLive Certainty `json:"as_live"`
	Doubt  string    `json:"doubt,omitempty"`
}

// A Certainty is what is known of a claim.
type Certainty string

// The certainties.
const (
	Proved   Certainty = "proved"
	Unproved Certainty = "unproved"
)

// certaintyOf says whether a moment has the live process's memory, and why that is unknown if it is.
func certaintyOf(m *replay.Moment) (Certainty, string) {
	switch {
	case m.Doubt != nil:
		return Unproved, fmt.Sprintf("The replay of this epoch diverges at %v, so this memory may not be what it was live.", m.Doubt.Event)
	case m.Unverified != nil:
		return Unproved, fmt.Sprintf("The replay could not be verified to the next checkpoint, so this memory may not be what it was live: %v", m.Unverified)
	case m.Offloaded:
		return Unproved, "These values are unproved. They are those of a replay that matches all that was recorded, " +
			"but its goroutines ran on several cores, where a data race can pass unseen."
	}
	return Proved, ""
}

// NewStepper returns a Stepper that is nowhere yet. It must be closed.
func (in *Inspector) NewStepper() (*Stepper, error) { return in.NewStepperOn(in.Window) }

// NewStepperOn is NewStepper, but takes the processes from another window of the recording. Events are still as in's window has them.
func (in *Inspector) NewStepperOn(played *window.Window) (*Stepper, error) {
	player, err := replay.NewPlayer(played, replay.Options{})
	return &Stepper{in: in, played: played, player: player}, err
}

// Go moves to an event.
func (st *Stepper) Go(ctx context.Context, id format.EventID) (*State, error) {
	e, err := st.in.Event(id)
	if err != nil {
		return nil, err // and stays where it was
	}
	st.leave()
	moment, err := st.player.Seek(ctx, id)
	if err != nil {
		return nil, err
	}
	st.moment = moment
	state := new(State)
	if state.Event, err = st.in.message(e.Segment, &e.Record, moment.Bytes); err != nil {
		return nil, err
	}
	state.AsLive, state.Doubt = certaintyOf(moment)
	if moment.Diverges {
		state.Event.Body, state.Event.Text = nil, nil
	}
	state.Digest, err = moment.Process.Digest()
	return state, err
}

// Visit is Go, but it also stands at an event of the messages level, which has its message and no state.
func (st *Stepper) Visit(ctx context.Context, id format.EventID) (*State, error) {
	e, err := st.in.Event(id)
	if err != nil {
		return nil, err
	}
	state, refusal := st.Go(ctx, id)
	if e.Segment.IsExact() || refusal == nil {
		return state, refusal
	}
	st.noState, state = refusal, &State{Event: Message{Event: e}, NoState: refusal.Error()}
	if !speaks(&e.Record) {
		return state, nil
	}
	said, err := st.in.FindIn(ctx, st.in.Window, Search{
		Processes: []string{e.Process}, From: e.Record.Time, To: e.Record.Time, WholeBodies: true,
		Only: func(r *abi.Record) bool { return r.Seq == id.Seq },
	})
	if i := slices.IndexFunc(said, func(m Message) bool { return m.ID == e.ID }); i >= 0 {
		state.Event = said[i]
		state.Event.OrderUncertain, state.Event.WaitedFrom = false, time.Time{}
	}
	return state, err
}

var errNowhere = errors.New("no process is stopped here; go to an event first")

// Core returns the process to look inside. It is good until the next Go.
func (st *Stepper) Core() (c *core.Core, err error) {
	if st.moment == nil {
		return nil, cmp.Or(st.noState, errNowhere)
	}
	if st.core != nil {
		return st.core, nil
	}
	st.load(st.moment.Segment.Process)
	if c, err = st.delve.core(); err == nil {
		err = c.Freeze(st.moment.Process)
	}
	if err != nil {
		st.unload()
		return nil, err
	}
	st.core = c
	return c, nil
}

// A loading is Delve's start on one binary.
type loading struct {
	binary string
	core   func() (*core.Core, error) // which waits for it
}

// Expect says that Core will be called at an event. What that needs is then made ready while Go replays.
func (st *Stepper) Expect(id format.EventID) {
	if s, err := st.played.Locate(id); err == nil && s.IsExact() {
		st.load(s.Process)
	}
}

func (st *Stepper) load(p *window.Process) {
	name := fmt.Sprint(p.Executable)
	if st.delve != nil && st.delve.binary == name {
		return
	}
	st.unload()
	l := &loading{name, sync.OnceValues(func() (*core.Core, error) {
		b, err := st.player.Binary(p)
		if err != nil {
			return nil, err
		}
		return core.Start(b.Path())
	})}
	st.delve = l
	go func() { _, _ = l.core() }() // Core or unload takes the result
}

func (st *Stepper) unload() {
	if st.delve != nil {
		if c, err := st.delve.core(); err == nil {
			c.Close()
		}
	}
	st.delve, st.core = nil, nil
}

// Target gives the process up to a debugger, and passes on what it prints from then on.
// After that, the Stepper can only be closed.
func (st *Stepper) Target(output func(text []byte)) (t debug.Target, err error) {
	if st.moment == nil {
		return t, errNowhere
	}
	if core.Stripped(st.moment.Binary.Path()) {
		return t, core.ErrStripped
	}
	process := st.moment.Process
	t.Pid = process.Pid()
	t.Follow = func(ctx context.Context) error {
		defer process.Abandon()
		return st.player.Follow(ctx, output)
	}
	at, err := process.Registers()
	t.Resume = at.PC
	return t, err
}

func (st *Stepper) leave() { st.moment, st.core, st.noState = nil, nil, nil }

// Close ends the process.
func (st *Stepper) Close() {
	st.leave()
	st.unload()
	st.player.Close()
}

// ErrEdge is returned for a step out of the window.
var ErrEdge = errors.New("the window has no more events that way")

// A Step is a way to move from one event to another, in the stored order.
type Step struct {
	Count  int    // how many events on, or back if negative; not 0
	Across bool   // count the events of all processes, and not only those of the first event's
	Kinds  []Kind // count only these, if there are any
}

// Neighbour returns the event that a step leads to. It reads logs, and replays nothing.
func (in *Inspector) Neighbour(e Event, step Step) (format.EventID, error) {
	scan := Scan{Window: in.Window, Processes: []*window.Process{e.Segment.Process}, Keep: func(s *window.Segment, r *abi.Record) bool {
		return causal.Compare(stamp(s, r), e.Stamp())*step.Count > 0 && (len(step.Kinds) == 0 || slices.Contains(step.Kinds, KindOf(r)))
	}}
	if step.Across {
		scan.Processes = in.Processes
	}
	if left := step.Count; left > 0 {
		for s, r := range scan.Records(e.Record.Time, in.To) {
			if left--; left == 0 {
				return s.Process.Event(r.Seq), nil
			}
		}
	}
	// Logs read only forwards, so going back looks at a longer and longer stretch.
	for span := int64(1000); step.Count < 0 && span/16 <= e.Record.Time && scan.Err == nil; span *= 16 {
		var before []format.EventID
		for s, r := range scan.Records(e.Record.Time-span, e.Record.Time) {
			before = append(before, s.Process.Event(r.Seq))
		}
		if at := len(before) + step.Count; at >= 0 && scan.Err == nil {
			return before[at], nil
		}
	}
	if scan.Err != nil {
		return format.EventID{}, scan.Err
	}
	return format.EventID{}, ErrEdge
}
