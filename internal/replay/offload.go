package replay

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/inputs"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A data race can make a segment diverge once it has offloaded a goroutine. From then on its log holds all its
// messages and output, and no other segment needs its replay. So observers can still hear the rest of it.

// SerialThrough returns a segment's last event before it began to offload, which may be its last of all.
func SerialThrough(w *window.Window, s *window.Segment) (uint64, error) {
	c := w.Records(s)
	for c.Next() {
		switch r := &c.Record; {
		case r.Flags&abi.FirstOffloaded != 0:
			return r.Seq - 1, nil
		case w.Derived == "" && r.Offloads(): // a rerun's own stretches cannot race
			return serialThroughByTime(w, s)
		}
	}
	return s.Last, c.Err()
}

// serialThroughByTime is SerialThrough for a log of 0.7, which lacks abi.FirstOffloaded. The end of each stretch says how long ago it began.
func serialThroughByTime(w *window.Window, s *window.Segment) (uint64, error) {
	began := int64(math.MaxInt64)
	c := w.Records(s)
	for c.Next() {
		for i := range c.Record.WakeupCount() {
			switch step, _, away := c.Record.Wakeup(i).OffloadStep(); {
			case step != abi.StretchRejoins:
			case away|abi.ShortStretch == abi.MaxStretchValue: // it may have been away for longer
				return s.First, nil
			default:
				began = min(began, c.Record.Mono-int64(away|abi.ShortStretch))
			}
		}
	}
	serial, before := s.First, w.Records(s)
	for before.Next() && before.Record.Mono < began {
		serial = before.Record.Seq
	}
	return serial, errors.Join(c.Err(), before.Err())
}

// Raced returns the given segments that diverge after they have offloaded. It replays the ones that have yet to pass a replay.
func Raced(ctx context.Context, w *window.Window, segments []*window.Segment) ([]*window.Segment, error) {
	if kept := keptTranscripts(ctx, w); kept != nil {
		return slices.DeleteFunc(slices.Clone(segments), func(s *window.Segment) bool { return !kept[s].raced }), nil
	}
	unverified := map[*window.Segment]bool{}
	for _, s := range segments {
		if _, passed := inputs.Load(w, s); !passed {
			unverified[s] = true
		}
	}
	if len(unverified) == 0 {
		return nil, nil
	}
	var raced sync.Map
	_, err := Run(ctx, w, Options{
		Only: func(s *window.Segment) bool { return unverified[s] }, Remember: true,
		raced: func(s *window.Segment) { raced.Store(s, true) },
	})
	return slices.DeleteFunc(slices.Clone(segments), func(s *window.Segment) bool {
		_, found := raced.Load(s)
		return !found
	}), err
}

// racedMemory is the error for a question about the memory of a segment that diverges, after its last serial event.
func racedMemory(s *window.Segment, serialThrough uint64, d *Divergence) error {
	return fmt.Errorf("the memory of %s is unknown after %v, where it began to use several cores, until its next checkpoint: %w",
		s.Process.Name, s.Process.Event(serialThrough), d)
}

// failedAfterOffloading reports whether a task's error is one that a data race could have caused.
func (l *task) failedAfterOffloading(err error) bool {
	_, diverged := errors.AsType[*Divergence](err)
	_, failed := errors.AsType[*tracee.Failure](err)
	return (diverged || failed) && mayHaveRaced(l.attempt.window, l.segment, l.segment.First+l.Events)
}

// mayHaveRaced reports whether a segment had begun to offload by an event, and its log has all the bytes from there on.
// It lacks some if it goes on past a checkpoint whose image was lost.
func mayHaveRaced(w *window.Window, s *window.Segment, seq uint64) bool {
	if serial, err := SerialThrough(w, s); err != nil || serial == s.Last || seq <= serial {
		return false
	}
	c := w.Records(s)
	for c.Next() {
		if c.Record.Seq >= seq && needsReplay(&c.Record) {
			return false
		}
	}
	return c.Err() == nil
}

// needsReplay reports whether an event has bytes that its record lacks.
func needsReplay(r *abi.Record) bool {
	return needsWrite(r) || r.ShowsBytes() && r.Flags&abi.Offloaded == 0 && !format.IsLastPrint(r)
}

// readRest takes a task that has diverged to its goal, with the bytes that its log holds.
func (l *task) readRest() error {
	if tell := l.attempt.options.raced; tell != nil {
		tell(l.segment)
	}
	w := l.attempt.window
	c := w.Records(l.segment)
	for next := l.segment.First + l.Events; c.Next() && c.Record.Seq <= l.through; {
		if c.Record.Seq < next {
			continue
		}
		if err := l.observeStored(w, l.segment, &c.Record); err != nil {
			return err
		}
	}
	return c.Err()
}
