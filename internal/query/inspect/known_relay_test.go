//go:build knownissues

package inspect_test

import "testing"

// See journal/bugs/N-relay-takes-a-clients-port.md. The relay passes on the first connection from the port of the second.
func TestKnownIssueARelayAtItsClientsAddressLooksLikeDNAT(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", 0), f.start("server", 0)
	client.dial("10.0.0.1:40000", "10.0.0.1:8000").write("ping")
	client.dial("10.0.0.1:40001", "10.0.0.1:8000").write("ping")
	read := server.accept(serverAddress, "10.0.0.1:40001").read("ping")
	server.accept(serverAddress, "10.0.0.1:40002").read("ping")
	f.whole().wantNoLink(read)
}
