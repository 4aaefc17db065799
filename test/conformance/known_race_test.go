//go:build knownissues

package conformance

import "testing"

// N-rerun-trusts-an-unseen-race: a replay runs each stretch by itself.
func TestKnownIssueARerunLacksARaceThatLeftNoTrace(t *testing.T) {
	logs := t.TempDir()
	reprise(t, "replay", rerunHiddenRace(t).window.Dir(), "--logs", logs).expect(t, 0)
	if printed := read(t, logs+"/server.out"); printed != "overlapped: true\n" {
		t.Errorf("the late request printed %q", printed)
	}
}
