package catalog

import (
	"maps"
	"slices"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/window"
)

// A read that is stamped just before a window may have taken an untagged write that is stamped within it. The read
// then belongs to the window, though its segment may have ended earlier.
//
// Invariant: a window looks at every log that can be replayed of the pairing.MaxSkew before it, whatever the state of
// that time, and is told of those that cannot.

// A start is what a survey knows of the time just before its span.
type start struct {
	earlier seal.Closure // the segments of that time, whose events may be restamped into the span
	since   int64        // from when they hold every event that the span's own state allows
	gaps    []seal.Gap   // what is lacking of that time

	// These are of the window that ends just before a partial span. Before is nil for a sealed one.
	before seal.Closure
	cut    clockbounds.Cut
}

// startOf returns the start of a span, given the verdict on its first page.
func startOf(v *view, verdict *seal.Verdict, page seal.Span) start {
	reach := min(max(page.From-pairing.MaxSkew, v.began), page.From)
	if !v.keepsBefore(reach, page.From) {
		expired := seal.Gap{Process: format.Process{Name: "any process, since that time has expired"}, Stretch: seal.Stretch{From: reach, To: page.From - 1}, Level: format.LevelMissing}
		return start{since: page.From, gaps: []seal.Gap{expired}}
	}
	s := start{earlier: verdict.Closure(reach, page.To), since: page.From, gaps: verdict.Gaps(reach, page.From-1)}
	spans := verdict.Spans(reach, page.From)
	if alike := verdict.Span(spans[len(spans)-1].From, page.To); alike.State == page.State && slices.Equal(alike.Absent, page.Absent) {
		s.since = alike.From
		if s.since <= v.began {
			s.since = 0
		}
	}
	if page.State != seal.Sealed && reach < page.From {
		s.before = verdict.Closure(page.From-pairing.MaxSkew, page.From-1)
		s.cut = verdict.End(page.From-1, s.before)
	}
	return s
}

// withEarlier returns the span's closure with that of the time just before it.
func (s *survey) withEarlier() seal.Closure {
	both := maps.Clone(s.closure)
	both.Add(s.start.earlier)
	return both
}

// planEarlier returns the arguments of window.Manifest.LookBack. The plan is nil if it would hold nothing more.
func (s *survey) planEarlier() (_ *window.Manifest, since int64) {
	both := s.withEarlier()
	if len(both) == len(s.closure) {
		return nil, s.start.since
	}
	m := s.plan(both)
	if m.Whole() != nil || m.Ended() != nil {
		return nil, s.From
	}
	return m, s.start.since
}

// planBefore returns the plan for window.Manifest.Follow, or nil if none is needed.
func (s *survey) planBefore() *window.Manifest {
	before := s.start.before
	if len(before) == 0 || !s.planned.NeedsBefore() {
		return nil
	}
	return s.digest.Plan(window.Span{
		From: s.From - pairing.MaxSkew, To: s.From - 1, Sealed: true, Absent: s.lacks, Holds: before.Holds, Through: before.Through, End: &s.start.cut,
	})
}
