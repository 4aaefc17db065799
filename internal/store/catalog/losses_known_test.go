//go:build knownissues

package catalog

import (
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
)

func TestKnownIssueAPinIsLostWithItsCluster(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us", "eu")
	s.record("eu", "eu-host", 0, 10)
	s.record("us", "us-host", 0, 20)
	must.Do(t, s.open().Pin(t.Context(), "incident", s.at(4), s.at(5)))
	s.empty("eu")
	s.record("eu", "eu-host", 10, 20)
	s.expectPull(s.open(), 4, 5, seal.Sealed)
}

// See journal/bugs/N-restored-fleet-has-no-witness.md.
func TestKnownIssueARestoredFleetSealsWithoutAHostThatNobodyRemembers(t *testing.T) {
	t.Parallel()
	s := newSite(t, "us")
	s.record("us", "old", 0, 10)
	restore := s.backUp("us")
	s.record("us", "newer", 10, 20)
	restore()
	s.record("us", "old", 10, 30)
	if _, _, err := s.open().plan(t.Context(), Request{Span: between(s.at(14), s.at(15))}); err == nil {
		t.Error("the time is sealed without the newer host")
	}
}
