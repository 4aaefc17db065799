package postgres

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
)

// maxSkew bounds the difference between the store's clock and its clients', in µs.
const maxSkew = 2_000_000

// clocksOf returns the timestamps in a recorded answer.
func (m *image) clocksOf(r *engine.Request) (all []int64) {
	for _, value := range slices.Concat(rowsIn(r.Answer)...) {
		clocks, _ := m.clocksIn(value)
		all = append(all, clocks...)
	}
	return all
}

// findSkew corrects the offset of a dump's clock, which has no WAL to show it, by the default times that INSERTs returned.
func (m *image) findSkew() {
	var skews []int64
	for _, r := range m.recording.Requests {
		if words := detailOf(r).words; !slices.Contains(words, "insert") || slices.ContainsFunc(words, stores.ReadsClock) {
			continue
		}
		for _, clock := range m.clocksOf(r) {
			at := clock - m.state.Offset
			if skew := at - min(max(at, r.Sent), r.Answered); distance(skew, 0) < maxSkew && !leavesOpen(r) {
				skews = append(skews, skew)
			}
		}
	}
	if len(skews) > 0 {
		m.state.Offset += slices.MinFunc(skews, func(a, b int64) int { return cmp.Compare(distance(a, 0), distance(b, 0)) })
	}
}

// boundSkew notes how far the offset may be out. The WAL places each commit only somewhere within its round trip.
func (m *image) boundSkew(all []*transaction) {
	m.state.Skew = m.recording.Skew()
	for _, t := range all {
		if last := t.last(); m.fromWAL && t.committedAt != 0 && !last.Unanswered {
			m.state.Skew = min(m.state.Skew, last.Answered-last.Sent)
		}
	}
}

// comparesClock reports whether some words may compare the clock with a time. Those of a view or a function are in no order.
func comparesClock(words []string) bool {
	if where := slices.Index(words, "where"); where >= 0 && words[0] != "select" && !slices.IsSorted(words) {
		words = words[where:] // before that, a write only stores the time
	}
	return slices.ContainsFunc(words, stores.ReadsClock) && slices.ContainsFunc(words, inequality.MatchString)
}

// findStoreClocks gives each transaction the very now() that it had, if a recorded answer shows a time at which it was beginning.
func (m *image) findStoreClocks(all []*transaction) {
	const brief = 100_000 // µs
	var everyones []int64
	own := map[*transaction][]int64{}
	for _, t := range all {
		for _, r := range t.requests {
			own[t] = append(own[t], m.clocksOf(r)...)
		}
		slices.Sort(own[t])
		everyones = append(everyones, own[t]...)
	}
	slices.Sort(everyones)
	for _, t := range all {
		first := t.requests[0]
		during := func(clocks []int64, margin int64) int64 {
			i, _ := slices.BinarySearch(clocks, first.Sent+m.state.Offset-margin)
			if i == len(clocks) || clocks[i] > first.Answered+m.state.Offset+margin {
				return 0
			}
			return clocks[i]
		}
		first.StoreClock = cmp.Or(during(own[t], 0), during(own[t], clockTolerance))
		if first.StoreClock == 0 && t.wrote() && first.Answered-first.Sent < brief { // a later read may show what it stored
			first.StoreClock = during(everyones, clockError)
		}
		// A statement that commits by itself is made late, but its now() is the time at which it arrived.
		if first.StoreClock == 0 && first.Late {
			first.StoreClock = first.Sent + m.state.Offset
		}
	}
}
