//go:build knownissues

package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// N-rerun-ends-at-a-database-file: after the change, only the live run overwrites a page. Then the process is restarted.
func TestKnownIssueARerunGoesOnWhereTheNextLifeOpensAFileWrittenInPlace(t *testing.T) {
	b := windowtest.New(t)
	log := fileLog{b.Start("a", 1)}
	log.open(toRead, 7, 4096)
	change := log.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
	log.call(unix.SYS_PWRITE64, abi.Record{FD: 3, Result: 4096})
	log.Add(abi.Record{Kind: abi.Exit})
	fileLog{b.Start("a", 1)}.open(toRead, 7, 4096)
	w, ps := studied(t, b, change)
	ps[0].pass(&abi.Record{Kind: abi.Exit})
	ps[1].succeed(b.Now)
	ps[1].leave(b.Now, "")
	if ps[1].endsRun(onPath(unix.SYS_OPENAT, toRead, "raft.db"), b.Now) {
		t.Errorf("the rerun ends: %s", w.conclude().Unanswered[0].Why)
	}
}
