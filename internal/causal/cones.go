package causal

import (
	"iter"
	"slices"
)

// Past returns, for each process, the number of its last event that leads to e. The steps are
// those from some time through e's, and the answer is exact for events from that time on.
func Past(steps iter.Seq[Step], e ID) map[uint64]uint64 {
	last := map[uint64]uint64{e.Process: e.Seq}
	for _, s := range slices.Backward(slices.Collect(steps)) {
		if seq, ok := last[s.Process]; ok && s.Seq <= seq && s.Kind == Hear {
			last[s.From.Process] = max(last[s.From.Process], s.From.Seq)
		}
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
