package inspect_test

import (
	"fmt"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

func TestRandomExecutions(t *testing.T) {
	for seed := range uint64(*modelSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			if len(m.actors) > 2 && m.IntN(4) == 0 {
				m.run(m.IntN(100))
				m.loseHost()
			}
			if m.IntN(2) == 0 {
				m.run(150)
				m.resume()
			}
			m.run(300)
			cut := max(m.now+m.Int64N(m.maxAhead), m.from)
			if m.run(m.IntN(50)); m.IntN(3) == 0 {
				cut = m.now + 10*second
			}
			m.verify(m.through(cut))
		})
	}
}

func (f *fact) String() string {
	return fmt.Sprintf("%s.%d (kind %d, op %d)", f.Name, f.Seq, f.Kind, f.Op)
}

// verify compares a window with the truth.
func (m *model) verify(w stored) {
	events := map[*fact]inspect.Event{}
	latest := map[*fact]*fact{} // of an event's causes in the window, the last in the stored order
	follows := func(a, b *fact) bool {
		return b == nil || causal.Compare(new(events[a]).Stamp(), new(events[b]).Stamp()) > 0
	}
	mostAhead := m.maxAhead
	if m.holds != nil { // a run-up rises with all that is stamped before it, which may have happened up to maxAhead after it
		mostAhead *= 2
	}
	if m.lookalikes && len(w.Only) > 0 { // a read from a process that was left out rises after another's write of the same bytes
		mostAhead += pairing.MaxSkew
	}
	for _, f := range m.facts {
		for _, direct := range []*fact{f.previous, f.cause} {
			for _, c := range []*fact{direct, latest[direct]} {
				if _, held := events[c]; held && follows(c, latest[f]) {
					latest[f] = c
				}
			}
		}
		if p := w.Process(f.ID); p == nil || p.Segment(f.Seq) == nil {
			continue
		}
		e := w.event(f.occurrence)
		events[f] = e
		_, holdsCause := events[f.cause]
		excused := m.lookalikes && e.OrderUncertain
		switch inWindow := e.Record.Time >= w.From; {
		case e.Record.Time > f.when+mostAhead+10_000:
			m.t.Fatalf("%v is stamped %d µs later than any clock", f, e.Record.Time-f.when-m.maxAhead)
		case holdsCause && m.isDecidable(f, events) && !follows(f, f.cause) && !excused:
			m.t.Fatalf("%v is stored before its cause, %v, by %+v", f, f.cause, f.link)
		case !inWindow:
		case f.cause != nil && !slices.Contains(m.absent, f.cause.Host) && f.cause.Time > w.To && m.isDecidable(f, events) && (m.measured || m.maxAhead < 250_000) && !holdsCause:
			m.t.Fatalf("%v is in the window, and its cause, %v, is after the cut", f, f.cause)
		case !follows(f, latest[f]) && ((m.machines == 1 || m.measured) && !excused && !m.stops || !e.OrderUncertain):
			m.t.Fatalf("%v is stored before a cause, %v; on %d machines, marked: %v", f, latest[f], m.machines, e.OrderUncertain)
		}
		if f.Kind == abi.Read && f.Flags&abi.Tagged == 0 {
			if l := must.Get(w.Link([]inspect.Event{e}))[0]; l.SentAt != nil && (f.cause == nil || *l.SentAt != f.cause.Event(f.cause.Seq)) {
				m.t.Fatalf("%v is linked to %v, and is from %v by %+v", f, l.SentAt, f.cause, f.link)
			}
		}
		if holdsCause && f.cause.actor != f.actor && m.IntN(8) == 0 {
			if x := must.Get(w.Why(events[f.cause], e)); x.Relation != causal.Before && x.Relation != causal.Unknown {
				m.t.Fatalf("why says %s of %v and its effect, %v", x.Relation, f.cause, f)
			}
		}
	}
}

// isDecidable reports whether the logs must show an event's direct cause.
func (m *model) isDecidable(f *fact, held map[*fact]inspect.Event) bool {
	l := f.link
	switch {
	case f.Kind == abi.Read && f.Flags&abi.Tagged != 0:
		return true
	case l == nil:
		return f.datagram != "" && f.datagram != m.text(true)
	}
	_, holdsDial := held[l.dialled]
	reused := slices.ContainsFunc(m.links, func(o *modelLink) bool { return o != l && o.port == l.port })
	return l.translations == 0 && !reused && (holdsDial || f.Kind == abi.Read)
}

// A window of some processes cannot have the whole one's stamps, since it lacks the logs that raise them. But no effect is unmarked before its cause.
func TestAWindowOfSomeProcessesOrdersOrMarksEveryEffect(t *testing.T) {
	for seed := range uint64(*modelSeeds) / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			m.run(300)
			span := window.Span{From: m.from, To: m.now + 10*second}
			m.Now = span.To
			summaries := m.Summaries()
			if m.measured {
				summaries = append(summaries, m.Measurements(span.To+3*second)...)
			}
			held := map[format.ProcessID]bool{}
			for i, a := range m.actors {
				if held[a.ID] = i == 0 || m.IntN(2) == 0; held[a.ID] {
					span.Only = append(span.Only, a.Name)
				} else {
					m.absent = append(m.absent, a.Host)
				}
			}
			span.Chosen = func(name string) bool { return slices.Contains(span.Only, name) }
			span.Holds = func(id format.ProcessID, _ uint64) bool { return held[id] }
			m.verify(stored{inspect.New(m.Finish(window.Plan(summaries, span))), t})
		})
	}
}
