//go:build knownissues

package verdicts

import (
	"testing"
	"time"
)

// See journal/bugs/N-verdict-misses-an-undecoded-body.md. Both runs have the symptom.
func TestKnownIssueASymptomInAnUndecodedBodyIsAbsent(t *testing.T) {
	f := newFleet(t)
	f.add("desk", desk, nil)
	f.up(desk)
	began := time.Now()
	f.call("GET", desk, "/packed?seat=seat-1")
	window := f.pull("window", began, time.Now().Add(time.Second))
	f.expect(window, f.delivery(window, "desk", "seat-1"), "20ms", doubleBooking, "", "inconclusive", "")
}
