package clockbounds

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/parallel"
)

const (
	// knotEvery is how often the offsets are solved, at multiples of it in the fleet's time.
	knotEvery = 500_000
	// fitOver is how much time's exchanges one solution uses. They end knotEvery before it, so the estimate
	// for an instant depends on nothing later, and every window that holds that instant has the same one.
	fitOver = 4_000_000
	// maxDrift is the fastest that two clocks are taken to part. It is twice the kernel's limit on slewing.
	maxDrift = 1e-3

	unbounded = math.MaxInt64 / 4 // with room to add
)

// A Scale maps one clock's readings to the shared time line, which stays near the fleet's time.
type Scale struct{ knots []knot } // both fields rise

type knot struct{ reading, time int64 }

// Time returns the estimated time of a reading. It never falls as the reading rises.
func (s *Scale) Time(reading int64) int64 { return s.TimeNear(reading, new(int)) }

// TimeNear is Time for a caller that keeps a place in the scale, which begins as 0. It is quicker for a reading near the last.
func (s *Scale) TimeNear(reading int64, place *int) int64 {
	i := *place
	if i > 0 && s.knots[i-1].reading > reading || i < len(s.knots) && s.knots[i].reading <= reading {
		i = sort.Search(len(s.knots), func(i int) bool { return s.knots[i].reading > reading })
		*place = i
	}
	if i == 0 || i == len(s.knots) {
		k := s.knots[max(i-1, 0)]
		return k.time + reading - k.reading
	}
	a, b := s.knots[i-1], s.knots[i]
	if isJump(a, b) { // nothing says when it came, so the clock is believed until the next knot, as its stamps were
		return min(a.time+reading-a.reading, b.time)
	}
	gain := float64((b.time-b.reading)-(a.time-a.reading)) * float64(reading-a.reading) / float64(b.reading-a.reading)
	return a.time + reading - a.reading + int64(math.Floor(gain))
}

// An Estimate is the solution for all of a graph's clocks.
type Estimate struct {
	*Graph
	scales    []Scale              // by vertex
	solutions []map[int64]solution // by vertex and knot
}

// Scale returns a clock's scale, or nil if no exchange joins it to another clock.
func (e *Estimate) Scale(id ID) *Scale {
	v, known := e.vertex[id]
	if !known || len(e.scales[v].knots) == 0 {
		return nil
	}
	return &e.scales[v]
}

// Estimate solves the clocks' offsets at every knot that has exchanges.
func (g *Graph) Estimate() *Estimate {
	g.listing.Do(g.listExchanges)
	e := &Estimate{Graph: g, scales: make([]Scale, g.vertices), solutions: make([]map[int64]solution, g.vertices)}
	byTime, firsts := make([][]Exchange, len(g.links)), make([][]int64, len(g.links))
	parallel.For(len(g.links), func(i int) {
		byTime[i] = g.links[i].exchanges
		if order := func(a, b Exchange) int { return cmp.Compare(a.At, b.At) }; !slices.IsSortedFunc(byTime[i], order) {
			byTime[i] = slices.Clone(byTime[i])
			slices.SortStableFunc(byTime[i], order)
		}
		for _, x := range byTime[i] {
			if first := (x.At + 2*knotEvery - 1) / knotEvery * knotEvery; len(firsts[i]) == 0 || first != firsts[i][len(firsts[i])-1] {
				firsts[i] = append(firsts[i], first)
			}
		}
	})
	hasKnot := map[int64]bool{}
	for _, list := range firsts {
		for _, first := range list {
			hasKnot[first], hasKnot[first+knotEvery], hasKnot[first+2*knotEvery] = true, true, true
		}
	}
	knots := slices.Sorted(maps.Keys(hasKnot))
	solutions := make([][]solution, len(knots))
	parallel.For(len(knots), func(i int) { solutions[i] = solve(g.boundsAt(knots[i], byTime), g.vertices) })
	parallel.For(g.vertices, func(v int) {
		for i, at := range knots {
			e.add(v, at, solutions[i][v])
		}
	})
	e.extendBack()
	e.followJumps()
	return e
}

// boundsAt returns the bounds at a knot, given each link's exchanges in order of At.
func (g *Graph) boundsAt(at int64, byTime [][]Exchange) []bound {
	bounds := make([]bound, 0, len(g.links))
	for i, l := range g.links {
		upTo := func(t int64) int { return sort.Search(len(byTime[i]), func(j int) bool { return byTime[i][j].At > t }) }
		if b, ok := fit(byTime[i][upTo(at-knotEvery-fitOver):upTo(at-knotEvery)], at); ok {
			b.asker, b.peer = l.asker, l.peer
			bounds = append(bounds, b)
		}
	}
	return bounds
}

// extendBack gives each clock knots for the moments before its first solution, at a fixed offset from a peer's.
// Without them it would not follow the steering of the fleet's time, as the others do.
func (e *Estimate) extendBack() {
	const reach = 4 // knots
	extended := slices.Clone(e.scales)
	for _, l := range e.links {
		own, peer := e.scales[l.asker].knots, e.scales[l.peer].knots
		if len(own) == 0 || len(extended[l.asker].knots) > len(own) {
			continue
		}
		end, found := slices.BinarySearchFunc(peer, own[0].time, func(k knot, t int64) int { return cmp.Compare(k.time, t) })
		if !found {
			continue
		}
		earlier := slices.Clone(peer[max(0, end-reach):end])
		for i := range earlier {
			earlier[i].reading += own[0].reading - peer[end].reading
		}
		extended[l.asker].knots = append(earlier, own...)
	}
	e.scales = extended
}

func (e *Estimate) add(v int, at int64, s solution) {
	knots := e.scales[v].knots
	if !s.solved || len(knots) > 0 && knots[len(knots)-1].reading >= at-s.offset {
		return
	}
	if e.solutions[v] == nil {
		e.solutions[v] = map[int64]solution{}
	}
	e.scales[v].knots, e.solutions[v][at] = append(knots, knot{at - s.offset, at}), s
}

// A bound says that the peer's clock less the asker's is from low to high, at one instant.
type bound struct {
	asker, peer int
	low, high   int64
	fleet       int64 // the fleet's time less the asker's clock, roughly
}

// fit returns the bound that some exchanges of one link give for an instant. It fails if no steady drift
// explains them, as when a clock has jumped.
func fit(exchanges []Exchange, at int64) (bound, bool) {
	if len(exchanges) == 0 {
		return bound{}, false
	}
	fleet := int64(unbounded)
	for _, x := range exchanges {
		fleet = min(fleet, x.At-x.Held-x.Answered)
	}
	under := func(drift float64) bound {
		b := bound{low: -unbounded, high: unbounded, fleet: fleet}
		for _, x := range exchanges {
			moved := int64(drift * float64(at-fleet-x.Asked))
			b.low, b.high = max(b.low, x.Read-x.Answered+moved-1), min(b.high, x.Read-x.Asked+moved+1)
		}
		return b
	}
	width := func(b bound) int64 { return b.high - b.low }
	// Clocks that NTP steers hardly drift, and a drift that is fitted to noise does harm. So one is
	// sought only if the fastest exchange is far slower than the bound that all give together.
	steady, fastest := under(0), int64(unbounded)
	for _, x := range exchanges {
		fastest = min(fastest, x.Answered-x.Asked)
	}
	if 2*width(steady) >= fastest {
		return steady, true
	}
	low, high := -maxDrift, maxDrift
	for high-low > 1e-7 { // the width is concave in the drift
		if a, b := (2*low+high)/3, (low+2*high)/3; width(under(a)) < width(under(b)) {
			low = a
		} else {
			high = b
		}
	}
	if drifting := under(low); width(drifting) > 2*max(width(steady), 0) {
		return drifting, true
	}
	return steady, width(steady) >= 0
}
