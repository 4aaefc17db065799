//go:build knownissues

package fleettime

import (
	"slices"
	"testing"
)

// See journal/bugs/A3-cluster-ahead-never-recovers.md.
func TestKnownIssueACutOffClusterOnEmptyDisksBelievesItsWallClocks(t *testing.T) {
	v := view{peers: 8, votes: true, wall: epoch + day, heard: slices.Repeat([]sample{{Wall: epoch + day}}, 2)}
	if got := v.begin(0, 2*foundAfter); got == epoch+day {
		t.Error("it began a day ahead, so nothing is sealed for a day")
	}
}
