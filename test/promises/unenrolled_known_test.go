//go:build knownissues

package promises

import "testing"

// O6 in journal/bugs: a host that was not declared starts where it can reach its peers, but no recorder.
func TestKnownIssueANewHostWithoutRecordersIsLeftOut(t *testing.T) { checkNewHost(t, false) }
