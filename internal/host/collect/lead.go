package collect

import (
	"cmp"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// Stamps can lead the host's clock, because a process follows a tag that is up to MaxAhead ahead. So
// the events that were lost with a host folder may be stamped after the next collector has started.

// greatestLead returns how far the lost stamps may lead the host's clock, in µs: MaxAhead, or more
// if the last summary shows more. It never exceeds the lead at which a collector refuses a record.
func (c *Collector) greatestLead(last *format.Summary) int64 {
	lead := c.dir.MaxAhead()
	if last != nil {
		for _, r := range last.Reports {
			lead = max(lead, r.Latest-last.Time)
		}
	}
	return min(lead, c.dir.MaxAhead()*abi.LongestWait/2)
}

// coverUnknownStamps withdraws the part of a promise in which lost events may be stamped.
func (f *flush) coverUnknownStamps(s *format.Summary) {
	if s.Since < f.saved.LostThrough {
		s.Since, s.Lost = min(s.Time, f.saved.LostThrough), cmp.Or(s.Lost, lostFolder)
	}
}
