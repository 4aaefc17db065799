//go:build knownissues

package catalog

import (
	"testing"

	"reprise.dev/reprise/internal/must"
)

// See journal/bugs/K26-pull-holds-every-summary.md.
func TestKnownIssuePullHoldsEverySummaryOfItsSpan(t *testing.T) {
	p := newPast(t)
	held := func(minutes float64) int {
		request := Request{Span: func(int64) (int64, int64) { return p.at(1), p.at(1 + minutes) }}
		_, _, err := p.plan(t.Context(), request)
		must.Do(t, err)
		return len(p.parsed)
	}
	if short, long := held(10), held(50); long > 2*short {
		t.Errorf("it holds %d summaries for 10 minutes, and %d for 50", short, long)
	}
}
