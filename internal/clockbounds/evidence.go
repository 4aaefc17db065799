package clockbounds

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/hostid"
)

// Evidence gathers the Reports of summaries, which may repeat and come in any order. The zero value is empty.
type Evidence struct {
	exchanges  [][]Exchange // each Report's own list, which is not copied
	hosts      map[hostid.ID][]*Host
	unmeasured map[hostid.ID][][2]int64 // the promises of summaries with no Report
}

// A Promise is what a summary says of its host, apart from its Report.
type Promise struct {
	Host        hostid.ID
	Since, Time int64
	// Idle says that no process was running, and Final that none is taken to start soon afterwards.
	Idle, Final bool
}

// Add takes in one summary.
func (e *Evidence) Add(p Promise, r Report) {
	if e.hosts == nil {
		e.hosts, e.unmeasured = map[hostid.ID][]*Host{}, map[hostid.ID][][2]int64{}
	}
	if r.Kernel == 0 {
		e.unmeasured[p.Host] = append(e.unmeasured[p.Host], [2]int64{p.Since, p.Time})
		return
	}
	e.exchanges = append(e.exchanges, r.Exchanges)
	id := Name(p.Host.Name, r.Kernel)
	i := slices.IndexFunc(e.hosts[p.Host], func(h *Host) bool { return h.ID == id })
	if i < 0 {
		i, e.hosts[p.Host] = len(e.hosts[p.Host]), append(e.hosts[p.Host], &Host{Of: p.Host, ID: id, began: Never})
	}
	h := e.hosts[p.Host][i]
	if r.Events != (Range{}) {
		h.Ranges = append(h.Ranges, r.Events)
	}
	h.Drained, h.Promised = max(h.Drained, r.Drained), max(h.Promised, p.Time)
	h.began = min(h.began, p.Since+1)
	if p.Idle && r.Drained != 0 && p.Final {
		h.idle = max(h.idle, p.Time)
	} else if p.Idle && r.Drained != 0 { // the next process may be read at a stamp that is so far behind its own
		h.idle = max(h.idle, p.Time-LongestTail)
	}
}

// Measured reports whether all of a host's summaries from one time through another have a Report.
func (e *Evidence) Measured(host hostid.ID, from, to int64) bool {
	return len(e.hosts[host]) > 0 && !slices.ContainsFunc(e.unmeasured[host], func(p [2]int64) bool { return p[0] < to && p[1] >= from })
}

// Hosts returns the clocks that a host has had by a cut, the latest last. The cut is one that the seal has otherwise accounted for.
// Nothing more is awaited of a clock if its host is absent, has been idle long enough since the cut, or has promised more without it.
func (e *Evidence) Hosts(host hostid.ID, cut int64, absent bool) (hosts []Host) {
	promised := int64(0)
	for _, p := range e.unmeasured[host] {
		promised = max(promised, p[1])
	}
	for _, h := range e.hosts[host] {
		hosts, promised = append(hosts, *h), max(promised, h.Promised)
	}
	for i := range hosts {
		h := &hosts[i]
		h.Ended, h.Absent = absent || h.idle >= cut || h.Promised < max(cut, promised), absent
	}
	hosts = slices.DeleteFunc(hosts, func(h Host) bool { return h.began > cut })
	slices.SortFunc(hosts, func(a, b Host) int { return cmp.Or(cmp.Compare(a.Promised, b.Promised), cmp.Compare(a.ID, b.ID)) })
	return hosts
}

// Joined returns a host's clocks that began so soon after a cut that a read before it may be of their writes.
// Nothing is awaited of them, or any host that joined could take back a seal.
func (e *Evidence) Joined(host hostid.ID, cut int64) (hosts []Host) {
	for _, h := range e.hosts[host] {
		if cut < h.began && h.began <= cut+LongestTail {
			hosts = append(hosts, *h)
			hosts[len(hosts)-1].Ended = true
		}
	}
	return hosts
}

// Changes returns, in order, the cuts after which Hosts gives another answer: those after which some clock is
// no longer awaited, and those after which one is. None of the former is later than last.
func (e *Evidence) Changes(last int64) (looser, stricter []int64) {
	for _, clocks := range e.hosts {
		for _, h := range clocks {
			looser, stricter = append(looser, min(h.Promised, last)), append(stricter, h.began-1, h.idle)
		}
	}
	slices.Sort(looser)
	slices.Sort(stricter)
	return slices.Compact(looser), slices.Compact(stricter)
}

// Graph returns the graph of all the exchanges.
func (e *Evidence) Graph() *Graph { return NewGraph(e.exchanges...) }
