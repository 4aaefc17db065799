package roster

import (
	"net/netip"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
)

func TestOnlyAPeerThatCannotBeAProxyIsAServer(t *testing.T) {
	r := Roster{Addresses: Addresses{{Host: "a", Prefix: netip.MustParsePrefix("10.0.0.1/32")}}}
	for _, n := range []struct {
		name, address string
		route         bool
		until         int64
	}{
		{name: "payments", address: "10.1.0.1:443"},
		{name: "withdrawn", address: "10.1.0.2:443", until: 5},
		{name: "proxy", address: "10.2.0.1:80"}, {name: "proxies", address: "10.2.0.0/24"},
		{name: "balancer", address: "10.3.0.1:80", route: true},
		{name: "in a route", address: "10.96.0.9:80"}, {name: "services", address: "10.96.0.0/12", route: true},
		{name: "on a host", address: "10.0.0.1:80"},
		{name: "on loopback", address: "127.0.0.1:80"},
		{name: format.ServicePrefix + "ingress", address: "10.4.0.1:80"},
		{name: "search", address: "10.5.0.1:9200"}, {name: "once a range", address: "10.5.0.0/24", until: 5},
	} {
		address, err := format.ParseEndpoint(n.address)
		if err != nil {
			t.Fatal(err)
		}
		r.PeerNames = append(r.PeerNames, format.PeerName{Name: n.name, Address: address, Added: 1, Until: n.until, Route: n.route})
	}
	heard, err := Decode(r.Outline().Encode())
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range []Roster{r, heard} {
		var names []string
		for _, n := range r.Servers() {
			names = append(names, n.Name)
		}
		if want := []string{"payments", "search"}; !slices.Equal(names, want) {
			t.Errorf("the servers are %q, want %q", names, want)
		}
	}
}
