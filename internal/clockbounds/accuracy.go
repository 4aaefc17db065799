package clockbounds

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/hostid"
)

// An estimate always gives an answer, even for a clock that has made no exchange for an hour.
//
// Invariant: each event of some time is either within Resolution of its place, or in a Blind time. The one premise
// is that a clock whose offset is unchanged at two consecutive exchanges did not jump there and back between them.

// Accuracy is what the exchanges show of an estimate's error.
type Accuracy struct {
	// Resolution is the most by which the readings of two clocks may be misplaced against each other, outside Blind.
	Resolution int64
	Blind      []Blind
}

// A Blind is the stamps between which a host's events may be misplaced by any amount: it made no exchange that
// joins it to the other clocks, or its clock jumped.
type Blind struct {
	Host     hostid.ID
	From, To int64
}

// Accuracy returns that of some hosts' events from one stamp through another.
func (e *Estimate) Accuracy(hosts []Host, from, to int64) (a Accuracy) {
	hosts = slices.Clone(hosts)
	vertices := map[int]bool{} // those with events then, and a negative number for each that made no exchange
	for i := range hosts {
		h := &hosts[i]
		h.Ranges = slices.DeleteFunc(slices.Clone(h.Ranges), func(r Range) bool { return r.Latest < from || r.Earliest > to })
		slices.SortFunc(h.Ranges, func(a, b Range) int { return cmp.Compare(a.Earliest, b.Earliest) })
		if v, known := e.vertex[h.ID]; len(h.Ranges) > 0 && known {
			vertices[v] = true
		} else if len(h.Ranges) > 0 {
			vertices[-1-i] = true
		}
	}
	if len(vertices) < 2 {
		return a
	}
	roots, errors := e.commonRoots(vertices), map[int64]map[int]int64{} // by knot and vertex
	excesses := e.excesses(vertices)
	for _, h := range hosts {
		v, wasBlind := e.vertex[h.ID], false
		for _, r := range h.Ranges {
			knots, placed := e.knotsAround(h.ID, r, roots)
			for _, k := range knots {
				if errors[k.time] == nil {
					errors[k.time] = map[int]int64{}
				}
				errors[k.time][v] = e.solutions[v][k.time].width + excesses[v][k.time]
			}
			if !placed && wasBlind {
				last := &a.Blind[len(a.Blind)-1]
				last.To = max(last.To, min(r.Latest, to))
			} else if !placed {
				a.Blind = append(a.Blind, Blind{h.Of, max(r.Earliest, from), min(r.Latest, to)})
			}
			wasBlind = !placed
		}
	}
	for _, byVertex := range errors {
		var worst, second int64
		for _, err := range byVertex {
			worst, second = max(worst, err), max(second, min(worst, err))
		}
		a.Resolution = max(a.Resolution, worst+second)
	}
	return a
}

// commonRoots returns, for each knot, the root to which most of some vertices are joined. Nothing relates the rest to those.
func (e *Estimate) commonRoots(vertices map[int]bool) map[int64]int {
	votes := map[int64]map[int]int{}
	for v := range vertices {
		if v < 0 {
			continue
		}
		for at, s := range e.solutions[v] {
			if votes[at] == nil {
				votes[at] = map[int]int{}
			}
			votes[at][s.root]++
		}
	}
	roots := make(map[int64]int, len(votes))
	for at, byRoot := range votes {
		roots[at] = slices.MaxFunc(slices.Sorted(maps.Keys(byRoot)), func(a, b int) int { return cmp.Compare(byRoot[a], byRoot[b]) })
	}
	return roots
}

// knotsAround returns the solved knots between which a range's readings lie. Placed is false if some reading does not lie
// between two consecutive ones, both with the common root.
func (e *Estimate) knotsAround(id ID, r Range, roots map[int64]int) (solved []knot, placed bool) {
	scale := e.Scale(id)
	if scale == nil {
		return nil, false
	}
	v, knots := e.vertex[id], scale.knots
	first := sort.Search(len(knots), func(i int) bool { return knots[i].reading > r.First }) - 1
	last := sort.Search(len(knots), func(i int) bool { return knots[i].reading > r.Last })
	placed = first >= 0 && last < len(knots)
	knots = knots[max(first, 0):min(last+1, len(knots))]
	for i, k := range knots {
		s := e.solutions[v][k.time]
		if s.solved && s.root == roots[k.time] && k.reading == k.time-s.offset {
			solved = append(solved, k)
		} else {
			placed = false
		}
		placed = placed && (i == 0 || k.time-knots[i-1].time == knotEvery)
	}
	return solved, placed
}

// excesses returns, by vertex and knot, how far the nearby exchanges show the estimate to be outside their bounds, plus
// their round trip. A solution uses only earlier exchanges, so a jump that is too small for followJumps shows here.
func (e *Estimate) excesses(vertices map[int]bool) map[int]map[int64]int64 {
	excesses := map[int]map[int64]int64{}
	for _, l := range e.links {
		if !vertices[l.asker] {
			continue
		}
		if excesses[l.asker] == nil {
			excesses[l.asker] = map[int64]int64{}
		}
		previous := int64(Never)
		for _, s := range e.appendSamples(nil, l) {
			placed := e.scales[l.asker].Time(s.reading)
			if excess := max(s.low-placed, placed-s.high); excess > 0 && s.steady {
				for at := min(previous, placed) / knotEvery * knotEvery; at <= placed+knotEvery; at += knotEvery {
					excesses[l.asker][at] = max(excesses[l.asker][at], excess+s.high-s.low)
				}
			}
			previous = placed
		}
	}
	return excesses
}
