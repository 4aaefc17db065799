//go:build knownissues

package cli

import (
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

func TestKnownIssueAnAgentThatEnrolsAfterItStartsTakesUpNoConfig(t *testing.T) {
	cfg := must.Get(config.Load(recordertest.NewSmall(t, "us").Path))
	beforeEnrolment := config.Credentials{Role: config.RoleAgent, Host: "us-1"}.In(config.Keys(t.TempDir()))
	if err := (reloadPolicy{credentials: beforeEnrolment}).admit(t.Context(), cfg, cfg); err != nil {
		t.Errorf("its first keys are refused: %v", err)
	}
}
