package recorder

import (
	"slices"
	"time"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/retention"
	"reprise.dev/reprise/internal/store/roster"
)

// While a host reaches no recorder, or two clusters are cut off from each other, no exchange relates their clocks. A cut
// in that time is closed by every host's first exchanges after it, which may be far beyond a pin's margin.
//
// Invariant: a pin also keeps the summaries around both ends of each long silence that it falls in. The first end is
// kept so that a recorder which starts later finds the same silence.

const (
	// longSilence is well within any pin's margin.
	longSilence = 5 * time.Minute
	// aroundSilence is how much is kept on each side of an end. Hosts and recorders try each other every few seconds.
	aroundSilence = time.Minute
)

// unseenSilence returns how long after a pin the summaries that end a silence may come, if no roster shows it and its host ships to another group.
func (r *recorder) unseenSilence() int64 {
	if len(r.fleet.Groups()) == 1 {
		return 0
	}
	return (r.Config.FenceAfter + 2*aroundSilence).Microseconds()
}

// exchangeTimes has, for each clock that has read another, the times in which it did so with no long silence.
type exchangeTimes map[[2]clockbounds.ID]seal.Stretches

// note takes in a summary. They may come in any order.
func (e exchangeTimes) note(s *format.Summary) {
	heard := seal.Stretch{From: s.Time, To: s.Time + longSilence.Microseconds()}
	for _, x := range s.Clocks.Exchanges {
		link := [2]clockbounds.ID{x.Asker, x.Peer}
		times := e[link]
		if last := len(times) - 1; last >= 0 && times[last].From <= heard.From && heard.From <= times[last].To {
			times[last].To = max(times[last].To, heard.To)
		} else {
			e[link] = times.With(heard)
		}
	}
}

// closing returns the time around the ends of the silences that some pins fall in. The rosters tell of the hosts of other groups.
func (e exchangeTimes) closing(pins []retention.Pin, published seal.Manifest) seal.Stretches {
	var ends seal.Stretches
	around := aroundSilence.Microseconds()
	silence := func(from, to int64) {
		if slices.ContainsFunc(pins, func(p retention.Pin) bool { return from <= p.To+around && to > p.From }) {
			ends = append(ends, seal.Stretch{From: from - around, To: from + around}, seal.Stretch{From: to - around, To: to + around})
		}
	}
	for _, times := range e {
		for i := 1; i < len(times); i++ {
			silence(times[i-1].To-longSilence.Microseconds(), times[i].From)
		}
	}
	rosters := []roster.Roster{published.Roster}
	for _, other := range published.Others {
		rosters = append(rosters, other.Roster)
	}
	for _, r := range rosters {
		for i := 1; i < len(r.Members); i++ {
			fenced, back := r.Members[i-1], r.Members[i]
			if fenced.Host == back.Host && back.Since-fenced.Until > longSilence.Microseconds() && len(r.RemovalsOf(fenced)) == 0 {
				silence(fenced.Until, back.Since)
			}
		}
	}
	return ends.With()
}
