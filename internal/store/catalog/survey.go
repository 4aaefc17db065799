package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/window"
)

// pullPage is the most time that a pull judges at once. Two epochs before it are read as well.
const pullPage = 5 * time.Minute

// A survey is what a pull keeps of a span's summaries, which it reads a page at a time.
type survey struct {
	seal.Span
	wanting *seal.Span // the first page that the request does not accept; if there is one, the rest is incomplete

	digest  *window.Digest
	closure seal.Closure
	earlier seal.Closure // the segments of the sealed time just before the span, whose events may be restamped into it
	since   int64        // when that time begins
	before  seal.Closure // that of the time just before a partial span, or nil
	lacks   []string
	gaps    []seal.Gap
	only    seal.Selection
	peers   *format.PeerTable
	chunks  map[string][]format.Hash // those that each group's summaries name

	// These are set once every page is accepted.
	planned  *window.Manifest
	unclosed []seal.Wait // what the cut awaits, without which the pull is refused
	endOpen  bool        // those, or else logs after the end that only an older agent's word says are needed
}

// survey judges the time from through to. An instant's state does not depend on the span that it is judged in,
// and a window needs the segments that any of its instants need. So the pages' results can be joined.
func (c *Catalog) survey(ctx context.Context, v *view, r Request, from, to int64) (*survey, error) {
	s := &survey{Span: seal.Span{From: from}, digest: window.NewDigest(from, to), closure: seal.Closure{}, chunks: map[string][]format.Hash{}}
	s.only = r.Only
	var added map[*format.Summary]bool // those of the page before
	for done := false; !done; from = s.To + 1 {
		end := from + pullPage.Microseconds() - 1
		if done = end >= to || end >= v.now; done { // there are no summaries of the future
			end = to
		}
		verdict, err := c.evaluate(ctx, v, from, end)
		if err != nil {
			return nil, err
		}
		v.followsCheckpoints = false // a later page begins anywhere
		page := verdict.Span(from, end)
		s.Span = s.Then(page)
		if s.wanting == nil && !r.accepts(page) {
			s.wanting = &page
		}
		if s.wanting != nil {
			continue
		}
		s.closure.Add(verdict.Closure(from, end))
		s.gaps = seal.JoinGaps(append(s.gaps, verdict.Gaps(from, end)...))
		if from == s.From {
			s.earlier, s.since = earlierClosure(v, verdict, page)
			if page.State != seal.Sealed && from > v.began && v.checkKept(from-pairing.MaxSkew, from) == nil {
				s.before = verdict.Closure(from-pairing.MaxSkew, from-1)
			}
		}
		s.lacks = verdict.Lacks(s.Span)

		summaries, before := append(verdict.Summaries(), verdict.OriginSummaries(s.closure)...), added
		added = make(map[*format.Summary]bool, len(summaries))
		for _, summary := range summaries {
			added[summary] = true
		}
		summaries = slices.DeleteFunc(summaries, func(summary *format.Summary) bool { return before[summary] })
		var adding sync.WaitGroup
		adding.Go(func() { s.peers = verdict.PeerTable(from, end).Add(s.peers) })
		adding.Go(func() { s.digest.Add(summaries) })
		for _, summary := range summaries {
			group := cmp.Or(c.elsewhere[summary], summary.Cluster)
			s.chunks[group] = append(s.chunks[group], summary.Chunks()...)
		}
		adding.Wait()
		if done {
			s.planEnd(verdict)
		}
	}
	return s, nil
}

// earlierClosure returns the closure of a span's first page with up to pairing.MaxSkew before it, as far back as
// that time is kept and is in the same state. It also returns from when that holds every event.
func earlierClosure(v *view, verdict *seal.Verdict, page seal.Span) (_ seal.Closure, since int64) {
	spans := verdict.Spans(min(max(page.From-pairing.MaxSkew, v.began), page.From), page.From)
	wider := verdict.Span(spans[len(spans)-1].From, page.To)
	if wider.State != page.State || !slices.Equal(wider.Absent, page.Absent) || v.checkKept(wider.From, wider.To) != nil {
		return nil, page.From
	}
	if wider.From > v.began {
		since = wider.From
	}
	return verdict.Closure(wider.From, wider.To), since
}

// planEarlier returns the arguments of window.Manifest.LookBack. The plan is nil if it would hold nothing more.
func (s *survey) planEarlier() (_ *window.Manifest, since int64) {
	both := maps.Clone(s.closure)
	both.Add(s.earlier)
	if len(both) == len(s.closure) {
		return nil, s.since
	}
	m := s.plan(both)
	if m.Whole() != nil || m.Ended() != nil {
		return nil, s.From
	}
	return m, s.since
}

// planBefore returns the plan for window.Manifest.Follow, or nil if none is needed.
func (s *survey) planBefore() *window.Manifest {
	if len(s.before) == 0 || !s.planned.NeedsBefore() {
		return nil
	}
	return s.digest.Plan(window.Span{From: s.From - pairing.MaxSkew, To: s.From - 1, Sealed: true, Absent: s.lacks, Holds: s.before.Holds, Through: s.before.Through})
}

func (s *survey) plan(c seal.Closure) *window.Manifest {
	return s.digest.Plan(window.Span{
		From: s.From, To: s.To, Sealed: true, Absent: s.lacks, Missing: reportGaps(s.gaps),
		Only: s.only, Chosen: s.only.Has, Holds: c.Holds, Through: c.Through, Peers: s.peers,
	})
}
