//go:build knownissues && root

package conformance

import (
	"os"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

// The client's clock is a second ahead, and it is killed before it has written anything.
func TestKnownIssueAKilledProcessAnnouncesNoHangUp(t *testing.T) {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	r.start("server", sockets.shimmed.path(t), "killed", "server")
	r.start("client", r.secondAhead(), "killed", "client")
	_ = r.processes["client"].Wait() // it kills itself
	delete(r.processes, "client")
	must(t, os.WriteFile(r.in("work/done"), nil, 0o600))
	r.wait(0)
	r.ordersTheTwoLines()
}

// These messages are what a client sent, from the same port, a second before the server restarted.
func TestKnownIssueTagsCanBeReplayedAcrossAQuickRestart(t *testing.T) {
	replayToARestartedServer(t, time.Second)
}

// The kernel cut short a write that had room. The network lost the correction, and the next write's tag.
func TestKnownIssueALostCorrectionJoinsTwoWrites(t *testing.T) {
	r, server := lineServer(t)
	h := r.dialByHand(server, 0, 1)
	h.tell(tag.Write, 0, h.tagOf(1, 0, "one\ntwo\n"))
	h.send("one\n")
	h.await("one")
	h.send("two\n")
	h.await("two")
	if got := r.serverReads(); got[1].Flags&abi.Tagged != 0 {
		t.Errorf("the second write's bytes are taken for the first's: %+v", got[1])
	}
}
