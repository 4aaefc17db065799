//go:build knownissues

package connlimit

import (
	"net"
	"testing"

	"reprise.dev/reprise/internal/must"
)

func TestKnownIssueAFloodThroughOneGatewayDisplacesANewConnection(t *testing.T) {
	l := New(must.Get(net.Listen("tcp", "127.0.0.1:0")), 4)
	defer l.Close()
	accept := func() net.Conn {
		peer, conn := must.Get(net.Dial("tcp", l.Addr().String())), must.Get(l.Accept())
		t.Cleanup(func() { _, _ = peer.Close(), conn.Close() })
		return conn
	}
	honest := accept()
	for range 4 {
		accept()
	}
	if _, err := honest.Write([]byte("x")); err != nil {
		t.Errorf("it was closed before it could show a certificate: %v", err)
	}
}
