//go:build knownissues

package catalog

import (
	"testing"

	"reprise.dev/reprise/internal/must"
)

func TestKnownIssueAFleetThatIsRestoredAsAWholeForgetsLaterPins(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us")
	s.record("us", "host", 0, 10)
	restore := s.backUp("us")
	must.Do(t, s.open().Pin(t.Context(), "incident", s.at(4), s.at(5)))
	restore()
	if pins := must.Get(s.open().Pins(t.Context())); len(pins) == 0 {
		t.Error("the window is there, and its pin is gone")
	}
}
