//go:build knownissues

package pairing

import (
	"runtime"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// N-pairing-holds-every-message in journal/bugs. One accept is stamped before its connect.
func TestKnownIssuePairingHoldsEveryMessage(t *testing.T) {
	const messages = 1 << 20
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before, most := live(), int64(0)
	client := func(yield func(*abi.Record) bool) {
		_ = yield(&abi.Record{Kind: abi.Clock, Seq: 1, Time: 100}) && yield(&abi.Record{Kind: abi.Syscall, Op: sysConnect, Seq: 2, Time: 100, FD: 3, Conn: 1})
	}
	server := func(yield func(*abi.Record) bool) {
		more := yield(&abi.Record{Kind: abi.Syscall, Op: sysAccept4, Seq: 1, Time: 50, Result: 4, Conn: 1})
		for i := uint64(2); more && i < messages; i++ {
			more = yield(&abi.Record{Kind: abi.Read, Flags: abi.Tagged, Seq: i, Time: 200, FD: 4, Conn: 1, Peer: 1, Sent: 2, Result: 1})
		}
		most = max(most, live()-before)
	}
	Find([]Log{{Process: 1, Records: client}, {Process: 2, Records: server}}, 0, 1000)
	if most > 8*messages {
		t.Errorf("it holds %d bytes for each message", most/messages)
	}
}
