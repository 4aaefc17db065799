package catalog

import (
	"errors"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
)

func TestAWorkerGivesNoVerdictOnTimeThatItCannotRead(t *testing.T) {
	s := newSite(t, "us", "eu")
	s.record("us", "us-box", 0, 20)
	s.record("eu", "eu-box", 0, 20)
	s.record("us", "us-box", 20, 21)
	s.recorders.Stop("eu-1")
	for _, onWorker := range []bool{false, true} {
		c := s.open()
		c.shared = &Shared{OnWorker: onWorker}
		for _, partial := range []bool{false, true} {
			m, _, err := c.plan(t.Context(), Request{Span: between(s.at(5), s.at(6)), Partial: partial, outOfTime: true})
			if errors.Is(err, ErrUnreached) != onWorker || err == nil && m.Complete() {
				t.Errorf("on a worker (%v), a plan that may be partial (%v) gives %v", onWorker, partial, err)
			}
		}
		found, err := c.spansOfPage(t.Context(), pageRequest{Times: seal.Stretches{{From: s.at(5), To: s.at(6)}}}, nil)
		if errors.Is(err, ErrUnreached) != onWorker {
			t.Errorf("on a worker (%v), the spans are %v, %v", onWorker, found.Spans, err)
		} else if !onWorker {
			must.Do(t, err)
		}
	}
}
