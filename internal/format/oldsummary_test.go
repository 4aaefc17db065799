package format

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestSummariesOfTheFirstReleaseAreStillRead(t *testing.T) {
	c := coder{old: true}
	c.summary(&Summary{Host: "a", Lost: ClockBehind, Reports: []Report{{Next: 3, Gap: &Hole{Cause: abi.FarTag + "; and more"}}}})
	s, err := ParseSummary(compress([]byte{Version, oldSummaryLetter}, c.b))
	if err != nil || s.Host != "a" || s.LostCode != CodeClockBehind || s.Reports[0].Gap.Code != CodeFarTag {
		t.Errorf("got %+v and %v", s, err)
	}
}
