package inspect

import (
	"context"
	"iter"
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
	var err error
	return &Cones{
		From: window.Time(from), To: window.Time(to),
		Past:   byLife(causal.Past(in.hearings(ctx, from, e.Record.Time, &err), e.Stamp().ID)),
		Future: byLife(causal.Future(in.hearings(ctx, e.Record.Time, to, &err), e.Stamp().ID)),
	}, err
}

// hearings yields the reads of recorded writes between two times. It sets *failed if it cannot.
func (in *Inspector) hearings(ctx context.Context, from, to int64, failed *error) iter.Seq[causal.Step] {
	return func(yield func(causal.Step) bool) {
		scan := Scan{Window: in.Window, Processes: in.Processes, Keep: func(_ *window.Segment, r *abi.Record) bool {
			return r.Kind == abi.Read && r.Flags&abi.Tagged != 0
		}}
		for s, r := range scan.Records(from, to) {
			if scan.Err = ctx.Err(); !yield(causal.Step{Stamp: stamp(s, r), Kind: causal.Hear, From: causal.ID{Process: r.Peer, Seq: r.Sent}}) {
				break
			}
		}
		if scan.Err != nil {
			*failed = scan.Err
		}
	}
}
