package web

import (
	"testing"

	"reprise.dev/reprise/internal/store/audit"
)

func TestASearchIsNotListedAsAFault(t *testing.T) {
	for action, want := range map[audit.Action]bool{audit.Pull: false, audit.Cache: false, audit.Job: false, audit.Apply: true, audit.Clear: true} {
		if disturbs(action) != want {
			t.Errorf("%s is listed: %v", action, !want)
		}
	}
}
