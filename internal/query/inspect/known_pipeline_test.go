//go:build knownissues

package inspect

import "testing"

// N-redis-commands-in-flight-at-a-checkpoint in journal/bugs.
func TestKnownIssueARedisCommandFromBeforeTheWindowShiftsItsPipeline(t *testing.T) {
	s := newStoreScript(t)
	reads := neverDrained(s)
	w := s.b.Window()
	if found, _ := s.find(t, w, w.Processes[0].Segments[1:], "seat"); found[reads[0]] == "ECHO" {
		t.Error("the answer to a DUMP is given to the command after it")
	}
}
