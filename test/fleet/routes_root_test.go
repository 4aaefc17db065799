//go:build root

package fleet

import (
	"strings"
	"testing"

	"reprise.dev/reprise/test/needs"
)

// translated returns a fleet in a network of its own. There the server's address, 10.99.0.1, is also reached as 10.96.0.1,
// and as 10.96.0.2, which changes the client's address and port too. The public address 198.51.100.1 is translated like the first.
func translated(t *testing.T) *fleet {
	needs.Programs(t)
	f, _ := network(t, t.ArtifactDir())
	f.ip("addr add 10.99.0.1/32 dev lo", "addr add 10.99.0.2/32 dev lo", "route add default dev lo src 10.99.0.1")
	nft := f.command("nft", "-f", "-")
	nft.Stdin = strings.NewReader(`table ip routes {
	chain out { type nat hook output priority -100; ip daddr { 10.96.0.1, 10.96.0.2, 198.51.100.1 } dnat to 10.99.0.1; }
	chain leave { type nat hook postrouting priority 100; ct original ip daddr 10.96.0.2 snat to 10.99.0.2 fully-random; }
}
`)
	if out, err := nft.CombinedOutput(); err != nil {
		t.Fatalf("nft: %v: %s", err, out)
	}
	return f
}

func TestLinksAndFaultsCrossTranslatedAddresses(t *testing.T) {
	t.Parallel()
	routes := map[string]string{"public": "http://198.51.100.1:8000"}
	var private []string
	for name, ip := range map[string]string{"dnat": "10.96.0.1", "snat": "10.96.0.2"} {
		for protocol, port := range map[string]string{"http": "7001", "http2": "7001", "grpc": "7002", "stream": "7002"} {
			routes[name+protocol], private = protocol+"://"+ip+":"+port, append(private, name+protocol)
		}
	}
	r := translated(t).route("10.99.0.1", routes, spy)
	r.ok("peers", "add", "balancer", "10.96.0.2") // the summaries cannot pair its connections
	r.linksTruly(private)
	passed := testimonyOf(r.read(r.node("spy").Stdout))
	if len(passed) == 0 || len(passed.where("request", "."))+len(passed.where("reply", ".")) > 0 {
		t.Errorf("a public address must get requests with no tag, and got %v", passed[:min(3, len(passed))])
	}
	r.faultsKnowTheSender(private)
}
