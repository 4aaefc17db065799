package replay

import (
	"context"
	"errors"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/inputs"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Player takes processes to any of their events, in any order.
//
// The first visit to a segment verifies it to its end, and remembers its inputs, for this Player or any later one.
// In a window with no cached reads that would run most of its epoch, so all of the epoch is verified and remembered.
type Player struct {
	session *session
	seekers []*seeker // the one that is stopped at a Moment, and then the others from the latest
}

// maxSeekers bounds the segments that a Player is ready to go back to at once.
const maxSeekers = 6

// NewPlayer returns a Player, which must be closed.
func NewPlayer(w *window.Window, o Options) (*Player, error) {
	s, err := newSession(w, o)
	return &Player{session: s}, err
}

// A Moment is a process asking the question that an event answers. So its memory holds all that
// came before the event, and nothing of the answer. It is valid until the Player next moves.
type Moment struct {
	Segment  *window.Segment
	Record   abi.Record
	Bytes    []byte // as for an Observer, with the parts of a message's body that follow soon
	Diverges bool   // the replay leaves the recording at this very event, which so has no Bytes
	// Doubt, if set, is why the segment was not verified to its end. Every event so far has
	// matched, but memory can differ from the live process's for a while before that shows.
	Doubt *Divergence
	// Unverified is the same for any other cause, such as damage to the next checkpoint or a lack of memory.
	Unverified error
	// Offloaded says that goroutines have run on several cores since the checkpoint. A data race may then have given
	// the live process other values for a time, though the replay matches all that was recorded.
	Offloaded bool

	Process *tracee.Process
	Binary  *tracee.Binary
}

// Seek goes to an event.
func (p *Player) Seek(ctx context.Context, event format.EventID) (*Moment, error) {
	segment, err := p.session.window.Locate(event)
	if err != nil {
		return nil, err
	}
	if !segment.IsExact() {
		return nil, noMemory(p.session.window, segment, event.Seq)
	}
	t, err := p.seeker(ctx, segment, event.Seq)
	if err != nil {
		return nil, err
	}
	if d := t.doubt; d != nil && d.Offloaded && event.Seq > t.serialThrough {
		return nil, racedMemory(segment, t.serialThrough, d)
	}
	moment, err := t.seek(ctx, int(event.Seq-segment.First))
	if err != nil {
		t.close()
		p.seekers = p.seekers[1:]
	}
	return moment, err
}

// Binary returns a process's executable, which stays the Player's to close. It may be called while the Player moves.
func (p *Player) Binary(process *window.Process) (*tracee.Binary, error) {
	return p.session.Binary(process)
}

// Follow takes the process from the latest Moment to the end of its recording, checking it as Run
// does. It has no timeout, so a debugger may hold the process for as long as it likes.
func (p *Player) Follow(ctx context.Context, output func(text []byte)) error {
	for t := p.seekers[0]; ; {
		if t.stops != nil {
			return t.stops
		}
		if err := t.follow(ctx, output); err != nil || t.segment.Next == nil {
			return err
		}
		next, err := p.seeker(ctx, t.segment.Next, t.segment.Next.First)
		if err != nil {
			return err
		}
		next.current.close()
		next.current, t.current, t = runner{Driver: t.current.Driver}, runner{}, next
	}
}

// seeker finds or makes a seeker of a segment that reaches an event, and puts it first.
func (p *Player) seeker(ctx context.Context, segment *window.Segment, event uint64) (*seeker, error) {
	var t *seeker
	if i := slices.IndexFunc(p.seekers, func(t *seeker) bool { return t.segment == segment }); i >= 0 {
		t = p.seekers[i]
		p.seekers = slices.Delete(p.seekers, i, i+1)
	}
	if t == nil || t.stops != nil && event > t.known {
		if t != nil {
			t.close()
		}
		var err error
		if t, err = newSeeker(p.session, segment); err != nil {
			return nil, err
		}
		if err := p.regenerate(ctx, t, event); err != nil {
			return nil, err
		}
	}
	if p.seekers = slices.Insert(p.seekers, 0, t); len(p.seekers) > maxSeekers {
		p.seekers[maxSeekers].close()
		p.seekers = p.seekers[:maxSeekers]
	}
	return t, nil
}

// regenerate finds a seeker's inputs, as far as an event or further.
func (p *Player) regenerate(ctx context.Context, t *seeker, event uint64) error {
	w, segment := p.session.window, t.segment
	var ok bool
	if t.inputs, ok = inputs.Load(w, segment); ok {
		return nil
	}
	gather := func(s *window.Segment, r *abi.Record, bytes []byte) error {
		if s == segment {
			if t.known = r.Seq + 1; needsWrite(r) {
				t.inputs = append(t.inputs, bytes...)
			}
		}
		return nil
	}
	o := p.session.options
	o.Observe, o.Remember, o.examined = gather, true, segment
	o.Only = func(s *window.Segment) bool { return s == segment || !w.Cached && s.Epoch == segment.Epoch }
	_, err := Run(ctx, w, o)
	if err != nil {
		if _, passed := inputs.Load(w, segment); !passed {
			t.unverified = err
			t.doubt, _ = errors.AsType[*Divergence](err)
		}
	}
	if t.known > segment.Last || ctx.Err() != nil {
		return ctx.Err()
	}
	if t.doubt != nil && t.doubt.Offloaded { // so all that may be shown is known
		t.stops = err
		return nil
	}

	// The way to a divergence is open, since that is where one most wants to look. And an event
	// whose own past is exact can be reached, whatever became of the rest of its epoch.
	t.inputs, t.known, t.stops = nil, segment.First, err
	past := goal{segment: segment, through: min(event+lookahead, segment.Last)}
	err = p.session.run(ctx, job{goals: []goal{past}, begin: func(l *task) { l.observer = gather }, end: func(*task) error { return nil }})
	if _, diverged := errors.AsType[*Divergence](err); err != nil && (!diverged || t.known < event) {
		return err
	}
	return nil
}

// remembering adds the storing of inputs to an Observer, which may be nil, and to the end of a job.
// Only a segment that passes is remembered, so that every look at another finds out what is wrong.
func remembering(keeper *inputs.Keeper, next Observer, verify func(*task) error) (Observer, func(*task) error) {
	observe := func(s *window.Segment, r *abi.Record, bytes []byte) error {
		if needsWrite(r) {
			keeper.Add(s, bytes)
		}
		if next == nil {
			return nil
		}
		return next(s, r, bytes)
	}
	return observe, func(l *task) error {
		err := verify(l)
		if err == nil && l.observer != nil { // a second attempt is not observed
			keeper.Finish(l.segment)
		}
		return err
	}
}

// Close ends the processes that the Player holds.
func (p *Player) Close() {
	for _, t := range p.seekers {
		t.close()
	}
	p.session.Close()
}
