//go:build knownissues

package inspect

import (
	"strings"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestKnownIssueALoneWebSocketMessageAcrossACheckpointIsMissed(t *testing.T) {
	const text = "ORDER-17"
	message, s := frame(0x82, true, strings.Repeat("some paperwork ", 30)+text), newScript(t)
	read := abi.Record{Kind: abi.Read, Flags: abi.Kept, Op: syscall.SYS_READ, FD: 3, Conn: 1}
	s.add(read, message[:20])
	s.Checkpoint(2)
	s.add(read, message[20:])
	q := Search{Text: text, Unsearched: new(Unsearched)}
	if got := s.search(t, s.b.Window(), q); len(got) == 0 && len(q.Unsearched.List()) == 0 {
		t.Error("the text is not found, and nothing is named as not searched")
	}
}
