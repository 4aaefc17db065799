//go:build knownissues

package simulation

import "testing"

// N-order-through-an-absent-host in journal/bugs. A seed's run changes with the code, so a pass proves no fix.
func TestKnownIssueAPartialWindowIsOutOfOrderThroughAHostThatIsBehind(t *testing.T) {
	runSeeds(t, []int{1512437})
}

// These are N-a-seal-depends-on-a-far-tags-horizon, N-a-replaced-host-takes-back-a-seal and
// N-emptied-disks-take-back-a-partial-window. As above, a pass proves no fix.
func TestKnownIssueAFarTagTakesBackASeal(t *testing.T) { runSeeds(t, []int{2300021}) }

func TestKnownIssueAReplacedHostTakesBackASeal(t *testing.T) { runSeeds(t, []int{2300436}) }

func TestKnownIssueEmptiedDisksTakeBackAPartialWindow(t *testing.T) { runSeeds(t, []int{2300492}) }
