//go:build knownissues

package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/roster"
	"reprise.dev/reprise/internal/seal"
)

// See journal/bugs/D4-two-hosts-with-one-name.md.
func TestKnownIssueASilentMachineIsTakenAsReplacedByAnotherOfItsName(t *testing.T) {
	f := newFleet("a")
	f.say("a", 1, 90, born(8, "a", 10, 90)) // its agent is then paused, and its process runs on
	f.Roster = f.Roster.Admit(roster.Applicant{Host: "a", Incarnation: 2, Asked: 100}, 100)
	f.sayAs("a", 2, 150, 900).Lost = "the host restarted"
	f.want(t, 200, 900, seal.Open)
}
