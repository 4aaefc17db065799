//go:build knownissues

package promises

import "testing"

// See journal/bugs/N-garbage-delays-the-return-from-shedding.md.
func TestKnownIssueAForkingServiceIsExactSoonAfterShedding(t *testing.T) { checkShedding(t, object{}) }
