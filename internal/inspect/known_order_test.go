//go:build knownissues

package inspect_test

import (
	"testing"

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

// S2 in journal/bugs. The client's stamps are further ahead than pairing.UsualSkew.
func TestKnownIssueADialFarAfterTheCutIsNotSeen(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", second), f.start("server", 0)
	f.Flush()
	f.now += 2 * second
	cut := f.now + 5000
	client.dial(clientAddress, serverAddress).write("ping")
	early := server.accept(serverAddress, clientAddress).read("ping")
	if lists(f.through(cut).Window, early) {
		t.Error("the window has a read, and not its write")
	}
}

// N-equal-contents-are-no-proof in journal/bugs. The client calls an outside server, 4 s after an outside client called the server.
func TestKnownIssueAStrangersEqualBytesMoveStamps(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 0), f.start("server", 0)
	read := server.accept(serverAddress, "10.9.9.9:1234").read(longText)
	f.now += 4 * second
	client.dial(clientAddress, "10.96.0.1:80").write(longText)
	if late := f.whole().event(read).Record.Time - read.Time; late != 0 {
		t.Errorf("the read is stamped %d µs late", late)
	}
}

// N-order-through-an-outside-peer in journal/bugs. Both of a's clocks are 3 ms ahead of b's, under one boot id.
func TestKnownIssueClonesAreTakenToShareAClock(t *testing.T) {
	f := newSkewed(t)
	a, b := f.start("a", 0, abi.Record{Stream: 7}), f.start("b", 0, abi.Record{Stream: 7})
	first, next := a.accept(serverAddress, "10.7.7.7:1"), b.accept("10.0.0.3:80", "10.7.7.7:2")
	f.now += 3000
	first.read("step")
	cause := a.print()
	first.write("done")
	f.now -= 3000
	next.read("step")
	effect := b.print()
	if w := f.whole(); !w.event(effect).OrderUncertain {
		w.wantOrder(cause, effect)
	}
}
