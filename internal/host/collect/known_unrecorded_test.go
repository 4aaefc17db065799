//go:build knownissues

package collect_test

import (
	"os"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestKnownIssueAnUnrecordedProcessComesAndGoesWhileTheAgentIsDown(t *testing.T) {
	h := newHost(t)
	last := h.flush()
	end := hostdirtest.Claim(t, 7, abi.PathKey([]byte(h.dir.Path())))
	during := h.instant()
	end()
	h.restart(last)
	if h.flush(); h.promised(during) {
		t.Error("the host promised time in which an unrecorded service ran")
	}
}

// O12 in journal/bugs.
func TestKnownIssueAProcessWhoseRingIsDeletedUnseenIsLeftOut(t *testing.T) {
	h := newHost(t)
	last := h.flush()
	p := h.start("job")
	during := h.instant()
	p.Kill()
	rings, err := filepath.Glob(filepath.Join(h.dir.Path(), "processes", "*.ring"))
	ok(t, err)
	ok(t, os.Remove(rings[0]))
	h.restart(last)
	if h.flush(); h.promised(during) {
		t.Error("the host promised time in which a service ran whose ring is gone")
	}
}
