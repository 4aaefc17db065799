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

// N-a-tags-lift-is-taken-for-a-pause: the answer has left, and its writer is held up for 30 ms before it reads the clock.
func TestKnownIssueAWriterThatIsHeldUpLooksPaused(t *testing.T) {
	const at, lifted = 2 * second, 2*second + 50_000
	found := Find([]Log{
		logOf(1, 1, second,
			&abi.Record{Kind: abi.Read, Flags: abi.Tagged, Conn: 7, Peer: 3, Sent: 40, Time: lifted, Mono: at},
			&abi.Record{Kind: abi.Write, Conn: 8, Result: 1, Time: lifted + 1, Mono: at + 30_000}),
		logOf(2, 1, second, &abi.Record{Kind: abi.Read, Conn: 9, Result: 1, Time: at + 200, Mono: at + 200}),
	}, 0, 10*second)
	if got := raisedTo(found[1], 2); got <= lifted {
		t.Errorf("the read is at %d, and its effect is raised to %d", lifted, got)
	}
}
