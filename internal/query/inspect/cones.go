package inspect

import (
	"cmp"
	"context"
	"time"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// Cones are an event's past and future, as far as recorded messages carried them. Each is a
// frontier: one event number for each process that it touches, by the process's Life.
type Cones struct {
	From   time.Time         `json:"from"`   // they are exact for events from this time
	To     time.Time         `json:"to"`     // through this one
	Past   map[string]uint64 `json:"past"`   // the last event that leads to it
	Future map[string]uint64 `json:"future"` // the first event that it leads to
}

// Cones returns e's past back to one time, and its future on to another.
func (in *Inspector) Cones(ctx context.Context, e Event, from, to int64) (*Cones, error) {
	from, to = min(from, e.Record.Time), max(to, e.Record.Time)
	byLife := func(frontier map[uint64]uint64) map[string]uint64 {
		named := map[string]uint64{}
		for id, seq := range frontier {
			if p := in.Process(format.ProcessID(id)); p != nil {
				named[p.Life()] = seq
			}
		}
		return named
	}
	l := &logs{in: in}
	past := causal.History{Logs: l}.Past(e.Stamp().ID, from)
	scan := Scan{
		Window: in.Window, Processes: in.Processes,
		Keep: func(s *window.Segment, r *abi.Record) bool { _, known := in.writeOf(s, r); return known },
		Skip: func(p *window.Part, _ bool) bool { return len(p.Heard) == 0 && !p.HasLinks() },
	}
	future := causal.Future(func(yield func(causal.Step) bool) {
		for s, r := range scan.Records(e.Record.Time, to) {
			write, _ := in.writeOf(s, r)
			if ctx.Err() != nil || !yield(causal.Step{Stamp: stamp(s, r), Kind: causal.Hear, From: write}) {
				return
			}
		}
	}, e.Stamp().ID)
	return &Cones{From: window.Time(from), To: window.Time(to), Past: byLife(past), Future: byLife(future)}, cmp.Or(l.failure(), scan.Err, ctx.Err())
}
