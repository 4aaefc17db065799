//go:build knownissues

package catalog

import (
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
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

func TestKnownIssueNoEpochIsPlannedWhileASilentHostAwaitsItsFence(t *testing.T) {
	recordertest.InVirtualTime(t, func(t *testing.T) {
		s := newStrained(t, false)
		defer s.plan(t, func(string) bool { return false })()
		time.Sleep(2 * time.Minute)
		c, silent := s.open(t), s.manifest.Stored["h0"]
		if heads := must.Get(c.standingHeads(t.Context(), must.Get(c.look(t.Context())), seal.Stretch{From: silent, To: silent + second})); len(heads) == 0 {
			t.Error("every command must judge the epoch in which the host fell silent")
		}
	})
}
