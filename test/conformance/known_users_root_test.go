//go:build knownissues && root

package conformance

import (
	"testing"

	"reprise.dev/reprise/internal/host/hostdir"
)

// sightsAStranger reports whether a process is a hole if its user has no rights on the host folder.
func sightsAStranger(t *testing.T, serviceUsers []uint32) bool {
	n := newTenancy(t)
	d, err := hostdir.Open(n.host, hostdir.Config{Name: n.host, ServiceUsers: serviceUsers})
	must(t, err)
	defer d.Close()
	defer startUntilEnded(t, n.as(neighbourUser, nil, n.program, "closer"))()
	return sighted(t, d)
}

// O49 in journal/bugs.
func TestKnownIssueAnyLocalUserCanMakeAHole(t *testing.T) {
	if sightsAStranger(t, nil) {
		t.Error("a user who runs no service made a hole")
	}
}
