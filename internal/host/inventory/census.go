package inventory

import (
	"time"

	"reprise.dev/reprise/internal/format"
)

// A host's inventory cannot speak for a host that the roster lacks: one that has yet to enrol, that has left, or that restored
// recorders have forgotten. So a platform that knows the whole cluster also takes a census, and no host states any time
// that the census has not covered. Each of them repeats what it found.

// A Census says that, through a time, each life in a cluster was on a host that the roster awaited, but for those in Unawaited.
// Its times are the fleet's.
type Census struct {
	Through   int64
	Unawaited []format.MissingLife `json:",omitempty"`
	// Unwatched has the times in which another life may have come and gone on such a host.
	Unwatched []format.MissingLife `json:",omitempty"`
}

// WithCensus returns a source that is no further on than a cluster's census. Latest returns that, and the fleet's time.
func WithCensus(s Source, latest func() (Census, int64)) Source { return counted{s, latest} }

type counted struct {
	Source
	latest func() (Census, int64)
}

func (c counted) List(since time.Time) Listing {
	listing := c.Source.List(since)
	census, now := c.latest()
	clock := Clock{Wall: time.Now(), Fleet: now}
	if through := clock.Time(census.Through); through.Before(listing.Through) {
		listing.Through = through
	}
	for _, m := range census.Unawaited {
		listing.Lives = append(listing.Lives, Life{
			Name: m.Name, Service: m.Service, Host: m.Host, Start: clock.Time(m.From), End: clock.Time(m.To),
			Unrecordable: m.Cause, Holds: func(Process) Match { return Other },
		})
	}
	for _, m := range census.Unwatched {
		listing.Unwatched = append(listing.Unwatched, Period{From: clock.Time(m.From), To: clock.Time(m.To)})
	}
	return listing
}
