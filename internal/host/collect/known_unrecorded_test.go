//go:build knownissues

package collect_test

import (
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
