package inspect_test

import (
	"fmt"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// lose reports a hole that began just after an event.
func (m *member) lose(last occurrence) {
	m.do(abi.Record{Kind: abi.Hole, Sent: last.Seq + 1, Seq: last.Seq + 10, Result: last.Time + 1, Data: []byte("its agent was away")})
}

// resume ends such a hole.
func (m *member) resume(last occurrence, kernel uint64) occurrence {
	m.lose(last)
	now := m.fleet.now
	return occurrence{m, m.CheckpointWith(1, abi.Record{Stream: kernel, Time: now + m.ahead, Mono: now + m.Uptime})}
}

// eachGap has b hear of a's line while it is not recorded, and print once its log has resumed. The stamps of a lead by 95 ms.
// The window holds the gap, or begins just after it. It holds b's log from before the gap, or does not.
func eachGap(t *testing.T, clocks [2]uint64, want func(w stored, cause, effect occurrence)) {
	for _, inRunUp := range []bool{false, true} {
		for _, loggedBefore := range []bool{false, true} {
			t.Run(fmt.Sprintf("in the run-up %v, logged before %v", inRunUp, loggedBefore), func(t *testing.T) {
				f := newMeasured(t)
				a, b := f.start("a", 95_000, abi.Record{Stream: clocks[0]}), f.start("b", 0, abi.Record{Stream: clocks[1]})
				last := b.do(abi.Record{Kind: abi.Clock})
				f.now += 8 * second
				cause, resumed := a.print(), b.resume(last, clocks[1])
				f.now += 50_000
				effect := b.print()
				r := f.recording()
				r.summaries = append(r.summaries, f.Measurements(f.now+10*second)...)

				span := window.Span{From: resumed.Time + 1, To: f.now + second}
				if !inRunUp {
					span.From = f.from + 6*second
					span.Missing = []window.Gap{window.NewGap(b.Process.Process, span.From, resumed.Time, format.LevelMissing, "its agent was away")}
				}
				span.Holds = func(id format.ProcessID, segment uint64) bool {
					return loggedBefore || id != b.ID || segment == resumed.Seq
				}
				m := window.Plan(r.summaries, span)
				m.LookBack(nil, span.From-5*second)
				w := r.pull(m, window.Share{})
				if inRunUp == lists(w, resumed) || !lists(w, effect) {
					t.Errorf("the window lists the checkpoint: %v, and the line after it: %v", lists(w, resumed), lists(w, effect))
				}
				want(stored{inspect.New(w), t}, cause, effect)
			})
		}
	}
}

func TestWhatAProcessHeardInAGapIsStoredFirst(t *testing.T) {
	eachGap(t, [2]uint64{7, 7}, func(w stored, cause, effect occurrence) { w.wantOrder(cause, effect) })
}

func TestWhatFollowsAGapIsMarked(t *testing.T) {
	eachGap(t, [2]uint64{7, 8}, func(w stored, _, effect occurrence) {
		if e := w.event(effect); !e.OrderUncertain {
			w.t.Errorf("%v is not marked", e.ID)
		}
	})
}

// The stamps of a lead by 95 ms. It takes a signal, and tells b of that while it is not recorded.
func TestWhatAProcessToldInAGapIsStoredLater(t *testing.T) {
	for _, resumes := range []bool{false, true} {
		f := newMeasured(t)
		a, b := f.start("a", 95_000, abi.Record{Stream: 7}), f.start("b", 0, abi.Record{Stream: 7})
		f.now += 8 * second
		cause := a.do(abi.Record{Kind: abi.Signal, Result: 1})
		effect := b.do(abi.Record{Kind: abi.Signal, Result: 1})
		if resumes {
			a.resume(cause, 7)
		}
		r := f.recording()
		r.summaries = append(r.summaries, f.Measurements(f.now+10*second)...)
		gap := window.NewGap(a.Process.Process, cause.Time+1, f.now+second, format.LevelMissing, "its agent was away")
		w := r.pull(window.Plan(r.summaries, window.Span{From: f.from, To: f.now + second, Missing: []window.Gap{gap}}), window.Share{})
		stored{inspect.New(w), t}.wantOrder(cause, effect)
	}
}

// relayInAGap passes a cause from a, whose stamps lead by 95 ms, to b. One hop has a tag, and the relay's gap ends before the window starts.
func relayInAGap(t *testing.T, taggedFirst, resumes bool, clockOfB uint64) (w stored, cause, effect occurrence) {
	f := newMeasured(t)
	a, b := f.start("a", 95_000, abi.Record{Stream: 7}), f.start("b", 0, abi.Record{Stream: clockOfB})
	relay := f.start("relay", 0, abi.Record{Stream: 7})
	last := relay.do(abi.Record{Kind: abi.Clock})
	f.now += 8 * second
	out, in := abi.Record{Kind: abi.Output, Op: 1, FD: 1, Result: 1}, abi.Record{Kind: abi.Signal, Result: 1}
	if taggedFirst {
		out = abi.Record{Kind: abi.Write, Flags: abi.Tagged, Op: 1, FD: 9, Conn: 8, Peer: uint64(relay.ID), Result: 1}
	} else {
		in = abi.Record{Kind: abi.Read, Flags: abi.Tagged | abi.Kept, FD: 9, Conn: 9, Peer: uint64(relay.ID), Sent: last.Seq + 5, Result: 1, Data: pieces([]byte("x"))}
	}
	cause, effect = a.do(out), b.do(in)
	if resumes {
		relay.resume(last, 7)
	} else {
		relay.lose(last)
	}
	from := f.now + 1
	r := f.recording()
	r.summaries = append(r.summaries, f.Measurements(f.now+10*second)...)
	m := window.Plan(r.summaries, window.Span{From: from, To: f.now + second})
	m.LookBack(nil, m.From-5*second)
	return stored{inspect.New(r.pull(m, window.Share{})), t}, cause, effect
}

func TestACausePassesThroughAGapInTheRunUp(t *testing.T) {
	for _, taggedFirst := range []bool{false, true} {
		for _, resumes := range []bool{false, true} {
			t.Run(fmt.Sprintf("the tag first %v, resumes %v", taggedFirst, resumes), func(t *testing.T) {
				w, cause, effect := relayInAGap(t, taggedFirst, resumes, 7)
				w.wantOrder(cause, effect)
				w.wantDoubt(cause, effect)
				w, cause, effect = relayInAGap(t, taggedFirst, resumes, 8)
				if w.wantDoubt(cause, effect); resumes && !w.event(effect).OrderUncertain {
					t.Error("an effect on another machine is not marked")
				}
			})
		}
	}
}

// The clocks of two machines put a write just after a signal, and cannot prove that. The write's reader dies in a hole, before the window starts.
func TestAWriteToAProcessInAHoleIsAWayOut(t *testing.T) {
	f := newMeasured(t)
	a, b := f.start("a", 95_000, abi.Record{Stream: 7}), f.start("b", 20_000, abi.Record{Stream: 8})
	relay := f.start("relay", 0, abi.Record{Stream: 7})
	last := relay.do(abi.Record{Kind: abi.Clock})
	f.now += 8 * second
	effect := b.do(abi.Record{Kind: abi.Signal, Result: 1})
	cause := a.do(abi.Record{Kind: abi.Write, Flags: abi.Tagged, Op: 1, FD: 9, Conn: 8, Peer: uint64(relay.ID), Result: 1})
	relay.lose(last)
	from := f.now + 1
	a.do(abi.Record{Kind: abi.Clock})
	f.now += 5 * second
	a.do(abi.Record{Kind: abi.Clock})
	b.do(abi.Record{Kind: abi.Clock})
	r := f.recording()
	r.summaries = append(r.summaries, f.Measurements(f.now+10*second)...)
	m := window.Plan(r.summaries, window.Span{From: from, To: f.now + second})
	m.LookBack(nil, m.From-5*second)
	stored{inspect.New(r.pull(m, window.Share{})), t}.wantDoubt(cause, effect)
}
