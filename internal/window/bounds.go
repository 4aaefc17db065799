package window

import (
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
)

// A corrected stamp can take an event across either end of a window. Every window must then agree on which
// side it is: the one that ends before it, the one that begins after its recorded stamp, and their parts.

// endReach is how far from an end of a window, in µs, an event can affect what crosses that end.
const endReach = 2 * pairing.MaxSkew

// LookBack gives m a second plan of the same span, which also holds the segments of the pairing.MaxSkew before it.
// That plan replaces m's if it has other events rise into the window. Otherwise the window is unchanged.
func (m *Manifest) LookBack(earlier *Manifest) { m.earlier = earlier }

func (m *Manifest) isNearStart(s *Segment) bool { return s.From <= m.From+endReach }

// isOrdered reports whether order reads a segment. A part needs only to know what crosses the window's ends.
func (m *Manifest) isOrdered(s *Segment) bool {
	return !m.InPart() || m.isNearStart(s) || s.Next == nil || s.Next.From >= m.To-endReach
}

// eachOrdered calls f for the logs that order needs.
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

// disagreesAtStart reports whether the earlier plan has other events rise into the window than were found without it.
func (m *Manifest) disagreesAtStart(found map[format.ProcessID]pairing.Findings, chunk func(format.Hash) ([]byte, error)) bool {
	for id, f := range m.earlier.find(chunk, m.isNearStart) {
		if f.Enters != found[id].Enters {
			return true
		}
	}
	return false
}

// adoptEnds is adopt for a part. It leaves the stamps as recorded, but for those that rise past the cut.
func (p *Process) adoptEnds(found pairing.Findings, cut int64) {
	p.Enters = found.Enters
	p.adopt(pairing.Findings{Raises: slices.DeleteFunc(found.Raises, func(r pairing.Raise) bool { return r.Time <= cut })})
}

// IsRunUp reports whether a process's event, with the stamp that a Cursor gives it, is before the window's start.
func (m *Manifest) IsRunUp(p *Process, seq uint64, time int64) bool {
	return time < m.From && (p.Enters == 0 || seq < p.Enters)
}
