package catalog

import (
	"context"
	"maps"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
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
	lacks   []string
	chunks  map[string][]format.Hash // those that each cluster's summaries name
}

// survey judges the time from through to. An instant's state does not depend on the span that it is judged in,
// and a window needs the segments that any of its instants need. So the pages' results can be joined.
func (c *Catalog) survey(ctx context.Context, v *view, r Request, from, to int64) (*survey, error) {
	s := &survey{Span: seal.Span{From: from}, digest: window.NewDigest(from, to), closure: seal.Closure{}, chunks: map[string][]format.Hash{}}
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
		maps.Copy(s.closure, verdict.Closure(from, end))
		s.lacks = verdict.Lacks(s.Span)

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
	}
	return s, nil
}
