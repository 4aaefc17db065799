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
