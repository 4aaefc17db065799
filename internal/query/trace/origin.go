package trace

import (
	"cmp"
	"context"
	"fmt"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/work"
	"reprise.dev/reprise/internal/window"
)

// LoadAll replays the whole window.
func (t *Tracer) LoadAll(ctx context.Context) error {
	for _, p := range t.in.Processes {
		for _, s := range p.Segments {
			t.wanted[s] = true
		}
	}
	return t.load(ctx)
}

// Origin returns the delivery or the background timer that caused a send, an output or a timer, in the same process.
// That is the likeliest cause, and no proof. It reports false if none is likely. The segment must have been loaded.
func (t *Tracer) Origin(s *window.Segment, seq uint64) (origin uint64, ok bool) {
	l := t.lifeAt(s)
	if n := cmp.Or(l.nodesOf[seq]...); n != nil && n.handles() {
		return n.first().Seq, n.first().Seq < seq
	} else if n != nil && len(n.parents) > 0 {
		return t.parent(n).first().Seq, true
	}
	if causes, _ := l.work.Causes(seq); len(causes) == 1 && causes[0].Doubt == work.Likely {
		return l.request(causes[0].Request).first().Seq, true
	}
	origin = l.work.Timer(seq)
	return origin, origin != 0 && origin < seq
}

// Starter returns the delivery of the request that an event was likely made for, or else of the one that started the goroutine
// which made it, and which may since have served others. It reports false if there is neither.
func (t *Tracer) Starter(s *window.Segment, seq uint64) (delivery uint64, ok bool) {
	l := t.lifeAt(s)
	if causes, _ := l.work.Causes(seq); len(causes) == 1 && (causes[0].Doubt == work.Likely || causes[0].Doubt == work.Outlives) {
		return l.request(causes[0].Request).first().Seq, true
	}
	return 0, false
}

// Producer reports whether a read took a record from a queue, and returns the write that put it there, if one is likely.
// The segment must have been loaded.
func (t *Tracer) Producer(s *window.Segment, seq uint64) (write *format.EventID, isRecord bool) {
	for _, n := range t.lifeAt(s).nodesOf[seq] {
		if !n.takes() {
			continue
		}
		if producer := t.producerOf(n); producer != nil {
			write = new(producer.life.process.Event(producer.first().Seq))
		}
		return write, true
	}
	return nil, false
}

// Work is some of a request's that is not seen to end.
type Work struct {
	State    work.State
	Function string // that its goroutine was started with, or its timer calls; "" if that is not known
}

// Describe puts it in words.
func (w Work) Describe(request format.EventID) string {
	text := fmt.Sprint(cmp.Or(states[w.State], "some work may be left of"), " ", request)
	if w.Function != "" {
		text += " (" + w.Function + ")"
	}
	return text
}

// Unfinished returns what is left, where the loaded segments end, of the work that a delivery began.
func (t *Tracer) Unfinished(s *window.Segment, seq uint64) (left []Work) {
	for _, n := range t.lifeAt(s).nodesOf[seq] {
		if n.first().Seq == seq {
			left = append(left, t.workLeft(n)...)
		}
	}
	return left
}

// A Sleeper is the same for each firing of one ticker, and of one loop that sleeps.
type Sleeper struct {
	Function string // that waits for it, or "" if that is not known
	ID       uint64
}

// Sleeper returns that of a timer's event. The segment must have been loaded.
func (t *Tracer) Sleeper(s *window.Segment, seq uint64) Sleeper {
	found := t.lifeAt(s).work.Sleepers[seq]
	if found.PC == 0 {
		return Sleeper{ID: found.ID}
	}
	return Sleeper{t.functionAt(s.Process, found.PC), found.ID}
}
