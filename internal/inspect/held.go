package inspect

import (
	"errors"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A heldCall is a way out that is stamped long after the event before it. Most system calls are recorded when
// they return, and a process that is stopped in one stops just before that. So the call may have had its
// effect, such as the release of a lock, at any time between the two stamps.
type heldCall struct {
	process      *window.Process
	began, ended int64
}

// heldCalls returns those that lasted for over some µs, and were in progress between two times.
func (in *Inspector) heldCalls(from, through, over int64) ([]heldCall, error) {
	calls, errs := make([][]heldCall, len(in.Processes)), make([]error, len(in.Processes))
	parallel.For(len(calls), func(i int) { calls[i], errs[i] = in.heldCallsOf(in.Processes[i], from, through, over) })
	return slices.Concat(calls...), errors.Join(errs...)
}

func (in *Inspector) heldCallsOf(p *window.Process, from, through, over int64) (calls []heldCall, err error) {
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
		for r := &c.Record; lastTime <= through && c.Next(); lastTime, lastMono = r.Time, r.Mono {
			isCall := r.Kind == abi.Syscall && r.Flags&abi.Collect == 0 || r.Kind == abi.Pending
			if !isCall || lastMono == 0 || r.Mono-lastMono <= over || r.Time < from {
				continue
			}
			if leaves, _ := format.Outside(r); leaves {
				calls = append(calls, heldCall{p, lastTime, r.Time})
			}
		}
		if c.Err() != nil {
			return nil, c.Err()
		}
	}
	return calls, nil
}
