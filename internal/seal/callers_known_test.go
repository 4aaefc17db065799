//go:build knownissues

package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
)

// See journal/bugs/N-caller-behind-a-named-proxy.md.
func TestKnownIssueAServerOnARemovedHostAnswersThroughAProxy(t *testing.T) {
	client := born(7, "b", 500, 600)
	position := format.Position{Next: 9, Time: 501, Segment: 1, Epoch: 1}
	client.Runs[1].Last = 8
	var err error
	client.Runs, err = position.Add(client.Runs, &abi.Record{Kind: abi.Deliver, Seq: 9, Time: 600, Flags: abi.Headed | abi.Reply, Peer: 8})
	must.Do(t, err)

	f := newFleet("a", "b")
	f.say("a", 1, 100, born(8, "a", 10, 90))
	f.say("b", 1, 900, client)
	f.Roster = f.Roster.Remove("a", 300, false)
	f.want(t, 501, 600, seal.Partial)
}
