//go:build knownissues

package conformance

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

// The kernel refused write 1. A firewall dropped the correction, and both messages of the write that followed.
func TestKnownIssueTagsDroppedWithinAMachineLinkARefusedWrite(t *testing.T) {
	r, server := lineServer(t)
	h := r.dialByHand(server, 0, 1)
	h.tell(tag.Write, tag.Unsure, h.tagOf(1, 0, "hello\n"))
	h.send("hello\n")
	h.await("hello")
	if got := r.serverReads(); got[0].Flags&abi.Tagged != 0 {
		t.Errorf("the read names a write that was refused: %+v", got[0])
	}
}
