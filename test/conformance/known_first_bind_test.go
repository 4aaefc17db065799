//go:build knownissues

package conformance

import (
	"testing"
	"time"
)

func TestKnownIssueAFirstUDPBindWaits(t *testing.T) {
	const spread = 1500 * time.Millisecond
	r := startAmongMachines(t, "firstbind", spread)
	if took, err := time.ParseDuration(read(t, r.in("firstbind.out"))); err != nil || took >= spread {
		t.Errorf("it took %v to bind: %v", took, err)
	}
}
