//go:build knownissues

package live

import (
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// See journal/bugs/O39-delay-holds-other-datagrams.md.
func TestKnownIssueADelayedDatagramHoldsThoseBehindIt(t *testing.T) {
	f := newFaulted(t, syscall.SOCK_DGRAM, abi.Rule{Kind: abi.Delay, By: 1e6, Nth: 1})
	f.send("delayed")
	f.judge()
	f.send("spared")
	if _, passes := f.judge(); !passes {
		t.Error("the second datagram cannot be read, though the fault names only the first")
	}
}

// See journal/bugs/O39-delay-runs-over-on-an-outside-stream.md.
func TestKnownIssueADelayRunsOverOnABusyOutsideStream(t *testing.T) {
	const apart = 50_000
	s := new(socket)
	for i := range int64(20) {
		s.batch.add(1, i*apart)
	}
	if arrived := s.beginBatch(20 * apart); arrived != 0 {
		t.Errorf("the first write's delay counts from %d µs after it came", arrived)
	}
}

// See journal/bugs/O65-links-spare-some-traffic.md.
func TestKnownIssueACutLinkSparesASocketOutsideGosPoller(t *testing.T) {
	f := newFaulted(t, syscall.SOCK_DGRAM, abi.Rule{})
	f.queueTagged()
	f.setWatched(f.socket, f.socket.fd, false)
	host().Links[0].Cut = 1
	if p, held := f.heldDatagram(f.socket); p.tag != 0 && !held {
		t.Error("a datagram has crossed a link that is cut")
	}
}
