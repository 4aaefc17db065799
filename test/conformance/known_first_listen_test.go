//go:build knownissues

package conformance

import "testing"

func TestKnownIssueAFirstListenWaits(t *testing.T) {
	for _, program := range []string{"firstlisten", "firstbind"} {
		t.Run(program, func(t *testing.T) {
			if took, _ := startAmongMachines(t, program); took >= spread {
				t.Errorf("it took %v", took)
			}
		})
	}
}
