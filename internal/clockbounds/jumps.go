package clockbounds

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// A clock that jumps, races, stands still or is cut off has no solution for a while, and its last few knots before that
// may be wrong. For that time each of its own exchanges gives a knot, by the scale of the recorder that answered.
//
// The time of a reading depends on no exchange after that clock's next one. A closed cut has that exchange, so a window
// that ends at a jump places its events as one that begins there does.

// minJump is how far outside an exchange's bounds a solved knot must be to be given up.
const minJump = 10_000

// isJump reports whether a clock gained or lost far more between two knots than any drift explains.
func isJump(a, b knot) bool {
	if b.time-a.time == knotEvery { // it was solved at both, so it is the fleet's time that moved, for all clocks alike
		return false
	}
	gain := float64((b.time - b.reading) - (a.time - a.reading))
	return math.Abs(gain) > 10*maxDrift*float64(b.time-a.time)
}

// A sample is what one exchange says of the clock that asked it.
type sample struct {
	reading   int64
	low, high int64 // the bounds on that reading's time
	steady    bool  // the solved knots agree
}

// followJumps gives such knots to every clock that needs them.
func (e *Estimate) followJumps() {
	followed := slices.Clone(e.scales)
	var samples []sample
	for i, l := range e.links { // which are in order of their askers
		samples = e.appendSamples(samples, l)
		if i+1 < len(e.links) && e.links[i+1].asker == l.asker {
			continue
		}
		if slices.ContainsFunc(samples, func(s sample) bool { return !s.steady }) {
			slices.SortFunc(samples, func(a, b sample) int { return cmp.Or(cmp.Compare(a.reading, b.reading), cmp.Compare(a.low, b.low)) })
			followed[l.asker] = e.scales[l.asker].following(samples)
		}
		samples = samples[:0]
	}
	e.scales = followed
}

// appendSamples adds a sample for each of a link's exchanges at which the peer's clock is solved.
func (e *Estimate) appendSamples(samples []sample, l *link) []sample {
	own, peer := &e.scales[l.asker], &e.scales[l.peer]
	for _, x := range l.exchanges {
		half := (x.Answered - x.Asked) / 2
		reading := x.Asked + half
		if len(own.knots) == 0 || reading <= own.knots[0].reading || !peer.isSolvedAt(x.Read) {
			continue
		}
		read, solved := peer.Time(x.Read), own.Time(reading)
		agrees := max(solved-read, read-solved) < half+minJump
		samples = append(samples, sample{reading, read - half, read + half, agrees && own.isSolvedAt(reading)})
	}
	return samples
}

// isSolvedAt reports whether a reading lies between two consecutive solutions.
func (s *Scale) isSolvedAt(reading int64) bool {
	i := sort.Search(len(s.knots), func(i int) bool { return s.knots[i].reading > reading })
	return i > 0 && i < len(s.knots) && s.knots[i].time-s.knots[i-1].time == knotEvery
}

// following returns s with only those knots that lie between two steady samples, and a knot at each other sample.
func (s *Scale) following(samples []sample) Scale {
	out, solved := Scale{[]knot{s.knots[0]}}, s.knots[1:]
	last := sample{reading: s.knots[0].reading, steady: true}
	for _, next := range samples {
		n := sort.Search(len(solved), func(i int) bool { return solved[i].reading > next.reading })
		switch {
		case last.steady && next.steady:
			out.extend(solved[:n]...)
		case next.steady:
			out.extend(knot{next.reading, s.Time(next.reading)})
		case last.steady:
			out.extend(knot{last.reading, s.Time(last.reading)})
		}
		if !next.steady { // the offset changes no more than it must
			out.extend(knot{next.reading, min(max(out.Time(next.reading), next.low), next.high)})
		}
		last, solved = next, solved[n:]
	}
	if last.steady {
		out.extend(solved...)
	}
	return out
}

// extend appends knots. It leaves out any that would make a field fall.
func (s *Scale) extend(knots ...knot) {
	for _, k := range knots {
		if last := s.knots[len(s.knots)-1]; k.reading > last.reading && k.time > last.time {
			s.knots = append(s.knots, k)
		}
	}
}
