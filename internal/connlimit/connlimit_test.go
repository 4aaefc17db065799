package connlimit

import (
	"net"
	"testing"

	"reprise.dev/reprise/internal/must"
)

func TestAConnectionDisplacesOnlyItsOwnGroupsOldest(t *testing.T) {
	l := New(must.Get(net.Listen("tcp", "127.0.0.1:0")), 1)
	defer l.Close()
	accept := func() *Conn {
		peer := must.Get(net.Dial("tcp", l.Addr().String()))
		t.Cleanup(func() { _ = peer.Close() })
		return must.Get(l.Accept()).(*Conn)
	}
	known := accept()
	known.Assign("host", 1)
	older, newer := accept(), accept()
	for i, conn := range []*Conn{known, older, newer} {
		if _, err := conn.Write([]byte("x")); (err != nil) != (conn == older) {
			t.Errorf("writing to connection %d: %v", i, err)
		}
		_ = conn.Close()
	}
	if len(l.groups) > 0 {
		t.Errorf("closed connections still count: %v", l.groups)
	}
}

func TestAFloodDisplacesOnlyItsOwnAddresssConnections(t *testing.T) {
	l := New(must.Get(net.Listen("tcp", "127.0.0.1:0")), 4)
	defer l.Close()
	accept := func(from byte) net.Conn {
		peer := must.Get((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, from)}}).Dial("tcp", l.Addr().String()))
		conn := must.Get(l.Accept())
		t.Cleanup(func() { _, _ = peer.Close(), conn.Close() })
		return conn
	}
	honest := accept(2)
	for range 20 {
		accept(3)
	}
	must.Get(honest.Write([]byte("x")))
}
