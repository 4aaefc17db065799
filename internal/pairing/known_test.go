//go:build knownissues

package pairing

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// N-pairing-holds-every-message in journal/bugs. Two recorded processes talk with no tags.
func TestKnownIssuePairingHoldsEveryUntaggedMessage(t *testing.T) {
	const messages = 1 << 19
	before, most := live(), int64(0)
	end := func(opened, moved abi.Record) func(func(*abi.Record) bool) {
		return func(yield func(*abi.Record) bool) {
			more := yield(&opened)
			for r := moved; more && r.Seq < messages; r.Seq++ {
				more = yield(&r)
			}
			if moved.Kind == abi.Read {
				most = max(most, live()-before)
			}
		}
	}
	client := end(abi.Record{Kind: abi.Syscall, Op: sysConnect, Seq: 1, Time: 1, FD: 3, Conn: 1},
		abi.Record{Kind: abi.Write, Op: sysWrite, Seq: 2, Time: 2, FD: 3, Conn: 1, Result: 1})
	server := end(abi.Record{Kind: abi.Syscall, Op: sysAccept4, Seq: 1, Time: 3, Result: 4, Conn: 1},
		abi.Record{Kind: abi.Read, Seq: 2, Time: 4, FD: 4, Conn: 1, Result: 1})
	Find([]Log{{Process: 1, Records: client}, {Process: 2, Records: server}}, 0, second)
	if most > 16*messages {
		t.Errorf("it holds %d bytes for each message", most/messages)
	}
}
