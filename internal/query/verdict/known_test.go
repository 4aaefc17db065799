//go:build knownissues

package verdict

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// QS9-rival-writer-is-taken-for-an-audit
func TestKnownIssueALaterRivalThatWritesIsNoAudit(t *testing.T) {
	was, is := overtaking("POST /book/hall-7", "POST /vip/hall-7", 20)
	write := entry{30, abi.Send, 7, "*2\r\n$4\r\ndecr\r\n$6\r\nhall-7\r\n"}
	if why := objectionAbout(t, "hall-7", slices.Insert(was, 3, write), slices.Insert(is, 1, write)); why != "" {
		t.Error(why)
	}
}
