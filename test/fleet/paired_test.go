//go:build root

package fleet

import (
	"slices"
	"strings"
	"syscall"
	"testing"
)

// No UDP tag gets through. The header links a call and its receipt, and only the pairing of the two ends can name who wrote a read.
func TestDeliveriesAreOrderedBehindAFirewall(t *testing.T) {
	t.Parallel()
	us, eu := startTwoMachines(t)
	eu.ip("rule add to 10.99.0.11 ipproto udp blackhole")
	w := callAfar(us, eu, 2)
	if got := us.relationOfCall(w, "web"); got != "before" {
		t.Errorf("why says %s of a call and its receipt", got)
	}
	type read struct{ Peer, Tag string }
	if reads := list[read](us, us.ok("events", w.path, "--kind", "read", "--process", "server")); !slices.Equal(slices.Compact(reads), []read{{"web", "none"}}) {
		t.Errorf("the server's reads are %v", reads)
	}
	type coverage struct {
		Outside []string `json:"outside_peers"`
	}
	if got := one[coverage](us, us.ok("check", w.path)); len(got.Outside) > 0 {
		t.Errorf("every peer is recorded, and the outside peers are %q", got.Outside)
	}
	us.ok("replay", w.path)
}

func TestBehindAFirewallAFaultFiresOrIsRefused(t *testing.T) {
	t.Parallel()
	us, eu := startTwoMachines(t)
	us.ip("addr add 10.99.0.12/24 dev eth0")
	eu.ip("rule add to 10.99.0.11 ipproto udp blackhole", "rule add to 10.99.0.12 ipproto udp blackhole")
	us.startBeside("server", "lines", "serve", "10.99.0.12")
	eu.startBeside("web", "talker", "call", "talker", "raw=tcp://10.99.0.12:7003")
	eu.signal(syscall.SIGUSR1, eu.node("web"))
	eu.awaitSaying("web", "heard", 1)
	// It is applied until both agents have reported the connection.
	us.eventually("the fault on a raw stream is refused", func() bool {
		defer us.ok("fault", "clear")
		return strings.Contains(us.run("fault", "apply", us.faultFile("{kind: reset, from: talker, to: lines}")).stderr, "would spare some connections")
	})

	us.ok("fault", "apply", us.faultFile("{kind: error, from: web, to: server, for: 1h}"))
	eu.signal(syscall.SIGUSR1, eu.node("web"))
	eu.eventually("the fault on HTTP fires", func() bool { return strings.Contains(eu.read(eu.node("web").Stdout), "an injected fault") })
}
