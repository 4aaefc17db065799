//go:build knownissues

package collect_test

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// See journal/bugs/S8-spool-of-a-clock-that-was-ahead.md.
func TestKnownIssueAWriteOverTenMinutesAheadIsNotReported(t *testing.T) {
	h, _ := newFleetHost(t)
	p := h.start("a")
	h.drain()
	p.Header.Far = abi.FarWrite{Process: 8, Seq: 5, Time: p.Now() + hour}
	p.HearFar(p.Now() + 30e6)
	if s := h.flush(); s.Unfollowed == nil {
		t.Error("nothing keeps the write's causes out of a window, if its host ships them")
	}
}
