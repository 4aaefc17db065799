package window

import (
	"cmp"
	"context"
	"math"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
)

// A corrected stamp can take an event across either end of a window. Every window must then agree on which
// side it is: the one that ends before it, the one that begins after its recorded stamp, and their parts.
//
// A window of only some processes cannot always know. It then keeps the event, so two windows that meet may
// both list an event, and one of them always does.

// endReach is how far from an end of a window, in µs, an event can affect what crosses that end.
const endReach = 2 * pairing.MaxSkew

// LookBack gives m a second plan of the same span, which also holds the segments from some time on: pairing.MaxSkew before
// it, or as near to that as can be had. It is nil if m has those. That plan replaces m's if it has other events rise into
// the window, or may have.
func (m *Manifest) LookBack(earlier *Manifest, since int64) {
	overtaken := int64(pairing.MaxSkew)
	if m.MeasuredClocks() && len(m.Clocks.Blind) == 0 {
		overtaken = m.Clocks.Overtaken
	}
	start := pairing.StartAt(m.From).LookingBack(since, overtaken)
	if earlier == nil {
		m.start = start
		return
	}
	m.earlier, earlier.start = earlier, start
	isOver := func(s *Segment) bool { return s.To < m.From-m.Clocks.Overtaken }
	mayEnter := len(slices.DeleteFunc(earlier.segments(), isOver)) > len(slices.DeleteFunc(m.segments(), isOver))
	if start.Doubted > m.From || mayEnter && m.lacksLogsAtStart() {
		m.useEarlier()
	}
}

// ShallowClone is Clone for a Write with the Choice PlanOnly. The two share their lists of parts, which that never changes in place.
func (m *Manifest) ShallowClone() *Manifest {
	if m == nil {
		return nil
	}
	c := *m
	c.Missing, c.Holes, c.earlier, c.before = slices.Clone(m.Missing), slices.Clone(m.Holes), m.earlier.ShallowClone(), m.before.ShallowClone()
	c.Processes = make([]*Process, len(m.Processes))
	for i, p := range m.Processes {
		c.Processes[i] = new(*p)
		c.Processes[i].Segments = make([]*Segment, len(p.Segments))
		for j, s := range p.Segments {
			c.Processes[i].Segments[j] = new(*s)
		}
	}
	c.link()
	return &c
}

func (m *Manifest) useEarlier() {
	m.Processes, m.Holes, m.TagBytes, m.TaggedWrites = m.earlier.Processes, m.earlier.Holes, m.earlier.TagBytes, m.earlier.TaggedWrites
	m.Missing, m.Clocks, m.start, m.earlier = m.earlier.Missing, m.earlier.Clocks, m.earlier.start, nil
}

// gapsInRunUp returns the events that each log skips, or lacks because it begins too late for the start's doubts, or ends in a hole then.
func (m *Manifest) gapsInRunUp() map[uint64][]pairing.Gap {
	doubted, gaps := cmp.Or(m.start, pairing.StartAt(m.From)).Doubted, map[uint64][]pairing.Gap{}
	add := func(id format.ProcessID, first, after uint64, ends int64) {
		gaps[uint64(id)] = append(gaps[uint64(id)], pairing.Gap{Events: pairing.Events{First: first, After: after}, Ends: ends})
	}
	resumes := map[format.ProcessID]uint64{}
	for _, p := range m.Processes {
		for i, s := range p.Segments {
			if resumes[p.ID] = s.First; i == 0 && s.First > 1 && s.From >= doubted {
				add(p.ID, 0, s.First, s.From)
			} else if i > 0 && s.First != p.Segments[i-1].Last+1 {
				add(p.ID, p.Segments[i-1].Last+1, s.First, s.From)
			}
		}
	}
	for _, h := range m.Holes {
		if h.First > resumes[h.ID] && h.To.UnixMicro() >= doubted {
			add(h.ID, h.First, math.MaxUint64, h.To.UnixMicro())
		}
	}
	return gaps
}

func (m *Manifest) isNearStart(s *Segment) bool { return s.From <= m.From+endReach }

// startTask returns the task that finds what crosses the window's start.
func (m *Manifest) startTask() *OrderTask {
	s := unsliced
	if through := m.From + pairing.MaxSkew; through+seamLookAhead < m.To {
		s.through = through
	}
	t := m.taskOf(s, m.isNearStart)
	t.onlyEnds = true
	return t
}

// certainStartTask is startTask, with no cause passing through a process that the window lacks.
func (m *Manifest) certainStartTask() *OrderTask {
	t := m.startTask()
	t.partial, t.gaps = false, nil
	return t
}

// startTasks returns those that order may need besides the window's own, and that a pairer would keep the results of.
func (m *Manifest) startTasks() (tasks []*OrderTask) {
	if m.earlier != nil {
		tasks = append(tasks, m.earlier.startTask())
	}
	if m.Partial() || len(m.gapsInRunUp()) > 0 {
		tasks = append(tasks, m.certainStartTask())
	}
	return slices.DeleteFunc(tasks, func(t *OrderTask) bool { return t.slice == unsliced })
}

// isOrdered reports whether order reads a segment. A part needs only to know what crosses the window's ends.
func (m *Manifest) isOrdered(s *Segment) bool {
	return !m.InPart() || m.isNearStart(s) || s.Next == nil || s.Next.From >= m.To-endReach
}

// eachOrdered calls f for the logs that order needs of a window that is not sliced, but for those that eachAhead names.
func (m *Manifest) eachOrdered(f func(*format.Hash, use)) {
	processes := m.Processes
	if m.earlier != nil {
		processes = slices.Concat(processes, m.earlier.Processes)
	}
	for _, p := range processes {
		for _, s := range p.Segments {
			for i := 0; i < len(s.Logs) && m.isOrdered(s); i++ {
				f(&s.Logs[i].Chunk, forLog)
			}
		}
	}
}

// disagreesAtStart reports whether the earlier plan has other events rise into the window, or through it, than were found without it.
func (m *Manifest) disagreesAtStart(found findings, earlier paired) bool {
	return slices.ContainsFunc(m.earlier.Processes, func(p *Process) bool {
		a, b := found[0].of(p.ID), earlier.of(p.ID)
		return a.Enters != b.Enters || a.Passes != b.Passes
	})
}

// noteRunUpsThatRose finds the events that have risen into the window only for a cause that may have passed through an absent
// process. The window before this one lists those, since such a cause takes no event past its end. They keep their new
// stamps, which put them after their causes.
func (m *Manifest) noteRunUpsThatRose(ctx context.Context, found findings, pairs *pairer) error {
	if !slices.ContainsFunc(m.Processes, func(p *Process) bool { return found[0].of(p.ID).Begins != 0 }) {
		return nil
	}
	certain, err := pairs.pair(ctx, m.certainStartTask())
	for _, p := range m.Processes {
		if f := found[0].of(p.ID); err == nil && f.Begins != 0 && certain.of(p.ID).Enters != f.Enters {
			p.RunsUpTo = cmp.Or(certain.of(p.ID).Enters, f.Begins)
		}
	}
	return err
}

// adoptEnds is adopt for a part. It leaves the stamps as recorded, but for those that rise past the cut.
func (p *Process) adoptEnds(found findings, cut int64) {
	if p.Enters = found[0].of(p.ID).Enters; p.Enters != 0 {
		p.Enters = max(p.Enters, p.RunsUpTo)
	}
	p.adopt(slices.DeleteFunc(found.raises(p.ID), func(r pairing.Raise) bool { return r.Time <= cut }), nil, nil)
}

// IsRunUp reports whether a process's event, with the stamp that a Cursor gives it, is before the window's start.
func (m *Manifest) IsRunUp(p *Process, seq uint64, time int64) bool {
	if time >= m.From && seq >= p.RunsUpTo || p.Enters != 0 && seq >= p.Enters {
		return false
	}
	return time < m.From-m.Clocks.Overtaken || !m.lacksLogsAtStart()
}

// lacksLogsAtStart reports whether a process that was left out may have raised an event past the window's start.
// A log that was lost has raised none, since no window has it.
func (m *Manifest) lacksLogsAtStart() bool {
	near := func(g Gap) bool { return g.Cause == NotChosen && g.Overlaps(m.From, m.From+pairing.MaxSkew) }
	return slices.ContainsFunc(m.Missing, near)
}
