//go:build knownissues

package inspect_test

import "testing"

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
