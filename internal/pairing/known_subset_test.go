//go:build knownissues

package pairing

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// O17-a-lazy-window-has-another-order in journal/bugs. The client's clock is ahead, and its write has no tag.
func TestKnownIssueAProcessHasOtherStampsWithoutItsPeer(t *testing.T) {
	logOf := func(process uint64, first, second abi.Record) Log {
		return Log{Process: process, Records: func(yield func(*abi.Record) bool) { _ = yield(&first) && yield(&second) }}
	}
	client := logOf(1, abi.Record{Kind: abi.Syscall, Op: sysConnect, Seq: 1, Time: 5000, FD: 3, Conn: 1},
		abi.Record{Kind: abi.Write, Op: sysWrite, Seq: 2, Time: 6000, FD: 3, Conn: 1, Result: 1})
	server := logOf(2, abi.Record{Kind: abi.Syscall, Op: sysAccept4, Seq: 1, Time: 3, Result: 4, Conn: 1},
		abi.Record{Kind: abi.Read, Seq: 2, Time: 4, FD: 4, Conn: 1, Result: 1})
	whole, lazy := Find([]Log{server, client}, Start{}, second)[0].Raises, Find([]Log{server}, Start{}, second)[0].Raises
	if !slices.Equal(whole, lazy) {
		t.Errorf("its stamps rise by %v in the whole window, and by %v in a lazy one", whole, lazy)
	}
}
