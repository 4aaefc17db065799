//go:build knownissues

package stores

import "testing"

// N-rerun-trusts-a-view
func TestKnownIssueAViewThatTheRecordingShowsUnchangedIsAGuess(t *testing.T) {
	if len(guesses(constantTable...)) == 0 {
		t.Error("a read of a view passes a write to its table, and its recorded answer is trusted")
	}
}

// O19-short-moves-and-close-swaps: the stall may have begun at any time after the first request's answer.
func TestKnownIssueAShortMoveTowardsAStallIsAGuess(t *testing.T) {
	s, rerun := stage(asking{0, "INCR a", 10, 90, one}, asking{1, "INCR b", 700, 700, one})
	s.Recorded[1].Reads[0].Time += 1000 * ms
	rerun[1].Reads[0].Time += 1000 * ms
	rerun[1].Reads[0].RecordedAt += 1000 * ms
	expect(t, "a stall", s.Check(rerun, 0, 2*ms), "slow to answer")
}

// N-rerun-trusts-a-view: the hold that it confirms was made before the window.
func TestKnownIssueALateRequestMayMissATimerFromBeforeTheWindow(t *testing.T) {
	s, rerun := stage(asking{0, "a", 10, 1500, ""})
	s.Protocol, rerun[0].Request = Unknown, []byte("POST /confirm?id=seat-7 HTTP/1.1\r\nHost: a\r\n\r\n")
	s.Recorded[0].Request = rerun[0].Request
	expect(t, "a late confirmation", s.Check(rerun, 0, 2*ms), "depend on the time")
}
