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
	search *Search
	graph  *Graph
	hosts  []*hostStamps
	own    []*line // those that lines adds to the search's
}

// With returns a prover for more hosts.
func (p *Prover) With(hosts []Host) *Prover {
	return &Prover{search: p.search, graph: p.graph, hosts: slices.Concat(p.hosts, p.search.Prover(hosts).hosts)}
}

// Watermarks returns those that bear on the stamps from one time through another.
func (p *Prover) Watermarks(from, to int64) Watermarks {
	lines := p.lines()
	found := make([]Watermarks, len(lines))
	parallel.For(len(lines), func(n int) {
		l, pivots := lines[n], lines[n].pivots
		// The first pivot to follow the end closes it. Of the others, a few in each pivotEvery are enough.
		first, last, stride := p.firstToFollow(l, from)-pivotsFor/pivotEvery, p.firstToFollow(l, to), int64(len(lines)+1)/2
		for i := max(first, 0); i <= min(last, len(pivots)-1); i++ {
			if i != last && i != max(first, 0) && pivots[i].reading/pivotEvery%stride != 0 {
				continue
			}
			if w := p.around(l.outlook(i)); w.After != Never {
				found[n] = append(found[n], w)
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
	lines := p.lines()
	latest := slices.Repeat([]int64{closed}, len(lines)+1)
	parallel.For(len(lines), func(n int) {
		l := lines[n]
		if i := sort.Search(len(l.pivots), func(i int) bool { return p.isBeyondSomeLog(l.outlook(i)) }); i > 0 {
			latest[n] = p.around(l.outlook(i - 1)).Before
		}
	})
	return slices.Max(latest)
}

// Awaited returns the hosts for want of whose summaries no watermark reaches a time. If some pivot is known to
// follow that time, they are those whose logs stop before the pivot. If not, they are those that have made no exchange since.
func (p *Prover) Awaited(t int64) []hostid.ID {
	lines := p.lines()
	unloggedAt, silentAt := make([]*[]*hostStamps, len(lines)), make([]*[]*hostStamps, len(lines))
	parallel.For(len(lines), func(n int) {
		l := lines[n]
		if i := p.firstToFollow(l, t); i < len(l.pivots) {
			o := l.outlook(i)
			unloggedAt[n] = new(p.hostsWhere(func(h *hostStamps) bool { return o.after(h) == Never }))
		} else if i > 0 {
			o := l.outlook(i - 1)
			silentAt[n] = new(p.hostsWhere(func(h *hostStamps) bool { return o.before(h) < t }))
		}
	})
	if unlogged := fewest(unloggedAt); unlogged != nil {
		return slices.Compact(owners(unlogged))
	}
	// A host that has ended makes no more exchanges, so the others' later ones must do.
	running := owners(p.hostsWhere(func(h *hostStamps) bool { return !h.Ended }))
	isRunning := make(map[hostid.ID]bool, len(running))
	for _, host := range running {
		isRunning[host] = true
	}
	if silent := slices.DeleteFunc(owners(fewest(silentAt)), func(host hostid.ID) bool { return !isRunning[host] }); len(silent) > 0 {
		return slices.Compact(silent)
	}
	return running
}

func (p *Prover) hostsWhere(holds func(*hostStamps) bool) (hosts []*hostStamps) {
	for _, h := range p.hosts {
		if holds(h) {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

func owners(clocks []*hostStamps) (hosts []hostid.ID) {
	for _, h := range clocks {
		hosts = append(hosts, h.Of)
	}
	return hosts
}

// fewest returns the first of the shortest lists. An empty one gives way to any that follows it.
func fewest(lists []*[]*hostStamps) (kept []*hostStamps) {
	for _, hosts := range lists {
		if hosts != nil && (kept == nil || len(*hosts) < len(kept)) {
			kept = *hosts
		}
	}
	return kept
}

// firstToFollow returns the place of a line's first pivot whose watermark reaches a time.
func (p *Prover) firstToFollow(l *line, t int64) int {
	return sort.Search(len(l.pivots), func(i int) bool {
		o := l.outlook(i)
		return !slices.ContainsFunc(p.hosts, func(h *hostStamps) bool { return o.before(h) < t })
	})
}

// isBeyondSomeLog reports whether the After of a pivot's watermark is Never.
func (p *Prover) isBeyondSomeLog(o *outlook) bool {
	return slices.ContainsFunc(p.hosts, func(h *hostStamps) bool { return o.after(h) == Never })
}

// around returns the watermark of a pivot.
func (p *Prover) around(o *outlook) Watermark {
	all := Watermark{Never, Always}
	for _, h := range p.hosts {
		all = Watermark{min(all.Before, o.before(h)), max(all.After, o.after(h))}
	}
	return all
}
