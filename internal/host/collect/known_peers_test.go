//go:build knownissues

package collect_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// O15 in journal/bugs. These are the records of a socket that blocks, and whose peer the service never asks for.
func TestKnownIssueThePeerOfARawBlockingSocketIsNotListed(t *testing.T) {
	h := newHost(t)
	p := h.start("client")
	p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_SOCKET, Result: 3})
	p.Add(abi.Record{Kind: abi.Syscall, Op: unix.SYS_SENDTO, FD: 3, Result: 20, Digest: 7})
	if len(h.flush().Peers) == 0 {
		t.Error("the summary has no peer for the datagram")
	}
}
