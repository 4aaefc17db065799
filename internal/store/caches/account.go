package caches

import (
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// An Account is a host's own word on what its scan left out. Agents before 0.8 give none.
type Account struct {
	// Listed is the time for which the host still knows what its processes did.
	Listed seal.Stretches
	// Lacks has the times of the events that it knows of and did not scan, with those of holes.
	Lacks map[format.ProcessID]seal.Stretches
}

// AddLack adds to Lacks. Times that are close together become one, which keeps an Account small.
func (a *Account) AddLack(id format.ProcessID, s seal.Stretch) {
	if a.Lacks == nil {
		a.Lacks = map[format.ProcessID]seal.Stretches{}
	}
	lacks := a.Lacks[id]
	if n := len(lacks); n > 0 && s.From <= lacks[n-1].To+Margin && s.From >= lacks[n-1].From {
		lacks[n-1].To = max(lacks[n-1].To, s.To)
		return
	}
	a.Lacks[id] = lacks.With(s)
}

// Unlisted returns the part of some time of which the Account says nothing. It may be nil.
func (a *Account) Unlisted(from, to int64) seal.Stretches {
	if a == nil {
		return seal.Stretches{}.Around(from, to)
	}
	return a.Listed.Around(from, to)
}
