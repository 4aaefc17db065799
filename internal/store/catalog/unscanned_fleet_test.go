package catalog

import (
	"fmt"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestAHugeFleetIsNamedAndNotReplayedIfNoHostAnswers(t *testing.T) {
	for events, wantSkipped := range map[uint64]int{threshold.Of.MostReplayed / 10: 0, threshold.Of.MostReplayed: 4} {
		b := windowtest.New(t)
		for i := range 4 {
			p := b.Start(fmt.Sprint("p", i), 1)
			p.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		}
		b.Flush()
		summaries, whole := b.Summaries(), b.Window()
		m := window.Plan(summaries, window.Span{From: whole.From, To: whole.To})
		w := &Widening{SpareEvents: 5e6, scanner: &scanner{failed: map[hostid.ID]string{}}, latest: &scan{Coverage: &caches.Coverage{From: m.From, To: m.To}}}
		planned := map[format.ProcessID]*window.Process{}
		for _, p := range m.Processes {
			s := p.Segments[0]
			s.Last, s.Logs = s.First+events, nil
			planned[p.ID], w.scanner.failed[p.HostID()] = p, "the host did not answer"
		}
		w.addSuspects(m, planned, func(*window.Segment) bool { return true })
		if all := w.suspects; len(all.skipped) != wantSkipped || len(all.chosen) != 4-wantSkipped {
			t.Errorf("of 4 processes with %d events each, %d are replayed and %d named", events, len(all.chosen), len(all.skipped))
		}
	}
}
