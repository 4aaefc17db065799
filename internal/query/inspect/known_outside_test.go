//go:build knownissues

package inspect_test

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// See journal/bugs/N-large-head-is-outside.md.
func TestKnownIssueALargeHeadWithARewrittenPathIsOutside(t *testing.T) {
	f := newSkewed(t)
	c, s := f.start("client", 0).dial(clientAddress, relayAddress), f.start("server", 0).accept(serverAddress, "10.0.0.9:50000")
	sent := c.do(abi.Record{Kind: abi.Send, FD: c.fd, Conn: c.conn, Data: []byte("GET /api/page")})
	taken := s.do(abi.Record{Kind: abi.Deliver, FD: s.fd, Conn: s.conn, Data: []byte("GET /page")})
	f.whole().wantPeers("unknown", sent, taken)
}
