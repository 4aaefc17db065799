//go:build root

package fleet

import (
	"strings"
	"syscall"
	"testing"
)

// No tag gets through, so only the pairing of the two ends can order a call and its receipt.
func TestDeliveriesAreOrderedBehindAFirewall(t *testing.T) {
	t.Parallel()
	us, eu := startTwoMachines(t)
	eu.ip("rule add to 10.99.0.11 ipproto udp blackhole")
	w := callAfar(us, eu, 2)
	if got := us.relationOfCall(w, "web"); got != "before, with no tag" {
		t.Errorf("why says %s of a call and its receipt", got)
	}
	type coverage struct {
		Outside []string `json:"outside_peers"`
	}
	if got := one[coverage](us, us.ok("check", w.path)); len(got.Outside) > 0 {
		t.Errorf("every peer is recorded, and the outside peers are %q", got.Outside)
	}
	us.ok("replay", w.path)
}

func TestAFaultIsRefusedBehindAFirewall(t *testing.T) {
	t.Parallel()
	us, eu := startTwoMachines(t)
	eu.ip("rule add to 10.99.0.11 ipproto udp blackhole")
	eu.signal(syscall.SIGUSR1, eu.node("web"))
	eu.awaitSaying("web", "heard", 1)
	// It is applied until both agents have reported the connection.
	us.eventually("the fault is refused", func() bool {
		defer us.ok("fault", "clear")
		return strings.Contains(us.run("fault", "apply", us.faultFile("{kind: error, from: web, to: server}")).stderr, "would spare some connections")
	})
}
