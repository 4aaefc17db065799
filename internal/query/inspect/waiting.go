package inspect

import (
	"slices"
	"sync"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// A line that has to wait for its reader or its disk is a Pending event, and then an Output once the process learns that the
// write has ended. Its reader may have had it at any time between the two. So it is a heldCall from the one to the other.

// waitedLines are those of one segment.
type waitedLines struct {
	ended   map[uint64]heldCall  // by the number of the Output
	waiting map[int32][]heldCall // the writes that have yet to end when the segment does, by descriptor, oldest first
}

// isWaitingWrite reports whether an event begins or ends the wait of a write.
func isWaitingWrite(r *abi.Record) bool {
	return (r.Op == kernel.SysWrite || r.Op == kernel.SysWritev) && (r.Kind == abi.Pending) != (r.Flags&abi.Collect != 0)
}

func (in *Inspector) waitedLinesOf(s *window.Segment) (*waitedLines, error) {
	find, _ := in.waited.LoadOrStore(s, sync.OnceValues(func() (*waitedLines, error) { return in.findWaitedLines(s) }))
	return find.(func() (*waitedLines, error))()
}

func (in *Inspector) findWaitedLines(s *window.Segment) (*waitedLines, error) {
	lines, c := &waitedLines{map[uint64]heldCall{}, map[int32][]heldCall{}}, in.Records(s)
	for c.Next() {
		r := &c.Record
		if !isWaitingWrite(r) {
			continue
		}
		if r.Kind == abi.Pending {
			lines.waiting[r.FD] = append(lines.waiting[r.FD], heldCall{process: s.Process, began: r.Time, beganMono: r.Mono})
			continue
		}
		call, err := in.oldestWrite(s, lines.waiting[r.FD], r.FD)
		if err != nil {
			return nil, err
		}
		lines.waiting[r.FD] = lines.waiting[r.FD][min(1, len(lines.waiting[r.FD])):]
		call.ended = r.Time
		if r.Kind == abi.Output {
			lines.ended[r.Seq] = call
		}
	}
	return lines, c.Err()
}

// oldestWrite returns the first of some writes that wait on a descriptor. If there is none, that began before the segment.
func (in *Inspector) oldestWrite(s *window.Segment, waiting []heldCall, fd int32) (heldCall, error) {
	segments := s.Process.Segments
	for i := slices.Index(segments, s) - 1; len(waiting) == 0; i-- {
		if i < 0 {
			return heldCall{process: s.Process, began: segments[0].From}, nil
		}
		before, err := in.waitedLinesOf(segments[i])
		if err != nil {
			return heldCall{}, err
		}
		waiting = before.waiting[fd]
	}
	return waiting[0], nil
}

// heldLines returns the lines of a segment that waited for long, and were waiting between two times.
func (in *Inspector) heldLines(s *window.Segment, from, through int64) (calls []heldCall, err error) {
	lines, err := in.waitedLinesOf(s)
	if err != nil {
		return nil, err
	}
	for _, call := range lines.ended {
		if call.ended-call.began > minHeld && call.ended >= from && call.began <= through {
			calls = append(calls, call)
		}
	}
	slices.SortFunc(calls, func(a, b heldCall) int { return int(a.began - b.began) })
	return calls, nil
}

// markWait sets the WaitedFrom of a line that waited for long.
func (in *Inspector) markWait(e *Event) error {
	if e.Record.Kind != abi.Output || !isWaitingWrite(&e.Record) || in.Derived != "" || in.InPart() {
		return nil
	}
	lines, err := in.waitedLinesOf(e.Segment)
	if err != nil {
		return err
	}
	if call := lines.ended[e.Record.Seq]; call.ended-call.began > minHeld {
		e.OrderUncertain, e.WaitedFrom = true, window.Time(call.began)
	}
	return nil
}
