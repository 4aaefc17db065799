package caches

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
)

// A Range is the events First through Last of a process.
type Range struct{ First, Last uint64 }

// Ranges are in order, and neither overlap nor touch.
type Ranges []Range

// With returns the union of rs and r. It may change rs.
func (rs Ranges) With(r Range) Ranges {
	from, _ := slices.BinarySearchFunc(rs, r.First, func(x Range, first uint64) int { return cmp.Compare(x.Last+1, first) })
	to := from
	for ; to < len(rs) && rs[to].First <= r.Last+1; to++ {
		r = Range{min(r.First, rs[to].First), max(r.Last, rs[to].Last)}
	}
	return slices.Replace(rs, from, to, r)
}

// Cover reports whether rs hold all of r.
func (rs Ranges) Cover(r Range) bool {
	return slices.ContainsFunc(rs, func(x Range) bool { return x.First <= r.First && r.Last <= x.Last })
}

// A Coverage says what a search scanned. An event that it does not list may hold the text.
type Coverage struct {
	From, To int64 // the query's
	Scanned  map[format.ProcessID]Ranges
	// Failed says why a host did not finish. What it scanned before that still counts.
	Failed map[hostid.ID]string
	// Accounts has those of the hosts that finished.
	Accounts map[hostid.ID]*Account
	// Work is about how many bytes of frames were scanned.
	Work int
	// Opaque counts the scanned bytes that could not be shown to be plain. A replay's search would count the same.
	Opaque []Opaque
}

// Opaque is the events of one process that may hide the text for one reason.
type Opaque struct {
	Process format.ProcessID
	Reason  string // as a replay's search words it
	First   uint64
	Count   int
}

// Covers reports whether the events first through last of a process were all scanned.
func (c *Coverage) Covers(id format.ProcessID, first, last uint64) bool {
	return c.Scanned[id].Cover(Range{first, last})
}
