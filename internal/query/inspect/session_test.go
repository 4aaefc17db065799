package inspect_test

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// Both addresses are translated.
func TestEqualTLSRecordsAreLinkedIfAHeaderNamesTheirClient(t *testing.T) {
	const record = "\x17\x03\x03" + longText
	for _, named := range []bool{true, false} {
		f := newSkewed(t)
		client, server := f.start("client", second), f.start("server", 0)
		c, s := client.dial(clientAddress, "10.96.0.1:443"), server.accept(serverAddress, "10.9.9.9:1234")
		write, read := c.write(record), s.read(record)
		if !named {
			f.whole().wantNoLink(read)
			continue
		}
		server.do(abi.Record{Kind: abi.Deliver, Op: abi.OpDeliver, Flags: abi.Headed, FD: s.fd, Conn: s.conn, Peer: uint64(client.ID), Stream: 1 << 32, Data: []byte("GET /")})
		f.whole().wantLink(write, read)
	}
}
