package inspect

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// logs are a window's causal.Logs. Its tables say whom each part of a log heard, and whether it met
// the outside, so a part is decoded only where a span ends within it, or to name one event.
type logs struct {
	in    *Inspector
	whole int64 // the time from which the window lacks no event

	decoded sync.Map // by the ID of a part's last event, a function that returns its steps
	err     atomic.Pointer[error]
}

// A place is one part of a segment's log.
type place struct {
	*window.Part
	segment *window.Segment
	first   uint64
}

// parts yields, in order, the parts that may hold a span's events. A failure is kept in l.err.
func (l *logs) parts(span causal.Span, backwards bool) iter.Seq[place] {
	return func(yield func(place) bool) {
		p := l.in.Process(format.ProcessID(span.Process))
		if p == nil {
			return
		}
		all := p.Segments
		all = all[sort.Search(len(all), func(i int) bool { return all[i].Last >= span.First && all[i].To >= span.Since }):]
		all = all[:sort.Search(len(all), func(i int) bool { return all[i].First > span.Last || all[i].From > span.Through })]
		for s := range inOrder(all, backwards) {
			c, err := l.in.Contents(all[s])
			l.fail(err)
			from := max(c.Holding(span.First), c.Reaching(span.Since))
			to := min(c.Holding(span.Last), sort.Search(len(c.Logs), func(i int) bool { return c.Logs[i].To > span.Through }), len(c.Logs)-1)
			for i := range inOrder(c.Logs[min(from, to+1):to+1], backwards) {
				if !yield(place{&c.Logs[from+i], all[s], c.Begins(all[s], from+i)}) {
					return
				}
			}
		}
	}
}

func inOrder[T any](s []T, backwards bool) iter.Seq2[int, T] {
	if backwards {
		return slices.Backward(s)
	}
	return slices.All(s)
}

func (l *logs) fail(err error) {
	if err != nil {
		l.err.CompareAndSwap(nil, &err)
	}
}

func (at place) records(w *window.Window) *window.Cursor {
	return w.Read(at.segment, []window.Part{*at.Part}, at.first)
}

// isLast reports whether the window has at most one more event of a part's process, which may so have exited or been stopped there.
func (at place) isLast() bool {
	all := at.segment.Process.Segments
	return at.Last+1 >= all[len(all)-1].Last
}

// steps decodes a part, once. Events that the window lacks count as outside.
func (l *logs) steps(at place) []causal.Step {
	decode, _ := l.decoded.LoadOrStore(causal.ID{Process: uint64(at.segment.Process.ID), Seq: at.Last}, sync.OnceValue(func() (steps []causal.Step) {
		c := at.records(l.in.Window)
		for r := &c.Record; c.Next(); {
			write, hears := l.in.writeOf(at.segment, r)
			step := causal.Step{Stamp: stamp(at.segment, r), From: write}
			leaves, returns := format.Outside(r)
			leaves = leaves || r.Kind == abi.Exit // it resets the process's connections, and no tag goes with that
			leaves = leaves || l.in.mayPrecedeUnrecordedCall(at.segment, r)
			returns = returns || hears && !l.in.holds(step.From) || resumes(at.segment, r.Seq)
			for kind, is := range [...]bool{causal.Hear: hears, causal.Leave: leaves, causal.Return: returns, causal.Unlinked: unlinked(r) && !hears} {
				if step.Kind = causal.StepKind(kind); is {
					steps = append(steps, step)
				}
			}
		}
		l.fail(c.Err())
		return steps
	}))
	return decode.(func() []causal.Step)()
}

// unlinked reports whether a read may have come from a tagged write that it does not name.
func unlinked(r *abi.Record) bool { return r.Flags&abi.Unlinked != 0 || format.IsBlockingRead(r) }

// resumes reports whether the window lacks the event before one of a segment's. The process may have heard anything by then.
func resumes(s *window.Segment, seq uint64) bool {
	return seq == s.First && seq > 0 && s.Process.Segment(seq-1) == nil
}

func (l *logs) Processes() []uint64 {
	ids := make([]uint64, len(l.in.Processes))
	for i, p := range l.in.Processes {
		ids[i] = uint64(p.ID)
	}
	return ids
}

func (l *logs) Heard(spans []causal.Span) [][]causal.ID {
	heard := make([][]causal.ID, len(spans))
	parallel.For(len(spans), func(i int) {
		highest := map[uint64]uint64{}
		for at := range l.parts(spans[i], false) {
			for link := range at.Links() {
				if link.Seq <= spans[i].Last {
					highest[link.Peer] = max(highest[link.Peer], link.Sent)
				}
			}
			if at.Last <= spans[i].Last {
				for _, h := range at.Heard {
					if h.Highest != 0 {
						highest[uint64(h.Sender)] = max(highest[uint64(h.Sender)], h.Highest)
					}
				}
			} else if len(at.Heard) > 0 {
				for _, s := range l.steps(at) {
					if s.Kind == causal.Hear && s.Seq <= spans[i].Last {
						highest[s.From.Process] = max(highest[s.From.Process], s.From.Seq)
					}
				}
			}
		}
		for _, sender := range slices.Sorted(maps.Keys(highest)) {
			heard[i] = append(heard[i], causal.ID{Process: sender, Seq: highest[sender]})
		}
	})
	return heard
}

// hears reports whether a part read an event, or a later one of the same process.
func (at place) hears(e causal.ID) bool {
	for link := range at.Links() {
		if link.Peer == e.Process && link.Sent >= e.Seq {
			return true
		}
	}
	return slices.ContainsFunc(at.Heard, func(h window.Heard) bool { return uint64(h.Sender) == e.Process && h.Highest >= e.Seq })
}

func (l *logs) Hearing(process uint64, of causal.ID, since int64) causal.Step {
	for at := range l.parts(causal.Span{Process: process, Last: ^uint64(0), Since: since, Through: l.in.To}, false) {
		if !at.hears(of) {
			continue
		}
		for _, s := range l.steps(at) {
			if s.Kind == causal.Hear && s.From.Process == of.Process && s.From.Seq >= of.Seq {
				return s
			}
		}
	}
	l.fail(&window.Damaged{What: "process " + format.ProcessID(process).String(), Why: "its log lacks a read that its table tells of"})
	return causal.Step{}
}

func (l *logs) Last(kind causal.StepKind, spans []causal.Span) []causal.Step {
	last := make([]causal.Step, len(spans))
	parallel.For(len(spans), func(i int) {
		span := spans[i]
		if kind == causal.Leave {
			held, err := l.in.heldCallsOf(l.in.Process(format.ProcessID(span.Process)), span.Through+1, span.Through)
			if l.fail(err); len(held) > 0 {
				span.Through = held[0].ended
			}
		}
		for at := range l.parts(span, true) {
			if kind == causal.Unlinked && at.Returns == 0 || kind == causal.Leave && at.Leaves == 0 && !at.isLast() || kind == causal.Return && !l.mayReturn(at, span.Since) {
				continue
			}
			for _, s := range slices.Backward(l.steps(at)) {
				if s.Kind == kind && span.First <= s.Seq && s.Seq <= span.Last && span.Since <= s.Time && s.Time <= span.Through {
					last[i] = s
					return
				}
			}
		}
	})
	return slices.DeleteFunc(last, func(s causal.Step) bool { return s.Kind == 0 })
}

// mayReturn reports whether a part may bring in, from beyond the window, something that happened
// since a time. A table gives only each sender's latest write, and an earlier one may be lacking;
// but then it is from before the window was whole.
func (l *logs) mayReturn(at place, since int64) bool {
	return at.Returns > 0 || resumes(at.segment, at.first) || since < l.whole && len(at.Heard) > 0 ||
		slices.ContainsFunc(at.Heard, func(h window.Heard) bool { return l.in.Process(h.Sender) == nil })
}

// failure returns the first error that made an answer worthless.
func (l *logs) failure() error { return *cmp.Or(l.err.Load(), new(error)) }
