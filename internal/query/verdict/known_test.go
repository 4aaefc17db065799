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

// N-moved-job-is-taken-for-an-audit. The booking is delayed by 100 ms, and its job follows it in every run.
func TestKnownIssueAJobThatMovesALittleLessThanItsDelayIsNoAudit(t *testing.T) {
	book := func(at int64) []entry {
		return []entry{{at, abi.Deliver, 5, "POST /book"}, {at + 5, abi.Send, 5, "POST /book"}}
	}
	job := func(at int64, says string) []entry {
		return []entry{{at, abi.Deliver, 6, "confirm"}, {at + 1, abi.Output, 1, says}, {at + 2, abi.Send, 6, "confirm"}}
	}
	for _, moved := range []int64{100, 95} {
		e := delayed(t, "", append(book(10), job(30, "DOUBLE BOOKING\n")...), append(book(110), job(30+moved, "fine\n")...))
		if _, err := e.objection(Cured); err != nil || len(e.auditControls()) != 0 {
			t.Errorf("a job that moved by %d ms needs %d controls for an audit (%v)", moved, len(e.auditControls()), err)
		}
	}
}
