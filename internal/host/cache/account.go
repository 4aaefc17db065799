package cache

import (
	"math"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/caches"
)

// A reader must know what a scan left out. The summaries say what there was to scan, but those of 20 minutes of a large
// fleet are a gigabyte. So the index repeats the runs of each summary, and the host compares its scan with them.
//
// The invariant: an event that has bytes, and whose time is in an Account's Listed, was scanned or is in one of its Lacks.
// Time is Listed only between the promises of consecutive summaries whose entries are all sound. So whatever is lost or
// dropped, noticed or not, shortens it.

// Flushed implements collect.Cache. It adds an entry for each of a summary's runs, and then one for the summary.
func (c *Cache) Flushed(s *format.Summary) {
	var group []queued
	list := func(id format.ProcessID, first, last uint64, from, to int64) {
		group = append(group, queued{entry: entry{Kind: listedRun, Process: id, First: first, Last: last, From: from, To: to}})
	}
	earlier := s.Since // no event of an earlier summary is later
	for _, r := range s.Reports {
		if len(r.Runs) == 0 {
			earlier = max(earlier, r.Latest)
		} else if r.Runs[0].First > 0 {
			earlier = max(earlier, r.Runs[0].From)
		}
		for _, run := range r.Runs {
			// A Start, a Checkpoint and an Exit in no segment have no bytes.
			if first := max(run.First, run.Segment+1); first <= run.Last && (run.Segment != 0 || run.Hole != nil) {
				list(r.ID, first, run.Last, run.From, run.To)
			}
			if h := run.Hole; h != nil {
				list(r.ID, math.MaxUint64, math.MaxUint64, h.From, h.To)
			}
		}
		if r.Gap != nil {
			list(r.ID, math.MaxUint64, math.MaxUint64, r.Gap.From, max(r.Gap.From, s.Time))
		}
	}
	serial := c.flushes.Add(1)
	if s.Unrecorded == "" {
		c.enqueue(append(group, queued{entry: entry{Kind: summaryEnd, First: uint64(len(group)), Last: uint64(earlier), From: s.Since, To: s.Time, Size: serial}})...)
	}
}

// account compares what was scanned with the entries of some time, which are in the order that they were added.
func account(entries []located, scanned map[format.ProcessID]caches.Ranges, from, to int64) *caches.Account {
	a := new(caches.Account)
	var previous *located // the end of the summary before, if all its entries are there
	runs := uint64(0)
	for i := range entries {
		switch e := &entries[i]; {
		case e.Kind == listedRun:
			runs++
			if e.From <= to && e.To >= from && !scanned[e.Process].Cover(caches.Range{First: e.First, Last: e.Last}) {
				a.AddLack(e.Process, seal.Stretch{From: e.From, To: e.To})
			}
		case e.Kind != summaryEnd:
		case e.First != runs:
			previous, runs = nil, 0
		default:
			if n := len(a.Listed); previous != nil && previous.Size+1 == e.Size && previous.To == e.From {
				a.Listed[n-1].To = e.To
			} else {
				a.Listed = append(a.Listed, seal.Stretch{From: int64(e.Last) + 1, To: e.To})
			}
			previous, runs = e, 0
		}
	}
	a.Listed = a.Listed.With().Within(from, to)
	return a
}
