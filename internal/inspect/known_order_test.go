//go:build knownissues

package inspect_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// N-order-through-an-outside-peer in journal/bugs.
func TestKnownIssueStepsThroughAClientAreStoredOutOfOrderAcrossMachines(t *testing.T) {
	f := newSkewed(t)
	steps := askInTurn(f, [2]uint64{7, 8})
	f.whole().wantOrder(steps...)
}

// S2 in journal/bugs.
func TestKnownIssueEqualDatagramsWithNoTagsAreUnordered(t *testing.T) {
	f := newSkewed(t)
	c, s := f.start("client", second).bind(clientAddress), f.start("server", 0).bind(serverAddress)
	c.write("ping")
	s.read("ping", sockaddr(clientAddress))
	write, read := c.write("ping"), s.read("ping", sockaddr(clientAddress))
	f.whole().wantOrder(write, read)
}

// S2 in journal/bugs.
func TestKnownIssueEqualTranslatedConnectionsAreUnordered(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", second), f.start("server", 0)
	var write, read occurrence
	for _, port := range []string{"1", "2"} {
		write = client.dial("10.0.0.1:5000"+port, "10.96.0.1:80").write(longText)
		read = server.accept(serverAddress, "10.9.9.9:6000"+port).read(longText)
	}
	f.whole().wantOrder(write, read)
}

// S2 in journal/bugs. The client's stamps are further ahead than pairing.UsualSkew, and its agent does not know.
func TestKnownIssueADialFarAfterTheCutIsNotSeen(t *testing.T) {
	dialFarAfterTheCut(t, 0)
}

// N-order-through-an-outside-peer in journal/bugs. Neither clone's wall clock has been set since they parted, and they are as busy.
func TestKnownIssueClonesAreTakenToShareAClock(t *testing.T) {
	askClones(t, 3000, [2]uint64{5, 5}, 1000, 2000, 3000, 4000)
}

// N-order-through-an-absent-host in journal/bugs. The time that the absent host passed on was lost.
func TestKnownIssueACauseThroughAnAbsentHostIsStoredOutOfOrder(t *testing.T) {
	f := newSkewed(t)
	cause, effect := passThroughAnAbsentHost(f, [2]uint64{7, 8})
	f.whole().wantOrder(cause, effect)
}

// N-faulty-clock-is-not-marked in journal/bugs. Its agent has not heard a correct recorder since the fault.
func TestKnownIssueAHostWhoseClocksAreWrongAlikeIsNotMarked(t *testing.T) {
	passFromAHostThatIsAhead(t, 0)
}

// N-order-through-events-before-the-run-up in journal/bugs. With the relay's checkpoint first, the order is right.
func TestKnownIssueACauseThatWasRelayedBeforeACheckpointIsUnordered(t *testing.T) {
	f := newSkewed(t)
	first, relay, last := f.start("first", 5000), f.start("relay", 0), f.start("last", 0)
	began := map[format.ProcessID]uint64{}
	checkpoint := func(m *member) {
		began[m.ID] = m.print().Seq + 1
		m.CheckpointWith(2, abi.Record{Time: f.now + m.ahead, Mono: f.now})
	}
	f.holds = func(id format.ProcessID, segment uint64) bool { return segment >= began[id] }
	checkpoint(first)
	checkpoint(last)
	cause := first.dial("10.0.0.1:50001", "10.0.0.2:80").write("asked")
	relay.accept("10.0.0.2:80", "10.0.0.1:50001").read("asked")
	relay.dial("10.0.0.2:50002", "10.0.0.3:80").write("passed on")
	effect := last.accept("10.0.0.3:80", "10.0.0.2:50002").read("passed on")
	checkpoint(relay)
	f.now += second
	f.from = f.now
	for _, m := range []*member{first, relay, last} {
		m.print()
	}
	f.whole().wantOrder(cause, effect)
}
