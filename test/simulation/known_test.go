//go:build knownissues

package simulation

import "testing"

// N-order-through-an-absent-host in journal/bugs. A seed's run changes with the code, so a pass proves no fix.
func TestKnownIssueAPartialWindowIsOutOfOrderThroughAHostThatIsBehind(t *testing.T) {
	runSeeds(t, []int{1512437})
}
