package clockbounds

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/parallel"
)

// A Watermark says that every event stamped at or before Before happened before every event stamped after After.
type Watermark struct{ Before, After int64 }

// Watermarks are in rising order of both fields.
type Watermarks []Watermark

// The ends of an interval that nothing bounds.
const (
	Always = math.MinInt64 / 4
	Never  = math.MaxInt64 / 4
)

// Latest returns the stamp after which every event is proved to follow all events stamped up to t, or Never.
func (w Watermarks) Latest(t int64) int64 {
	i := sort.Search(len(w), func(i int) bool { return w[i].Before >= t })
	if i == len(w) {
		return Never
	}
	return max(t, w[i].After)
}

// Earliest returns the stamp before which every event is proved to precede all events stamped from t on, or Always.
func (w Watermarks) Earliest(t int64) int64 {
	i := sort.Search(len(w), func(i int) bool { return w[i].After >= t })
	if i == 0 {
		return Always
	}
	return min(t, w[i-1].Before+1)
}

// Width returns how much later than its effect a cause may be stamped, among the events from one time through another.
// It is Never if nothing bounds that.
func (w Watermarks) Width(from, to int64) (width int64) {
	if w.Earliest(from) == Always || w.Latest(to) == Never {
		return Never
	}
	for i := max(1, sort.Search(len(w), func(i int) bool { return w[i].After >= from })); i < len(w) && w[i-1].Before < to; i++ {
		width = max(width, w[i].After-w[i-1].Before)
	}
	return width
}

// A Cut says what it takes for the events up to some stamp to have all their recorded causes.
type Cut struct {
	// Through is the stamp up to which the logs are needed, or Never if no watermark says.
	Through int64
	// Awaited lists the hosts for want of whose summaries that is not proved. The cut is closed if there are none.
	Awaited []hostid.ID
	// Absent lists the hosts that are lost or out of reach, and that it does without.
	Absent []hostid.ID
}

// A Host is what the summaries say of one host's clock.
type Host struct {
	Of       hostid.ID
	ID       ID
	Ranges   []Range // one for each summary that has events
	Drained  int64   // the greatest
	Promised int64   // no event that is stamped up to this time is in a later summary
	// Ended says that no event on this clock is awaited, and Absent that this is because its host is lost or out of reach.
	Ended, Absent bool

	began int64 // the first instant of its promises
	idle  int64 // the last cut that needs no later event of it, since it was idle
}

const (
	// grain is how far an event's reading may be before the instant at which it was taken.
	grain = 8
	// pivotEvery is the distance between the instants on a recorder's clock around which watermarks are sought.
	pivotEvery = 100_000
	// pivotsFor is how long after each of its logged readings a clock has such instants.
	pivotsFor = 1_200_000
	// LongestTail is how far a host's stamps are assumed to be behind the fleet's time at most, after its last
	// exchange, or if it is absent. That is the seal's limit on skew.
	LongestTail = 5_000_000
)

// A Prover finds the watermarks of some hosts.
type Prover struct {
	graph *Graph
	hosts []*hostStamps
}

// Prover prepares to find the watermarks of the events on some hosts.
func (g *Graph) Prover(hosts []Host) *Prover {
	p := &Prover{graph: g}
	for _, h := range hosts {
		p.hosts = append(p.hosts, newHostStamps(h))
	}
	return p
}

// With returns a prover for more hosts.
func (p *Prover) With(hosts []Host) *Prover {
	return &Prover{p.graph, slices.Concat(p.hosts, p.graph.Prover(hosts).hosts)}
}

// Watermarks returns those that bear on the stamps from one time through another.
func (p *Prover) Watermarks(from, to int64) Watermarks {
	lists := p.pivots()
	found := make([]Watermarks, len(lists))
	parallel.For(len(lists), func(list int) {
		pivots := lists[list]
		reaches := func(t int64) int {
			return sort.Search(len(pivots), func(i int) bool { return p.follows(pivots[i], t) })
		}
		// The first pivot to follow the end closes it. Of the others, a few in each pivotEvery are enough.
		first, last, stride := reaches(from)-pivotsFor/pivotEvery, reaches(to), int64(len(lists)+1)/2
		for i := max(first, 0); i <= min(last, len(pivots)-1); i++ {
			if i != last && i != max(first, 0) && pivots[i].reading/pivotEvery%stride != 0 {
				continue
			}
			if w, _ := p.around(pivots[i]); w.After != Never {
				found[list] = append(found[list], w)
			}
		}
	})
	all := append(slices.Concat(found...), p.extremes()...)
	slices.SortFunc(all, func(a, b Watermark) int {
		return cmp.Or(cmp.Compare(a.After, b.After), cmp.Compare(b.Before, a.Before))
	})
	var best Watermarks
	for _, w := range all {
		if len(best) == 0 || w.Before > best[len(best)-1].Before {
			best = append(best, w)
		}
	}
	start := sort.Search(len(best), func(i int) bool { return best[i].After >= from })
	end := sort.Search(len(best), func(i int) bool { return best[i].Before >= to })
	return best[max(min(start-1, end), 0):min(max(end+1, start), len(best))]
}

// extremes returns the watermarks that need no exchange: nothing is before the first event, or after the last that is awaited.
func (p *Prover) extremes() Watermarks {
	first, last := Watermark{Never, Always}, Watermark{Never, Always}
	for _, h := range p.hosts {
		first.Before, last.After = min(first.Before, h.stampedBefore(Always)), max(last.After, h.stampedAfter(Never))
	}
	if last.After == Never {
		return Watermarks{first}
	}
	return Watermarks{first, last}
}

// Closed returns the latest stamp that some watermark reaches.
func (p *Prover) Closed() int64 {
	closed := slices.MaxFunc(p.extremes(), func(a, b Watermark) int { return cmp.Compare(a.Before, b.Before) }).Before
	if closed == Never {
		return closed
	}
	lists := p.pivots()
	latest := slices.Repeat([]int64{closed}, len(lists)+1)
	parallel.For(len(lists), func(list int) {
		pivots := lists[list]
		i := sort.Search(len(pivots), func(i int) bool { return p.isBeyondSomeLog(pivots[i]) })
		if i > 0 {
			w, _ := p.around(pivots[i-1])
			latest[list] = w.Before
		}
	})
	return slices.Max(latest)
}

// Awaited returns the hosts for want of whose summaries no watermark reaches a time. If some pivot is known to
// follow that time, they are those whose logs stop before the pivot. If not, they are those that have made no exchange since.
func (p *Prover) Awaited(t int64) []hostid.ID {
	hostsAround := func(at pivot, lacking func(Watermark) bool) (hosts []hostid.ID) {
		_, each := p.around(at)
		for i, w := range each {
			if lacking(w) {
				hosts = append(hosts, p.hosts[i].Of)
			}
		}
		return hosts
	}
	lists := p.pivots()
	unloggedAt, silentAt := make([]*[]hostid.ID, len(lists)), make([]*[]hostid.ID, len(lists))
	parallel.For(len(lists), func(list int) {
		pivots := lists[list]
		i := sort.Search(len(pivots), func(i int) bool { return p.follows(pivots[i], t) })
		if i < len(pivots) {
			unloggedAt[list] = new(hostsAround(pivots[i], func(w Watermark) bool { return w.After == Never }))
		} else if i > 0 {
			silentAt[list] = new(hostsAround(pivots[i-1], func(w Watermark) bool { return w.Before < t }))
		}
	})
	unlogged, silent := fewest(unloggedAt), fewest(silentAt)
	if unlogged != nil {
		return slices.Compact(unlogged)
	}
	// A host that has ended makes no more exchanges, so the others' later ones must do.
	var running []hostid.ID
	for _, h := range p.hosts {
		if !h.Ended {
			running = append(running, h.Of)
		}
	}
	if silent = slices.DeleteFunc(silent, func(host hostid.ID) bool { return !slices.Contains(running, host) }); len(silent) > 0 {
		return slices.Compact(silent)
	}
	return running
}

// fewest returns the first of the shortest lists. An empty one gives way to any that follows it.
func fewest(lists []*[]hostid.ID) (kept []hostid.ID) {
	for _, hosts := range lists {
		if hosts != nil && (kept == nil || len(*hosts) < len(kept)) {
			kept = *hosts
		}
	}
	return kept
}

// follows reports whether a pivot's watermark reaches a time. Like isBeyondSomeLog, it stops at the first host that decides.
func (p *Prover) follows(at pivot, t int64) bool {
	past := p.graph.reach(at, false)
	return !slices.ContainsFunc(p.hosts, func(h *hostStamps) bool { return p.before(at, h, past) < t })
}

// isBeyondSomeLog reports whether the After of a pivot's watermark is Never.
func (p *Prover) isBeyondSomeLog(at pivot) bool {
	future := p.graph.reach(at, true)
	return slices.ContainsFunc(p.hosts, func(h *hostStamps) bool { return h.stampedAfter(future.of(h.ID)) == Never })
}

// before returns the Before of a pivot's watermark for one host.
func (p *Prover) before(at pivot, h *hostStamps, past reached) int64 {
	before := h.stampedBefore(past.of(h.ID))
	if h.Absent || h.Ended && at.at >= p.graph.lastHeard[h.ID] {
		return max(before, h.stampedNextAfter(at.at-LongestTail))
	}
	return before
}

// around returns the watermark of a pivot for all hosts, and for each.
func (p *Prover) around(at pivot) (Watermark, []Watermark) {
	past, future := p.graph.reach(at, false), p.graph.reach(at, true)
	all, each := Watermark{Never, Always}, make([]Watermark, len(p.hosts))
	for i, h := range p.hosts {
		each[i] = Watermark{p.before(at, h, past), h.stampedAfter(future.of(h.ID))}
		all = Watermark{min(all.Before, each[i].Before), max(all.After, each[i].After)}
	}
	return all, each
}
