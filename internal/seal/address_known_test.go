//go:build knownissues

package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// See journal/bugs/N-a-departed-hosts-address.md. The same evidence comes of a removed host that runs on.
func TestKnownIssueAMachineAtARemovedHostsAddressStopsSealing(t *testing.T) {
	f := newFleet()
	f.join("a", 1, "10.0.0.1", 0)
	f.join("b", 1, "10.0.0.2", 0)
	f.say("a", 1, 100)
	f.Roster = f.Roster.Remove("a", 200, false).ReleaseDeparted(400, 400)
	f.say("b", 1, 900).Peers = []format.Peer{{Address: "10.0.0.1", From: 500, To: 600, Answered: true}}
	f.want(t, 500, 600, seal.Sealed)
}
