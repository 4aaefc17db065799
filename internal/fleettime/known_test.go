//go:build knownissues

package fleettime

import (
	"slices"
	"testing"
)

// One cluster of three has guessed the time from its wrong wall clocks, and the others then restart.
func TestKnownIssueRestartedClustersAdoptOneClustersGuess(t *testing.T) {
	const lastCut = epoch - 60e6
	for _, wrong := range []int64{epoch - 30e6, epoch - day} {
		alone := view{peers: 8, alike: 3, votes: true, wall: wrong, least: lastCut, heard: slices.Repeat([]sample{{Wall: wrong}}, 2)}
		theirs := slices.Repeat([]sample{{Fleet: alone.begin(0, 2*foundAfter), Wall: wrong}}, 3)
		v := view{peers: 8, alike: 3, votes: true, wall: epoch, least: lastCut, heard: slices.Concat(theirs, slices.Repeat([]sample{{Wall: epoch}}, 5))}
		if got := v.begin(0, 2*foundAfter); got != epoch {
			t.Errorf("with six wall clocks of nine right, it began %d µs out", got-epoch)
		}
	}
}
