//go:build knownissues

package fleet

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// behindSNAT starts a server, and a client in one of the roles of the program sharedport that reaches it by a relay.
func behindSNAT(t *testing.T, network, role, answer string) *fleet {
	t.Parallel()
	f, ip := &fleet{T: t, dir: t.ArtifactDir()}, loopback()+".1"
	if network == "udp" {
		f.relayDatagrams(ip+":8000", ip+":7000")
	} else {
		f.relay(network, ip+":8000", ip+":7000")
	}
	f.start(fmt.Sprintf(`
clusters: [{name: us, recorders: 1}]
hosts: [{name: us-1, cluster: us}]
processes:
  - {name: server, host: us-1, command: [%[1]s, server, "%[2]s:7000", a]}
  - {name: client, host: us-1, command: [%[1]s, %[3]s, "%[2]s:8000"]}
`, program("sharedport"), ip, role))
	f.eventually("the server answers", func() bool { return slices.Contains(f.words("client"), answer) })
	return f
}

// Every connection has the same request, so no two ends can be paired.
func TestKnownIssueARecordedSenderBehindSNATIsShownAsOutside(t *testing.T) {
	f := behindSNAT(t, "tcp", "manual", "200a")
	from := time.Now()
	f.outcomes("client")
	reads := list[linked](f, f.ok("events", f.pull(since(from)).path, "--kind", "read", "--process", "server"))
	if len(reads) == 0 {
		t.Fatal("the server read nothing")
	}
	if outside := slices.DeleteFunc(slices.Clone(reads), func(m linked) bool { return m.Peer != "outside" }); len(outside) > 0 {
		t.Errorf("%d of %d reads from a recorded client are shown as from outside", len(outside), len(reads))
	}
}
