//go:build knownissues

package world

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// The name "current" is a symbolic link to "snapshots", from before the window.
func TestKnownIssueTwoPathsToOneFolderAreTakenToDiffer(t *testing.T) {
	w, p, now := afterLiveChanges(t, false, listsNew, onPath(unix.SYS_MKDIRAT, toChange, "current/new"))
	if got := p.lists(now); slices.Contains(got, "new") && !w.assumes("") {
		t.Errorf("the folder holds %v, and nothing is assumed", got)
	}
}
