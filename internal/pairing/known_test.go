//go:build knownissues

package pairing

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// N-pairing-holds-every-message in journal/bugs.
func TestKnownIssuePairingHoldsEveryUntaggedDatagram(t *testing.T) {
	const messages = 1 << 19
	before, most := live(), int64(0)
	server := func(yield func(*abi.Record) bool) {
		more := yield(&abi.Record{Kind: abi.Syscall, Op: sysGetsockname, Seq: 1, Time: 1, FD: 3})
		for seq := uint64(2); more && seq < messages; seq++ {
			more = yield(&abi.Record{Kind: abi.Read, Seq: seq, Time: 2, FD: 3, Result: 1})
		}
		most = max(most, live()-before)
	}
	Find([]Log{{Process: 1, Records: server}}, StartAt(0), second)
	if most > messages {
		t.Errorf("it holds %d bytes for each datagram", most/messages)
	}
}
