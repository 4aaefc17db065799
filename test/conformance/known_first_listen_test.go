//go:build knownissues

package conformance

import "testing"

func TestKnownIssueAFirstBindWaits(t *testing.T) {
	if took, _ := startAmongMachines(t, "firstbind", spread); took >= spread {
		t.Errorf("it took %v", took)
	}
}
