package catalog

import (
	"context"
	"maps"
	"slices"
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
	lacks   []string
	gaps    []seal.Gap
	only    seal.Selection
	peers   *format.PeerTable
	chunks  map[string][]format.Hash // those that each cluster's summaries name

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
		verdict, err := c.judge(ctx, v, from, end)
		if err != nil {
			return nil, err
		}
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
			s.earlier = earlierClosure(v, verdict, page)
		}
		s.lacks = verdict.Lacks(s.Span)
		s.peers = verdict.PeerTable(from, end).Add(s.peers)

		summaries, before := verdict.Summaries(), added
		added = make(map[*format.Summary]bool, len(summaries))
		for _, summary := range summaries {
			added[summary] = true
		}
		summaries = slices.DeleteFunc(summaries, func(summary *format.Summary) bool { return before[summary] })
		s.digest.Add(summaries)
		for _, summary := range summaries {
			s.chunks[summary.Cluster] = append(s.chunks[summary.Cluster], summary.Chunks()...)
		}
		if done {
			s.planEnd(verdict)
		}
	}
	return s, nil
}

// earlierClosure returns the closure of a span's first page with up to pairing.MaxSkew before it, as far back as
// that time is kept and is in the same state.
func earlierClosure(v *view, verdict *seal.Verdict, page seal.Span) seal.Closure {
	spans := verdict.Spans(min(max(page.From-pairing.MaxSkew, v.began), page.From), page.From)
	wider := verdict.Span(spans[len(spans)-1].From, page.To)
	if wider.State != page.State || !slices.Equal(wider.Absent, page.Absent) || v.checkKept(wider.From, wider.To) != nil {
		return nil
	}
	return verdict.Closure(wider.From, wider.To)
}

// planEarlier returns the plan for window.Manifest.LookBack, or nil if it would hold nothing more.
func (s *survey) planEarlier() *window.Manifest {
	both := maps.Clone(s.closure)
	both.Add(s.earlier)
	if len(both) == len(s.closure) {
		return nil
	}
	m := s.plan(both)
	if m.Whole() != nil || m.Ended() != nil {
		return nil
	}
	return m
}

func (s *survey) plan(c seal.Closure) *window.Manifest {
	return s.digest.Plan(window.Span{
		From: s.From, To: s.To, Sealed: true, Absent: s.lacks, Missing: reportGaps(s.gaps),
		Only: s.only, Chosen: s.only.Has, Holds: c.Holds, Through: c.Through, Peers: s.peers,
	})
}
