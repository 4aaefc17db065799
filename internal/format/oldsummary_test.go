package format

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestSummariesOfTheFirstReleaseAreStillRead(t *testing.T) {
	c := coder{old: true}
	c.summary(&Summary{Host: "a", Lost: ClockBehind, Reports: []Report{{Next: 3, Gap: &Hole{Cause: abi.FarTag + "; and more"}}}})
	s, err := ParseSummary(compress([]byte{Version1, oldSummaryLetter}, c.b))
	if err != nil || s.Host != "a" || s.LostCode != CodeClockBehind || s.Reports[0].Gap.Code != CodeFarTag || !s.Reports[0].Legacy {
		t.Errorf("got %+v and %v", s, err)
	}
}

func TestSummariesOfTheSecondReleaseAreStillRead(t *testing.T) {
	var c, tail coder
	want := &Summary{Host: "a", Incarnation: 7, Farewell: true}
	c.summary(want)
	tail.tail(want)
	s, err := ParseSummary(compress([]byte{Version1, summaryLetter}, c.b[:len(c.b)-len(tail.b)]))
	if err != nil || s.Incarnation != 7 || !s.Farewell {
		t.Errorf("got %+v and %v", s, err)
	}
}
