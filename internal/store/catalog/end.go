package catalog

import (
	"time"

	"reprise.dev/reprise/internal/seal"
)

// endTimeout is for how long after its end a sealed span waits for the logs that follow it, however short the
// request's own wait is. They are usually a second or two away.
const endTimeout = 6 * time.Second

// planEnd plans the window of a survey, and finds what stands between it and a closed cut. last is the verdict on its last page.
// The seal of the whole fleet has awaited a watermark already, but that of some processes may not have.
func (s *survey) planEnd(last *seal.Verdict) {
	s.planned = s.plan(s.closure)
	end := s.planned.End()
	for _, host := range end.Awaited {
		s.unclosed = append(s.unclosed, seal.Wait{Cluster: host.Cluster, Host: host.Name, For: "the logs and the clock exchanges that close the span's end"})
	}
	s.endOpen = len(s.unclosed) > 0 || last.Span(s.To+1, end.Through).State == seal.Open && end.Assumed
}

// unclosedSpan returns what to report of a span that is sealed, but whose end is not closed.
func (s *survey) unclosedSpan() seal.Span {
	span := s.Span
	span.State, span.Waits = seal.Open, s.unclosed
	return span
}
