package collect

import (
	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// readings is what a flush knows of the host's monotonic clock.
type readings struct {
	began   int64 // before the rings were looked at
	drained int64 // the same, once they have all been read
	events  clockbounds.Range
}

func (f *flush) beginDraining() {
	if f.config.Clocks != nil {
		f.clocks.began = f.config.Monotonic()
	}
}

// noteReading must come before m.Mono is updated. An event that the agent adds repeats the last reading,
// and is stamped when the agent finds it. It happened some time between the two, so it has no reading here.
func (f *flush) noteReading(m *mark, r *abi.Record) {
	byAgent := r.Mono == m.Mono && (r.Kind == abi.Hole || r.Kind == abi.Exit && r.Op != abi.OpExit || format.IsLastPrint(r))
	if r.Mono != 0 && !byAgent {
		f.clocks.events.Add(r.Mono, r.Time)
	}
}

// reportClocks fills in a summary's Clocks. If the summary is not committed its exchanges are lost, which only widens the bounds.
func (f *flush) reportClocks(s *format.Summary) {
	if f.config.Clocks == nil {
		return
	}
	if s.Clocks = f.config.Clocks(); s.Clocks.Kernel != 0 {
		s.Clocks.Drained, s.Clocks.Events = f.clocks.drained, f.clocks.events
	}
	f.clocks.events = clockbounds.Range{}
}
