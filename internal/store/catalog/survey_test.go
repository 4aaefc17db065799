package catalog

import (
	"errors"
	"reflect"
	"runtime"
	"testing"
	"weak"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
	"reprise.dev/reprise/internal/window"
)

func (p past) request(from, to float64) Request {
	return Request{Span: func(int64) (int64, int64) { return p.at(from), p.at(to) }}
}

func TestPullHoldsOnePageOfSummaries(t *testing.T) {
	recordertest.InVirtualTime(t, testPullHoldsOnePageOfSummaries)
}

func testPullHoldsOnePageOfSummaries(t *testing.T) {
	p := newPast(t)
	held := func(minutes float64) int {
		_, _, err := p.plan(t.Context(), p.request(1, 1+minutes))
		must.Do(t, err)
		return len(p.parsed)
	}
	if short, long := held(10), held(50); long > 2*short {
		t.Errorf("it holds %d summaries for 10 minutes, and %d for 50", short, long)
	}

	// Nor does the plan keep those of earlier pages. These are reused for the first.
	held(1)
	var runs []weak.Pointer[format.Run]
	var reports []weak.Pointer[format.Report]
	for _, s := range p.parsed {
		runs, reports = append(runs, weak.Make(&s.Reports[0].Runs[0])), append(reports, weak.Make(&s.Reports[0]))
	}
	_, s, err := p.await(t.Context(), p.request(1, 25))
	must.Do(t, err)
	must.Eventually(t, "freeing the first page", func() error {
		runtime.GC()
		for i := range runs {
			if runs[i].Value() != nil || reports[i].Value() != nil {
				return errors.New("a summary is still held")
			}
		}
		return nil
	})
	runtime.KeepAlive(s)
}

func TestAWindowThatIsPlannedByPagesIsTheSame(t *testing.T) {
	recordertest.InVirtualTime(t, testAWindowThatIsPlannedByPagesIsTheSame)
}

func testAWindowThatIsPlannedByPagesIsTheSame(t *testing.T) {
	p := newPast(t)
	for _, minutes := range [][2]float64{{1, 51}, {27.5, 43}, {35, 75.3}, {58, 89.9}, {91.2, 119}} {
		from, to := p.at(minutes[0]), p.at(minutes[1])
		verdict := must.Get(p.evaluateBack(t.Context(), must.Get(p.look(t.Context())), from, to, from-p.began, true)) // on all the evidence
		want := window.Plan(verdict.Summaries(), window.Span{From: from, To: to, Sealed: true, Holds: verdict.Closure(from, to).Holds, Peers: verdict.PeerTable(from, to)})
		got, _, err := p.plan(t.Context(), p.request(minutes[0], minutes[1]))
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("minutes %v differ, or fail: %v", minutes, err)
		}
	}
	_, _, err := p.plan(t.Context(), p.request(70, 110))
	if r, ok := errors.AsType[*Refusal](err); !ok || r.State != seal.Broken || r.From != p.at(70) || r.To != p.at(110) || len(r.Holes) == 0 {
		t.Errorf("a span with a hole in a middle page gave %+v", err)
	}
}
