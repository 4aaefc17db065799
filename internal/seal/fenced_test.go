package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// A process that no summary names is heard from while the agent of host b is away.
func TestASenderThatMayBeOnAFencedHostIsAwaited(t *testing.T) {
	for fate, want := range map[string]seal.State{"fenced": seal.Open, "removed": seal.Broken, "back with a loss": seal.Broken} {
		f := newFleet("a", "b")
		f.say("b", 1, 100)
		f.say("a", 1, 900, born(7, "a", 400, 410, format.Heard{Sender: 8, Highest: 5, FirstNeeded: 5, LastNeeded: 5}))
		f.Roster = f.Roster.Fence("b", 100)
		switch fate {
		case "removed":
			f.Roster = f.Roster.Remove("b", 800, false)
		case "back with a loss":
			f.Roster = f.Roster.Join("b", 800)
			f.say("b", 800, 900).Lost = "the host restarted"
		}
		if span := f.judge(0).Span(405, 410); span.State != want {
			t.Errorf("%s: got %+v, want it %v", fate, span, want)
		}
	}
}
