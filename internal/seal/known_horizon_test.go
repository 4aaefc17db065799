//go:build knownissues

package seal_test

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// The writer died in a hole before the horizon, and the read is over a run-up after the horizon.
func TestKnownIssueAVeryLateReadFromAHoleDependsOnTheHorizon(t *testing.T) {
	const read = 2 * runUp
	f, sender := newFleet("a", "b"), born(8, "b", 10, 20)
	f.say("a", 1, 100)
	f.say("a", 100, read+900, born(7, "a", read+810, read+890, format.Heard{Sender: 8, Highest: 50}))
	sender.Next, sender.Exited = 12, true
	hole := &format.Hole{First: 10, Last: 10, From: 30, To: 90, Cause: "its ring was full"}
	sender.Runs = append(sender.Runs, format.Run{First: 10, Last: 11, From: 30, To: 90, Hole: hole})
	f.say("b", 1, 100, sender)
	f.say("b", 100, 750, format.Report{Process: sender.Process, Next: 12, Exited: true})
	f.say("b", 750, 760)
	f.say("b", 760, read+900)
	f.Roster = f.Roster.Close(read + 1000)
	for _, horizon := range []int64{0, 700} {
		v := seal.Judge(seal.Evidence{
			Manifests: []seal.Manifest{f.Manifest}, Horizon: horizon, RunUp: runUp,
			Summaries: slices.DeleteFunc(slices.Clone(f.summaries), func(s *format.Summary) bool { return s.Time < horizon }),
		})
		if span := v.Span(read+820, read+880); span.State != seal.Sealed && !v.WantsEarlier(read+820, read+880) {
			t.Errorf("from horizon %d, got %+v as a last word", horizon, span)
		}
	}
}
