//go:build knownissues

package inspect_test

import (
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// The time before the window is not sealed, so the pull cannot look back.
// See journal/bugs/O11-send-whose-delivery-is-before-the-start.md.
func TestKnownIssueAWindowHoldsASendThatWasDeliveredBeforeItsStart(t *testing.T) {
	f := newMeasured(t)
	client, server := f.startOn("client", second, 7), f.startOn("server", 0, 8)
	sent, s := client.dial(clientAddress, serviceAddress).write("ping"), server.accept(serverAddress, clientAddress)
	read := s.read("ping")
	closed := s.do(abi.Record{Kind: abi.Syscall, Op: syscall.SYS_CLOSE, FD: s.fd})
	server.CheckpointWith(2, abi.Record{Time: f.now + 1, Mono: f.now + 1 + server.Uptime, Stream: 8, Offset: abi.StampsFollowReadings})
	f.holds = func(id format.ProcessID, segment uint64) bool { return id != server.ID || segment > closed.Seq }
	f.from, f.now = f.now+second/2, f.now+2*second
	server.print()
	if w := f.whole(); lists(w.Window, sent) && !lists(w.Window, read) {
		t.Error("the window has a send, and its delivery is before the start")
	}
}
