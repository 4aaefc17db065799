//go:build knownissues

package live

import (
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// See journal/bugs/O39-delay-holds-other-datagrams.md.
func TestKnownIssueADelayedDatagramHoldsThoseBehindItUnderAnOwnEpoll(t *testing.T) {
	f := newFaulted(t, syscall.SOCK_DGRAM, abi.Rule{Kind: abi.Delay, By: 3600e6, Nth: 1})
	f.socket.polled = true
	f.send("delayed")
	f.send("spared")
	if fault, second := f.read(), f.read(); fault != "" || second != "spared" {
		t.Error("the second datagram cannot be read, though the fault names only the first")
	}
}

// See journal/bugs/O65-links-spare-some-traffic.md.
func TestKnownIssueALinksDelaySparesASocketOutsideGosPoller(t *testing.T) {
	f := newFaulted(t, syscall.SOCK_DGRAM, abi.Rule{})
	f.queueTagged()
	f.setWatched(f.socket, f.socket.fd, false)
	host().Links[0].Delay = 3600e6
	if p, held := f.heldDatagram(f.socket); p.tag != 0 && !held {
		t.Error("a datagram has crossed a long link at once")
	}
}
