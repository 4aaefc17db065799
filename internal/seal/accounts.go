package seal

import (
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
)

// A verdict on some time must not depend on where its reader stopped reading. An Account says what a host's later
// summaries can still tell of that time, so that the reader goes on with just those hosts.

// An Account is the state of one host's summaries, as far as the evidence has them.
type Account struct {
	Promised int64
	// Owes says that a later summary, however late, will tell the fate of a checkpoint of that time or what its inventory listed.
	Owes bool
	// Interrupted says that the host has lost summaries, restarted or been off the roster. It may name a process long after that ran.
	Interrupted bool
}

// Accounts returns each host's, for the time up to an instant.
func (v *Verdict) Accounts(to int64) map[hostid.ID]Account {
	pending := map[*host]bool{}
	for _, s := range v.segments {
		l := s.log
		last := l.reports[len(l.reports)-1]
		isLatest := last.in == l.host.summaries[len(l.host.summaries)-1]
		pending[l.host] = pending[l.host] || isLatest && s.from <= to && slices.Contains(last.Pending, s.checkpoint)
	}
	accounts := make(map[hostid.ID]Account, len(v.hosts))
	for _, h := range v.hosts {
		a := Account{Owes: pending[h], Interrupted: len(h.members) > 1 || h.members[0].Since > to}
		var last *format.Summary
		for _, s := range h.summaries {
			a.Interrupted = a.Interrupted || s.Lost != "" || last != nil && (s.Since > last.Time || s.Incarnation != last.Incarnation)
			a.Promised, last = s.Time, s
		}
		a.Owes = a.Owes || last != nil && last.Statement.Inventory != "" && last.Statement.Through < to
		accounts[h.ID] = a
	}
	return accounts
}

// HasAllPromises reports whether the evidence has every promise that is stored, from its horizon through an instant.
func (v *Verdict) HasAllPromises(to int64) bool {
	return len(v.skips) == 0 && !slices.ContainsFunc(v.hosts, func(h *host) bool {
		n := len(h.summaries)
		return h.stored >= v.horizon && h.members[0].Since < to && (n == 0 || h.summaries[n-1].Time < min(to, h.stored))
	})
}

// SendersBy returns the time that hosts must have promised for an unknown sender to be none of theirs, if a run that began by an instant names it.
func (v *Verdict) SendersBy(to int64) int64 {
	last := to
	for _, s := range v.segments {
		for _, r := range s.runs {
			if r.From <= to {
				last = max(last, r.To)
			}
		}
	}
	return last + addressReach
}
