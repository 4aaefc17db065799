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

// startSlack is how long after a service's start its start notice may have been dated, in µs.
const startSlack = 1_000_000

// StillRuns notes that an incarnation ran services at a time by its own clock. If a service says so, began is
// when that started, and otherwise 0. An old notice changes nothing.
func (r Roster) StillRuns(host string, id uint64, began, at, now int64) Roster {
	if r.Horizon != 0 && r.Horizon < at-runningSlack {
		if r = r.unbury(host, id); !r.Knows(host) { // it was dropped, and has restarted since
			return r.Started(host, r.Horizon, now)
		}
	}
	in, known := r.incarnation(host, id)
	if !known {
		return r
	}
	in = r.standIn(in, began)
	removals, outlasted := r.removalsSinceJoin(host), in.Until != 0 && in.Until < at-runningSlack // each join has settled those before it
	if outlasted || at > in.Running {
		in.Running, in.Returns = max(in.Running, at), in.Returns+1
	}
	if outlasted {
		removals = r.Removals // unless it was another machine's
		in.Missed, in.Back = in.Until, max(now, r.Through)+1
		in.Fenced, in.Until = cmp.Or(in.Fenced, in.Since), 0
	}
	news := Roster{Incarnations: []Incarnation{in}}
	for _, removal := range removals {
		if removal.Host != host || removal.After < in.Since || removal.After >= at-runningSlack {
			continue
		}
		// A removal stands if the host was awaited again by the time that the service began. After a farewell it
		// usually is, unless the start notice was lost. An agent repeats that notice for as long as it sends its own.
		if began == 0 && !removal.Left || began != 0 && !r.awaitedAgain(removal, began+startSlack) {
			removal.Void = true
			news.Removals = append(news.Removals, removal)
		}
	}
	return r.Merge(news)
}

// awaitedAgain reports whether a removed host had been put back on the roster by a time.
func (r Roster) awaitedAgain(removal Removal, t int64) bool {
	return slices.ContainsFunc(r.Members, func(m Member) bool { return m.Host == removal.Host && removal.After < m.Since && m.Since <= t })
}

// standIn returns the incarnation that stands for a machine since a service began there. If the machine had been
// replaced, that is the one which StartedAt added for it.
func (r Roster) standIn(in Incarnation, began int64) Incarnation {
	found, own := in, r.AddressesOf(in)
	shared := func(a Address) bool {
		return slices.ContainsFunc(own, func(b Address) bool { return a.Prefix == b.Prefix })
	}
	for _, other := range r.IncarnationsOf(in.Host) {
		if added := other.ID == uint64(other.Since); added && in.Until != 0 && in.Until < other.Since && other.Since <= began+startSlack &&
			slices.ContainsFunc(r.AddressesOf(other), shared) {
			found = other // they are in order of time
		}
	}
	return found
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
