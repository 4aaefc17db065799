package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
)

// server is a process of host b that serves one caller's requests, which come through a proxy, from 501 through 600.
func server(caller format.ProcessID) format.Report {
	r := born(7, "b", 500, 600)
	r.Runs[1].Callers = []format.ProcessID{caller}
	return r
}

func TestACallerOnARemovedHostKeepsItsCallsFromBeingSealed(t *testing.T) {
	f := newFleet("a", "b")
	f.say("a", 1, 100, born(8, "a", 10, 90))
	f.say("b", 1, 60*second, server(8))
	f.Roster = f.Roster.Remove("a", 300, false)
	f.want(t, 301, 500, seal.Sealed)
	f.want(t, 501, 600, seal.Partial)
	f.want(t, 601, 900, seal.Sealed)
}

func TestACallerIsAwaitedAndThenMissingIfNoHostReportsIt(t *testing.T) {
	for state, reports := range map[seal.State][]format.Report{seal.Partial: nil, seal.Sealed: {born(8, "a", 560, 590)}} {
		f := newFleet("a", "b")
		f.Roster = f.Roster.Close(60 * second)
		f.say("a", 1, 550)
		f.say("b", 1, 60*second, server(8))
		f.want(t, 501, 600, seal.Open)
		f.say("a", 550, 60*second, reports...)
		f.want(t, 2, 500, seal.Sealed)
		f.want(t, 501, 600, state)
		f.want(t, 601, 900, seal.Sealed)
	}
}

// client is a process of host b that gets a server's reply through a proxy, at 600.
func client(server uint64) format.Report {
	r := born(7, "b", 500, 600)
	position := format.Position{Next: 9, Time: 501, Segment: 1, Epoch: 1}
	r.Runs[1].Last = 8
	r.Runs = must.Get(position.Add(r.Runs, &abi.Record{Kind: abi.Deliver, Seq: 9, Time: 600, Flags: abi.Headed | abi.Reply, Peer: server}))
	return r
}

func TestAServerOnARemovedHostKeepsItsRepliesFromBeingSealed(t *testing.T) {
	for _, server := range []uint64{8, 9} { // the second was born after the removal
		f := newFleet("a", "b")
		f.say("a", 1, 100, born(8, "a", 10, 90))
		f.say("b", 1, 60*second, client(server))
		f.Roster = f.Roster.Remove("a", 300, false).Close(60 * second)
		f.want(t, 301, 500, seal.Sealed)
		f.want(t, 501, 600, seal.Partial)
	}
}

func TestACachedReplyOfAForgottenProcessIsSealed(t *testing.T) {
	f := newFleet("b")
	f.say("b", 1, 60*second, client(8))
	f.want(t, 501, 600, seal.Sealed)
}
