//go:build knownissues

package world

import (
	"testing"

	"golang.org/x/sys/unix"
)

// N-rerun-shows-live-names-silently: the name "next" is a symbolic link to "v2", from before the window. Only the live run makes "v2".
func TestKnownIssueALinkToANameThatOnlyTheLiveRunMadeLeadsThere(t *testing.T) {
	stat := onPath(unix.SYS_NEWFSTATAT, toStat, "next")
	w, p, now := afterLiveChanges(t, false, func(l fileLog) { l.change(stat) }, onPath(unix.SYS_MKDIRAT, toChange, "v2"))
	if p.model(now, stat).Result == 0 && !w.assumes("") {
		t.Error("the link leads to a folder, and nothing is assumed")
	}
}
