package clockbounds

import (
	"cmp"
	"slices"
	"sort"
)

// hostStamps turns readings of a host's clock into bounds on its events' stamps.
type hostStamps struct {
	Host       // with its Ranges in order of First
	number int // among those of its Search
	// Index i of these tells of Ranges[:i], and of Ranges[i:].
	lastBefore, latestBefore []int64 // the greatest reading and stamp
	earliestFrom             []int64 // the least stamp
}

func newHostStamps(host Host, number int) *hostStamps {
	n := len(host.Ranges)
	host.Ranges = slices.SortedFunc(slices.Values(host.Ranges), func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	h := &hostStamps{Host: host, number: number, lastBefore: []int64{Always}, latestBefore: []int64{Always}, earliestFrom: make([]int64, n+1)}
	for i, r := range h.Ranges {
		h.lastBefore = append(h.lastBefore, max(h.lastBefore[i], r.Last))
		h.latestBefore = append(h.latestBefore, max(h.latestBefore[i], r.Latest))
	}
	if h.earliestFrom[n] = Never; !h.Ended {
		h.earliestFrom[n] = h.Promised + 1
	}
	for i, r := range slices.Backward(h.Ranges) {
		h.earliestFrom[i] = min(h.earliestFrom[i+1], r.Earliest)
	}
	return h
}

// spanning returns the first and the end of the ranges that may have events on both sides of a reading.
func (h *hostStamps) spanning(reading int64) (first, end int) {
	end = sort.Search(len(h.Ranges), func(i int) bool { return h.Ranges[i].First > reading })
	return sort.Search(end, func(i int) bool { return h.lastBefore[i+1] >= reading }), end
}

// stampedBefore returns a stamp such that all events up to it happened before the clock showed a reading.
func (h *hostStamps) stampedBefore(reading int64) int64 {
	reading -= grain
	first, end := h.spanning(reading)
	earliest := h.earliestFrom[end]
	for _, r := range h.Ranges[first:end] {
		if r.Last >= reading {
			earliest = min(earliest, max(r.Earliest, reading+r.LeastLead))
		}
	}
	if earliest == Never {
		return Never
	}
	return earliest - 1
}

// stampedNextAfter returns the latest stamp, from t on, such that no event is stamped after t and up to it. So a clock
// whose last event is long past bounds nothing, and a watermark is the same whether or not its summaries were read.
func (h *hostStamps) stampedNextAfter(t int64) int64 {
	next := h.earliestFrom[sort.Search(len(h.Ranges), func(i int) bool { return h.latestBefore[i+1] > t })]
	if next == Never {
		return Never
	}
	return max(t, next-1)
}

// stampedAfter returns a stamp such that all events beyond it happened after the clock showed a reading.
// It is Never while some events from before then may be in a summary that has not come.
func (h *hostStamps) stampedAfter(reading int64) int64 {
	if !h.Ended && h.Drained <= reading {
		return Never
	}
	first, end := h.spanning(reading)
	latest := h.latestBefore[first]
	for _, r := range h.Ranges[first:end] {
		latest = max(latest, min(r.Latest, reading+r.MostLead))
	}
	return latest
}
