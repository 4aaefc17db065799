package replay

import (
	"context"
	"errors"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/puppet"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Player takes processes to any of their events, in any order.
//
// The first visit to a segment replays the event's causal past, and keeps a script: that
// process's events with every payload filled in. From then on the process replays alone. Going
// forward feeds it more of the script, and going back starts again from its checkpoint.
type Player struct {
	session *session
	scripts map[*window.Segment][]line

	segment *window.Segment // the one that puppet is in
	puppet  *puppet.Puppet
	fed     int // how much of the script it has had
}

// A line is an event, and what an Observer is given with it.
type line struct {
	abi.Record
	bytes    []byte
	diverges bool
}

// maxScripts bounds the scripts that a Player keeps.
const maxScripts = 16

// NewPlayer returns a Player, which must be closed.
func NewPlayer(w *window.Window, o Options) (*Player, error) {
	s, err := newSession(w, o)
	return &Player{session: s, scripts: map[*window.Segment][]line{}}, err
}

// A Moment is a process asking the question that an event answers. So its memory holds all that
// came before the event, and nothing of the answer. It is valid until the Player next moves.
type Moment struct {
	Segment  *window.Segment
	Record   abi.Record
	Bytes    []byte // as for an Observer, with the parts of a message's body that follow soon
	Diverges bool   // the replay leaves the recording at this very event, which so has no Bytes
	Puppet   *puppet.Puppet
	Binary   *puppet.Binary
}

// Seek goes to an event.
func (p *Player) Seek(ctx context.Context, event format.EventID) (*Moment, error) {
	segment, err := p.session.window.Locate(event)
	if err != nil {
		return nil, err
	}
	at := int(event.Seq - segment.First)
	script, err := p.script(ctx, segment, at)
	if err != nil {
		return nil, err
	}
	if err := p.play(ctx, segment, script[:at+1]); err != nil {
		p.drop()
		return nil, err
	}
	binary, err := p.session.Binary(segment.Process)
	return &Moment{
		Segment: segment, Record: script[at].Record, Bytes: script[at].bytes, Diverges: script[at].diverges,
		Puppet: p.puppet, Binary: binary,
	}, err
}

// script returns a segment's script, as far as line at or further.
func (p *Player) script(ctx context.Context, segment *window.Segment, at int) ([]line, error) {
	known := len(p.scripts[segment])
	if at < known {
		return p.scripts[segment], nil
	}
	ahead := uint64(256) // the rest of a message's body passes during the events after it
	if known > 0 {       // whoever comes back for more is stepping
		ahead = 16 * stride
	}
	g := goal{segment: segment, through: min(segment.First+uint64(at)+ahead, segment.Last)}
	var script []line
	keep := func(_ *window.Segment, r *abi.Record, bytes []byte) error {
		script = append(script, line{Record: *r, bytes: slices.Clone(bytes)})
		return nil
	}
	join := func(_ *window.Segment, event uint64, part []byte) error {
		if i := event - segment.First; i < uint64(len(script)) && len(script[i].bytes) < abi.MaxData {
			script[i].bytes = append(script[i].bytes, part...)
		}
		return nil
	}
	err := p.session.run(ctx, job{
		goals: []goal{g}, begin: func(l *lane) { l.observer, l.parts = keep, join }, end: func(*lane) error { return nil },
	})

	// The way to a divergence is open, since that is where one most wants to look.
	if _, diverged := errors.AsType[*Divergence](err); err != nil && (!diverged || len(script) < at) {
		return nil, err
	}
	if len(script) == at {
		records := p.session.window.RecordsFrom(segment, segment.First+uint64(at))
		records.Next()
		return append(script, line{Record: records.Record, diverges: true}), records.Err()
	}
	if len(p.scripts) == maxScripts {
		clear(p.scripts)
	}
	p.scripts[segment] = script
	return script, nil
}

// play takes the puppet through all but the last line of a script.
func (p *Player) play(ctx context.Context, segment *window.Segment, script []line) (err error) {
	if p.segment != segment || p.fed >= len(script) {
		p.drop()
		if p.puppet, _, err = p.session.Restore(ctx, segment); err != nil {
			return err
		}
		p.segment = segment
	}
	var scratch []byte
	for p.fed < len(script)-1 {
		for n := 0; n < stride && p.fed < len(script)-1; n, p.fed = n+1, p.fed+1 {
			if l := &script[p.fed]; isAnswer(&l.Record) {
				r := answer(&l.Record, l.bytes, &script[p.fed+1].Record, &scratch)
				p.puppet.Queue(&r)
			}
		}
		question, err := p.puppet.Ask(ctx, nil)
		if err != nil {
			return err
		}
		if question.Flags&abi.Mismatch != 0 {
			recorded := &script[min(question.Seq-segment.First, uint64(p.fed))].Record
			return newDivergence(segment.Process, recorded, describeQuestion(&question, recorded))
		}
	}
	return nil
}

func (p *Player) drop() {
	if p.puppet != nil {
		p.puppet.Close()
	}
	p.segment, p.puppet, p.fed = nil, nil, 0
}

// Close ends the process that the Player holds.
func (p *Player) Close() {
	p.drop()
	p.session.Close()
}
