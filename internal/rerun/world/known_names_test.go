//go:build knownissues

package world

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// N-rerun-shows-live-names-silently: the name "latest" is a symbolic link to "v1", from before the window. Only the live run removes "v1".
func TestKnownIssueALinkToANameThatOnlyTheLiveRunRemovedIsBroken(t *testing.T) {
	stat := onPath(unix.SYS_NEWFSTATAT, toStat, "latest")
	looks := func(l fileLog) { l.call(stat.Op, abi.Record{FD: -1, Digest: toStat, Result: failure(unix.ENOENT)}) }
	w, p, now := afterLiveChanges(t, false, looks, onPath(unix.SYS_UNLINKAT, toChange, "v1"))
	if p.model(now, stat).Result < 0 && !w.assumes("") {
		t.Error("the link leads nowhere, and nothing is assumed")
	}
}
