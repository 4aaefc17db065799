//go:build knownissues

package inspect_test

import "testing"

// See journal/bugs/QM2-unread-request-goes-to-outside.md.
func TestKnownIssueALostDatagramOfAnUnconnectedSocketIsOutside(t *testing.T) {
	f := newSkewed(t)
	c, s := f.start("client", 0).bind(clientAddress), f.start("server", 0).bind(serverAddress)
	lost := c.write("first")
	c.write("second")
	s.read("second", sockaddr(clientAddress))
	f.whole().wantPeers("unknown", lost)
}
