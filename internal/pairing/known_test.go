//go:build knownissues

package pairing

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// N-pairing-holds-every-message in journal/bugs. Two processes of one machine answer outside clients.
func TestKnownIssuePairingHoldsEveryOutsideMessage(t *testing.T) {
	const messages = 1 << 19
	before, most := live(), int64(0)
	server := func(yield func(*abi.Record) bool) {
		more := yield(&abi.Record{Kind: abi.Checkpoint, Seq: 1, Stream: 1, Time: 1, Mono: 1})
		for i := int64(2); more && i < messages; i++ {
			more = yield(&abi.Record{Kind: abi.Write + abi.Kind(i%2), Seq: uint64(i), Time: i, Mono: i, FD: 4, Conn: 1, Result: 1})
		}
		most = max(most, live()-before)
	}
	Find([]Log{{Process: 1, Records: server}, logOf(2, 1, 1)}, 0, second)
	if most > 8*messages {
		t.Errorf("it holds %d bytes for each message", most/messages)
	}
}
