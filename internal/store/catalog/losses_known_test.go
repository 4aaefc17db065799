//go:build knownissues

package catalog

import (
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestKnownIssueUnpinnedTimeIsLostWithItsCluster(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s, c := pinnedSite(t, func(*config.Config) {})
		s.record("us", "us-host", 60, 70)
		s.empty("eu")
		s.record("eu", "eu-host", 60, 70)
		s.expectPull(c, 40, 41, seal.Sealed)
	})
}
