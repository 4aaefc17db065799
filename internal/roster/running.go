package roster

import (
	"cmp"
	"slices"
)

// An agent that cannot reach its recorders tells them, through other hosts, that it still runs services. So do
// the services of an agent that is down. That keeps the host from being removed for its silence, and undoes a
// removal or a replacement.

// runningSlack is how long after its end an incarnation must have run to undo that end, in µs. The clock of
// an agent that is cut off is not confirmed, and may date a notice from just before a real restart too late.
const runningSlack = 5_000_000

// StillRuns notes that an incarnation ran services at a time by its own clock. An old notice changes nothing.
func (r Roster) StillRuns(host string, id uint64, at, now int64) Roster {
	if r.Horizon != 0 && r.Horizon < at-runningSlack {
		if r = r.unbury(host, id); !r.Knows(host) { // it was dropped, and has restarted since
			return r.Started(host, r.Horizon, now)
		}
	}
	in, known := r.incarnation(host, id)
	if !known || at <= in.Running {
		return r
	}
	in.Running, in.Returns = at, in.Returns+1
	removals := r.removalsSinceJoin(host) // each join has settled those before it
	if in.Until != 0 && in.Until < at-runningSlack {
		removals = r.Removals // unless it was another machine's
		in.Missed, in.Back = in.Until, max(now, r.Through)+1
		in.Fenced, in.Until = cmp.Or(in.Fenced, in.Since), 0
	}
	news := Roster{Incarnations: []Incarnation{in}}
	for _, removal := range removals {
		if removal.Host == host && !removal.Left && in.Since <= removal.After && removal.After < at-runningSlack {
			removal.Void = true
			news.Removals = append(news.Removals, removal)
		}
	}
	return r.Merge(news)
}

// LastRunning returns the latest time at which one of a host's unended incarnations has said that it runs, or 0.
func (r Roster) LastRunning(host string) (at int64) {
	for _, in := range r.IncarnationsOf(host) {
		if in.Until == 0 {
			at = max(at, in.Running)
		}
	}
	return at
}

func (r Roster) incarnation(host string, id uint64) (Incarnation, bool) {
	own := r.IncarnationsOf(host)
	if i := slices.IndexFunc(own, func(in Incarnation) bool { return in.ID == id }); i >= 0 {
		return own[i], true
	}
	return Incarnation{}, false
}
