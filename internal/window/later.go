package window

import "slices"

// The logs just after a cut may hold causes of events before it. Those that continue a segment of the window are its
// process's `ahead`. Others begin afresh: a process starts after the cut by its stamps, or resumes after a hole.
//
// Invariant: order reads both sorts, so an event falls on the same side of a cut as in any window that spans the cut.

// lookAhead notes the runs that follow the cut so closely that they may hold causes of events before it. It returns
// those that do not continue the process's last segment, as segments that only order reads, or nil.
func (p *planner) lookAhead(through int64) *Process {
	runs := p.following
	if len(p.late) > 0 && through > p.span.To+lateAfter {
		runs = slices.Grow(slices.Clone(runs), len(p.late))
		for _, run := range p.late {
			runs = append(runs, run.stored())
		}
		slices.SortFunc(runs, compareRuns)
	}
	for ; len(runs) > 0 && runs[0].From <= through; runs = runs[1:] {
		if p.open == nil || runs[0].First != p.next || runs[0].Hole != nil {
			break
		}
		p.process.ahead, p.next = append(p.process.ahead, Part{Chunk: runs[0].chunk, Last: runs[0].Last}), runs[0].Last+1
	}
	if p.start != nil { // only its first checkpoint is after the cut
		runs = slices.Concat([]storedRun{*p.start}, runs)
	}
	if len(runs) == 0 || !p.isChosen() || len(p.process.Segments) == 0 && runs[0].First != 0 {
		return nil
	}
	later := &Process{Process: p.Process}
	var open *Segment
	for _, run := range runs {
		switch {
		case run.From > through || run.Hole != nil:
			open = nil
			continue
		case open != nil && run.First == open.Last+1:
		case run.First == 0 && len(later.Segments) == 0 || run.First == run.Segment && run.First >= p.next:
			open = &Segment{Process: later, First: run.First, From: run.From}
			later.Segments = append(later.Segments, open)
		default: // it repeats some events, or follows some that are lacking
			continue
		}
		open.Last, open.Logs, p.next = run.Last, append(open.Logs, Part{Chunk: run.chunk, Last: run.Last}), run.Last+1
	}
	if len(later.Segments) == 0 {
		return nil
	}
	return later
}

// ordered returns the processes whose logs order reads, and the later segments of each.
func (m *Manifest) ordered() (processes []*Process, later map[*Process][]*Segment) {
	processes, later = slices.Clone(m.Processes), map[*Process][]*Segment{}
	for _, after := range m.later {
		i := slices.IndexFunc(m.Processes, func(p *Process) bool { return p.ID == after.ID })
		if i < 0 {
			i, processes = len(processes), append(processes, &Process{Process: after.Process})
		}
		later[processes[i]] = after.Segments
	}
	return processes, later
}
