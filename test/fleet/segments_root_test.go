//go:build root

package fleet

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// The readers are on another machine. Tags reach one of its addresses, and a firewall keeps them from the other.
func TestSegmentedDatagramsBetweenMachinesAreLinkedOrUnknown(t *testing.T) {
	t.Parallel()
	us, eu := linkedMachines(t, "10.99.0.11", "10.99.0.12")
	eu.ip("rule add priority 1 to 10.99.0.12 ipproto udp dport 7002 lookup main", "rule add priority 2 to 10.99.0.12 ipproto udp blackhole")
	upOnBoth(t, us, eu, fmt.Sprintf(`checkpoint_every: 4s
machines: [{name: 10.99.0.1}, {name: 10.99.0.2}]
clusters: [{name: us, recorders: 1, machines: [10.99.0.1]}, {name: eu, recorders: 1, machines: [10.99.0.2]}]
hosts: [{name: us-1, cluster: us}, {name: eu-1, cluster: eu}]
processes:
  - {name: open, host: us-1, command: [%[1]s, read, plain, "10.99.0.11:7001"]}
  - {name: walled, host: us-1, command: [%[1]s, read, plain, "10.99.0.12:7002"]}
  - {name: control, host: eu-1, command: [%[1]s, send, control, "10.99.0.11:7001"]}
  - {name: option, host: eu-1, command: [%[1]s, send, option, "10.99.0.12:7002"]}
`, program("segments")))
	us.awaitLines("open", "-a", 1)
	us.eventually("the partition of the walled reader is refused", func() bool {
		defer us.ok("fault", "clear")
		return strings.Contains(us.run("fault", "apply", us.faultFile("{kind: partition, between: [option, walled]}")).stderr, "would spare")
	})
	us.awaitLines("open", "-a", 60) // a new port has no tags at first
	s := span{From: time.Now()}
	us.awaitLines("open", "-a", 20)
	s.To = time.Now()
	w := us.pull(s)
	linked := 0
	for _, e := range us.deliveriesOf(w, s, "control-") {
		if e.Peer == "control" && e.SentAt != "" {
			linked++
		} else if e.Peer != "unknown" { // as when its tag is late
			t.Fatalf("a delivery with tags is %+v", e)
		}
	}
	if linked == 0 {
		t.Error("no delivery with tags is linked")
	}
	for _, e := range us.deliveriesOf(w, s, "option-") {
		if e.Peer != "option" && e.Peer != "unknown" {
			t.Fatalf("a delivery behind the firewall is %+v", e)
		}
	}
}
