package inspect

import (
	"errors"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// A heldCall is a way out that is stamped long after the event before it. Most system calls are recorded when
// they return, and a process that is stopped in one stops just before that. So the call may have had its
// effect, such as the release of a lock, at any time between the two stamps.
type heldCall struct {
	process      *window.Process
	began, ended int64 // stamps
	beganMono    int64
}

// minHeld is the shortest time for which a call counts as held, in µs. Every uncertainty has room for less.
const minHeld = 50_000

// mayCause reports whether a call may have led to another process's return from the outside, though it is stamped
// over some uncertainty later.
func (c *heldCall) mayCause(r *abi.Record, oneClock bool, uncertainty int64) bool {
	if c.ended <= r.Time+uncertainty {
		return false
	}
	return oneClock && c.beganMono <= r.Mono || !oneClock && c.began <= r.Time+uncertainty
}

// heldCalls returns the held calls that were in progress between two times.
func (in *Inspector) heldCalls(from, through int64) ([]heldCall, error) {
	calls, errs := make([][]heldCall, len(in.Processes)), make([]error, len(in.Processes))
	parallel.For(len(calls), func(i int) { calls[i], errs[i] = in.heldCallsOf(in.Processes[i], from, through) })
	return slices.Concat(calls...), errors.Join(errs...)
}

func (in *Inspector) heldCallsOf(p *window.Process, from, through int64) (calls []heldCall, err error) {
	if p == nil || in.Derived != "" || in.InPart() { // a rerun stamps a call when it has its effect
		return nil, nil
	}
	for _, s := range p.Segments[sort.Search(len(p.Segments), func(i int) bool { return p.Segments[i].To >= from }):] {
		if s.From > through {
			break
		}
		contents, err := in.Contents(s)
		if err != nil {
			return nil, err
		}
		first := contents.Reaching(from)
		parts := contents.Logs[first:min(max(first, contents.Reaching(through+1))+1, len(contents.Logs))]
		if !slices.ContainsFunc(parts, func(p window.Part) bool { return p.Leaves > 0 }) {
			continue
		}
		// Reading begins at the last event of the part before, if there is one.
		seq := contents.Begins(s, first)
		if first > 0 {
			first, seq = first-1, seq-1
		}
		c := in.Read(s, contents.Logs[first:], seq)
		var lastTime, lastMono int64
		mayHoldLines := false
		for r := &c.Record; lastTime <= through && c.Next(); lastTime, lastMono = r.Time, r.Mono {
			isCall := r.Kind == abi.Syscall && r.Flags&abi.Collect == 0 || r.Kind == abi.Pending || maySendFirst(r)
			mayHoldLines = mayHoldLines || isWaitingWrite(r) || isCall && lastMono != 0 && r.Mono-lastMono > minHeld
			if !isCall || lastMono == 0 || r.Mono-lastMono <= minHeld || r.Time < from {
				continue
			}
			if leaves, _ := format.Outside(r); leaves {
				calls = append(calls, heldCall{p, lastTime, r.Time, lastMono})
			}
		}
		if c.Err() != nil {
			return nil, c.Err()
		}
		if mayHoldLines {
			lines, err := in.heldLines(s, from, through)
			if err != nil {
				return nil, err
			}
			calls = append(calls, lines...)
		}
	}
	return calls, nil
}

// maySendFirst reports whether an event is a write to a socket that the shim may have recorded only after making it.
func maySendFirst(r *abi.Record) bool {
	switch r.Op {
	case kernel.SysWrite, kernel.SysWritev, kernel.SysSendto, kernel.SysSendmsg:
		return r.Kind == abi.Write && r.Flags&abi.Tagged == 0
	}
	return false
}

// mayPrecedeUnrecordedCall reports whether a process may have been stopped in a call that follows an event, and have
// been killed, or the window ended, before it recorded that. An idle process leaves the same log.
func (in *Inspector) mayPrecedeUnrecordedCall(s *window.Segment, r *abi.Record) bool {
	last := s.Process.Segments[len(s.Process.Segments)-1]
	switch {
	case r.Seq+3 < last.Last, r.Kind == abi.Exit, in.Derived != "":
		return false
	case r.Seq+1 < last.Last:
		return last.To-r.Time > minHeld && in.KilledAfter(last, r.Seq)
	case r.Seq == last.Last:
		return in.To-r.Time > minHeld
	case last.To-r.Time <= minHeld:
		return false
	}
	end := in.RecordsFrom(last, last.Last)
	return !end.Next() || end.Record.Kind == abi.Exit && !format.IsAnswer(&end.Record)
}
