package simkernel

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// An Advance makes one message arrive early. Bytes cannot overtake each other, so all that is ahead of it on its connection comes early too.
type Advance struct {
	Process    format.ProcessID
	abi.Record // the delivery, without its Data
	By         time.Duration
}

// At is when the message is to arrive.
func (a Advance) At() int64 { return a.Time - a.By.Microseconds() }

// scheduleAdvances adds the deferred operations of Options.Advances.
func (w *World) scheduleAdvances() {
	for _, p := range w.processes {
		for _, a := range w.Advances {
			if a.Process == p.Process.ID {
				w.add(deferredOp{a.At(), p.index, a.Seq, func() { p.advance(a) }})
			}
		}
	}
}

// advance brings forward the bytes that are on their way. It runs between waves.
func (p *process) advance(a Advance) {
	w, at := p.world, a.At()
	i := slices.IndexFunc(p.Openings, func(o *baseline.Opening) bool {
		return o.FD == a.FD && o.Type == abi.Stream && o.Opened <= a.Seq && a.Seq <= o.Closed
	})
	if i < 0 || p.dead || p.toldAt == 0 {
		return
	}
	s := w.network.sockets[p.Openings[i]]
	if s.talk != nil && (s.talk.with != nil || s.talk.upstream || len(s.talk.peers) > 0 || a.Peer != 0) {
		return // an outside server has yet to answer, or a recorded process to send
	} else if s.talk != nil {
		s.talk.advanceClient(a)
	}
	p.leaveAtOnce(at, fmt.Sprint("a message came earlier by ", a.By))
	for _, f := range s.inbox {
		if f.at > at && f.at <= a.Time && !f.end && (s.talk == nil || f.event <= a.Seq) {
			f.at = at
			p.notify(at, false)
		}
	}
	w.wake(p)
}

// advanceClient has an outside client connect and send by the time of an advance, unless it then waits for a reply.
func (t *talk) advanceClient(a Advance) {
	for _, x := range t.script.Exchanges {
		for i := range x.Answers {
			if in := &x.Answers[i]; x.Answers[0].Seq <= a.Seq && in.Result > 0 && (in.Seq <= a.Seq || t.script.HTTP1) {
				in.Time = min(in.Time, max(a.At(), in.Time-a.By.Microseconds()))
			}
		}
	}
	p := t.socket.owner
	if l := p.world.network.sockets[t.script.Listener]; l != nil {
		if i := slices.IndexFunc(l.backlog, func(c call) bool { return c.socket == t.socket }); i >= 0 {
			l.backlog[i].at = min(l.backlog[i].at, a.At())
			slices.SortStableFunc(l.backlog, func(x, y call) int { return cmp.Compare(x.at, y.at) })
			p.notify(a.At(), false)
		}
	}
}

// noteAdvanced takes an event that the model has answered, which may be the early delivery of an advance. The frame is the one that a read began with.
func (p *process) noteAdvanced(r *abi.Record, f *frame) {
	for _, a := range p.world.Advances {
		// A stall of the process may hold the delivery up, as it would have live.
		late := r.Time - a.At() - p.Tempo.Stalled(a.At(), r.Time)
		if a.Process != p.Process.ID || a.Kind != r.Kind || r.Time < a.At() || late > max(modelError, a.By.Microseconds()/4) {
			continue
		}
		if r.Kind == abi.Read {
			if f != nil && (f.event == a.Seq || f.process != 0 && f.process == a.Peer && f.seq == a.Sent) {
				p.advanced = append(p.advanced, a.Seq)
			}
		} else if recorded := p.deliveryAt(p.placeOf(r), r.Data); recorded != nil && recorded.Seq == a.Seq {
			p.advanced = append(p.advanced, a.Seq)
		}
	}
}

// nextFrame is the one that a read of a descriptor would begin with, or nil.
func (p *process) nextFrame(fd int32) *frame {
	if s, ok := p.descriptors[fd].(*socket); ok && len(s.inbox) > 0 {
		return s.inbox[0]
	}
	return nil
}

// missedAdvances returns the advances whose messages did not come early.
func (w *World) missedAdvances() []Advance {
	return slices.DeleteFunc(slices.Clone(w.Advances), func(a Advance) bool {
		return slices.ContainsFunc(w.processes, func(p *process) bool { return p.Process.ID == a.Process && slices.Contains(p.advanced, a.Seq) })
	})
}
