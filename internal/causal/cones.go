package causal

import "iter"

// Precedes reports whether recorded messages lead from a to b.
func (h History) Precedes(a, b Stamp) bool {
	path, _ := h.search(a, a.Time, b.ID)
	return path != nil
}

// Past returns, for each process, the number of its last event that leads to e. It is exact for
// events stamped since a time.
func (h History) Past(e ID, since int64) map[uint64]uint64 {
	_, spans := h.search(Stamp{}, since, e) // no process is numbered 0, so the search runs its course
	last := map[uint64]uint64{}
	for _, s := range spans {
		last[s.Process] = s.Last
	}
	return last
}

// Future returns, for each process, the number of its first event that e leads to. The steps are
// those from e's time through some later one, and the answer is exact for events up to that.
func Future(steps iter.Seq[Step], e ID) map[uint64]uint64 {
	f := futureOf(e)
	for s := range steps {
		f.extend(s)
	}
	first := map[uint64]uint64{}
	for process, s := range f {
		first[process] = s.Seq
	}
	return first
}
