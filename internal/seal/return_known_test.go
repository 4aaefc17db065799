//go:build knownissues

package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/roster"
	"reprise.dev/reprise/internal/seal"
)

// See journal/bugs/D4-two-hosts-with-one-name.md. The same evidence comes of a restart, which must be sealed.
func TestKnownIssueASilentMachineIsTakenAsReplacedByACopyOfItsDisk(t *testing.T) {
	f := newFleet()
	f.join("a", 1, "10.0.0.1", 0)
	f.say("a", 1, 90, born(8, "a", 10, 90)) // its agent is then paused, and its process runs on
	f.Roster = f.Roster.Admit(roster.Applicant{Host: "a", Incarnation: 2, Asked: 100, Address: "10.0.0.2", Succeeds: 1}, 100)
	f.sayAs("a", 2, 150, 900).Lost = "the host restarted"
	f.want(t, 200, 900, seal.Open)
}
