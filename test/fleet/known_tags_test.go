//go:build knownissues && root

package fleet

import (
	"syscall"
	"testing"
	"time"
)

// callAfar records some calls from one machine to another.
func callAfar(us, eu *fleet, calls int) window {
	time.Sleep(2 * blur)
	from := time.Now()
	for i := range calls {
		eu.signal(syscall.SIGUSR1, eu.node("web"))
		eu.awaitSaying("web", "heard", i+1)
	}
	time.Sleep(2 * blur)
	return us.pull(since(from))
}

// S2 in journal/bugs. Nothing but the clocks orders what why cannot follow.
func TestKnownIssueAFirewallLeavesDeliveriesUnordered(t *testing.T) {
	t.Parallel()
	us, eu := startTwoMachines(t)
	eu.ip("rule add to 10.99.0.11 ipproto udp blackhole")
	if got := us.relationOfCall(callAfar(us, eu, 2), "web"); got != "before" {
		t.Errorf("why says %s of a call and its receipt", got)
	}
}

// N-tags-over-16-bytes in journal/bugs.
func TestKnownIssueTagsBetweenMachinesAreLarge(t *testing.T) {
	t.Parallel()
	us, eu := startTwoMachines(t)
	if checked := one[totals](us, us.ok("check", callAfar(us, eu, 30).path)); checked.TagBytes > 16*checked.Deliveries {
		t.Errorf("%d deliveries took %d bytes of tags", checked.Deliveries, checked.TagBytes)
	}
}

// K18 in journal/bugs.
func TestKnownIssueAFirstListenWaits(t *testing.T) {
	t.Parallel()
	us, _ := startTwoMachines(t)
	second := us.command(program("peer"), "serve", "second", "tcp://10.99.0.11:7002")
	second.Env = []string{"REPRISE_HOST=" + us.node("server").HostDir}
	began := time.Now()
	us.must(second.Start())
	t.Cleanup(func() { _, _ = second.Process.Kill(), second.Wait() })
	us.eventually("it listens", func() bool { return us.sockets("listening", "sport = :7002") == 1 })
	if took := time.Since(began); took > 1400*time.Millisecond {
		t.Errorf("it took %v to listen", took)
	}
}
