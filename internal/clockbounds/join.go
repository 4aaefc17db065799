package clockbounds

import (
	"maps"
	"slices"
	"sort"
)

// Then returns the scales of two plans that meet at a time. The estimate for an instant is the same in every plan that has it,
// so each clock takes its knots up to that time from s, and the rest from later. Two clocks share a vertex only if they do in both.
func (s *Scales) Then(later *Scales, seam int64) *Scales {
	joined, vertices := &Scales{vertex: map[ID]int{}}, map[[2]int]int{}
	ids := slices.AppendSeq(slices.Collect(maps.Keys(s.vertex)), maps.Keys(later.vertex))
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		pair, knots := [2]int{-1, -1}, [2][]knot{}
		for i, scales := range [2]*Scales{s, later} {
			if v, known := scales.vertex[id]; known {
				pair[i], knots[i] = v, scales.scales[v].knots
			}
		}
		v, known := vertices[pair]
		if !known {
			v = len(joined.scales)
			vertices[pair], joined.scales = v, append(joined.scales, Scale{splice(knots[0], knots[1], seam)})
		}
		joined.vertex[id] = v
	}
	return joined
}

// splice takes a knot from the other side of the seam only if the other list has none there.
func splice(earlier, later []knot, seam int64) []knot {
	if len(later) > 0 && later[len(later)-1].time > seam {
		earlier = earlier[:sort.Search(len(earlier), func(i int) bool { return earlier[i].time > seam })]
	}
	if n := len(earlier); n > 0 {
		last := earlier[n-1]
		later = later[sort.Search(len(later), func(i int) bool { return later[i].time > last.time && later[i].reading > last.reading }):]
	}
	return slices.Concat(earlier, later)
}
