package inspect

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// ErrCrowded is returned when there are more events than were asked for.
var ErrCrowded = errors.New("there are too many events to show")

// Slice returns the events of the usual kinds that some processes had between two times, in the
// stored order. A send and its delivery are linked if both are in it. It replays nothing, so there
// are no bodies.
func (in *Inspector) Slice(ctx context.Context, processes []*window.Process, from, to int64, most int) ([]Message, error) {
	scan := Scan{Window: in.Window, Processes: processes, Keep: func(_ *window.Segment, r *abi.Record) bool {
		return slices.Contains(UsualKinds, KindOf(r))
	}}
	slice, sends := []Message{}, map[causal.ID]int{}
	for s, r := range scan.Records(from, to) {
		if len(slice) == most {
			return nil, ErrCrowded
		}
		m := Message{Event: in.Describe(s, r)}
		if err := in.MarkOrder(&m.Event); err != nil {
			return nil, err
		}
		send, _ := in.links.Sender(s, r)
		if m.Kind == Send {
			sends[m.Stamp().ID] = len(slice)
		} else if i, sent := sends[idOf(send)]; sent {
			m.SentAt, slice[i].DeliveredAt = new(slice[i].ID), cmp.Or(slice[i].DeliveredAt, new(m.ID))
		}
		slice = append(slice, m)
	}
	return slice, cmp.Or(scan.Err, ctx.Err())
}

// isMark reports whether an event is one that happens to a process.
func isMark(r *abi.Record) bool {
	return r.IsFiring() || r.Kind == abi.Exit || r.Kind == abi.Start || r.Kind == abi.Signal
}

// WithMarks adds to a history what happened to its processes meanwhile: faults, signals, exits and
// starts, and each timer that is the last thing to wake a process before it speaks in the history.
func (in *Inspector) WithMarks(history []Message) ([]Message, error) {
	if len(history) == 0 {
		return history, nil
	}
	held, names := map[format.EventID]bool{}, map[string]bool{}
	for i := range history {
		held[history[i].ID], names[history[i].Process] = true, true
	}
	scan := Scan{
		Window:    in.Window,
		Processes: slices.DeleteFunc(slices.Clone(in.Processes), func(p *window.Process) bool { return !names[p.Name] }),
		Keep:      func(_ *window.Segment, r *abi.Record) bool { return isMark(r) || r.Kind == abi.Timer || speaks(r) },
	}
	all, timers := slices.Clone(history), map[*window.Process]*Event{}
	for s, r := range scan.Records(history[0].Record.Time, history[len(history)-1].Record.Time) {
		id := s.Process.Event(r.Seq)
		switch timer := timers[s.Process]; {
		case r.Kind == abi.Timer:
			timers[s.Process] = new(in.Describe(s, r))
			continue
		case isMark(r) && !held[id]:
			all = append(all, Message{Event: in.Describe(s, r)})
		case timer != nil && held[id] && !held[timer.ID] && KindOf(r) != Deliver:
			all = append(all, Message{Event: *timer})
		}
		delete(timers, s.Process)
	}
	for i := len(history); i < len(all); i++ {
		if err := in.MarkOrder(&all[i].Event); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(all, func(a, b Message) int { return causal.Compare(a.Stamp(), b.Stamp()) })
	return all, scan.Err
}
