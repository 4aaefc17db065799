//go:build knownissues

package world

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// N-cured-crash-still-resets-a-backlog: the server had accepted an outside client's connection, well before this dial.
func TestKnownIssueABacklogIsStillResetBesideAnOutsideClient(t *testing.T) {
	listener, accepted := listening("127.0.0.1:80"), opening(9, abi.Stream)
	accepted.Listener, accepted.OpenedAt = listener, ms
	server := lifeOf("server", "h", listener, accepted)
	server.Ends, server.LastAt = true, 601*ms
	_, ps := changed(lifeOf("client", "h", opening(3, abi.Stream)), server)
	ps[1].leave(0, "")
	ps[0].replays(t, connecting(3, "127.0.0.1:80"), abi.Record{Time: 600 * ms, Result: failure(unix.EINPROGRESS)})
	if !ps[0].left {
		t.Error("the client keeps to its log, in which the crash reset its connection")
	}
}
