//go:build knownfaults

package promises

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"testing"
	"time"
)

// A mild storm on three sites, in which most calls pass DNAT or SNAT, and links are cut or lose packets.
// Only HTTP and gRPC pass SNAT, since no other protocol is linked across it.
func TestKnownFaultStormThroughNAT(t *testing.T) {
	onSites(t, func(s *sites) {
		s.translate()
		c := s.load(recorded, "grpc", "tcp", "dnat http", "dnat grpc", "dnat tcp", "snat http", "snat grpc")
		w, checkHistories := s.watch(), s.watchHistories(c)
		storm{fleet: s.fleet, client: c, links: s.cableFaults()}.blow()
		stormy := span{From: s.began, To: now()}
		spans := s.awaitWhole()
		c.stop()
		w.stop()
		checkHistories()
		s.auditAll(spans, w, c)
		s.checkHistories(c, stormy, 10)
	})
}

// translate makes each site map the dnat subnet to the sites' addresses. The bridge does so for the snat subnet, and hides the caller too.
func (s *sites) translate() {
	const bridge, gateway = "10.99.0.254", "10.99.0.253"
	dnat := func(translation string) string {
		return fmt.Sprintf("ip daddr 10.%d.0.0/24 dnat ip prefix to 10.99.0.0/24", translatedSubnets[translation])
	}
	s.batch(exec.Command("ip", "-batch", "-"), "addr add "+gateway+"/24 dev bridge0")
	s.batch(exec.Command("sh", "-e"), "cd /proc/sys/net/ipv4", "echo 1 >ip_forward", "echo 0 >conf/all/send_redirects", "echo 0 >conf/bridge0/send_redirects")
	s.batch(exec.Command("nft", "-f", "-"),
		"add table ip nat",
		"add chain ip nat before { type nat hook prerouting priority -100; }",
		"add chain ip nat after { type nat hook postrouting priority 100; }",
		"add rule ip nat before "+dnat("snat"),
		"add rule ip nat after ct status dnat snat to "+gateway+" fully-random")
	for _, site := range clusters {
		s.batch(exec.Command("ip", "-batch", "-"), "link set cable-"+site+" type bridge_slave hairpin on")
		s.batch(s.inside(site, "ip", "-batch", "-"), "route add default via "+bridge)
		s.batch(s.inside(site, "nft", "-f", "-"),
			"add table ip nat",
			"add chain ip nat output { type nat hook output priority -100; }",
			"add rule ip nat output "+dnat("dnat"))
	}
	for name, address := range map[string]string{"gateway": gateway, "translated": fmt.Sprintf("10.%d.0.0/24", translatedSubnets["snat"])} {
		if o := s.ask("peers", "add", name, address); o.code != 0 {
			s.Fatal(o)
		}
	}
	// An agent cannot say where the connections went that came and went while it was down.
	if o := s.ask("peers", "add", "--route", "services", fmt.Sprintf("10.%d.0.0/24", translatedSubnets["dnat"])); o.code != 0 {
		s.Fatal(o)
	}
}

func (s *sites) cableFaults() deck {
	return deck{
		"cut cable": func(_ *rand.Rand, n node, d time.Duration) {
			s.cable(n.Cluster, "down")
			time.Sleep(d)
			s.cable(n.Cluster, "up")
		},
		"lose packets": func(_ *rand.Rand, n node, d time.Duration) {
			s.batch(s.inside(n.Cluster, "nft", "-f", "-"),
				"add table ip loss",
				"add chain ip loss input { type filter hook input priority 0; }",
				"add rule ip loss input iif eth0 numgen random mod 10 == 0 drop")
			time.Sleep(2 * d)
			s.batch(s.inside(n.Cluster, "nft", "-f", "-"), "delete table ip loss")
		},
	}
}
