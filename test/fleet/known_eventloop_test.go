//go:build knownissues

package fleet

import (
	"fmt"
	"testing"
)

func TestKnownIssueAFaultMissesAnExclusiveEpollEntry(t *testing.T) {
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.start(fmt.Sprintf(`
clusters: [{name: us, recorders: 1}]
hosts: [{name: us-1, cluster: us}]
processes:
  - {name: server, host: us-1, command: [%[1]s, exclusive, %[2]q]}
  - {name: client, host: us-1, command: [%[1]s, client, %[2]q]}
`, program("eventloop"), loopback()+".1:7000"))
	said := func() testimony { return testimonyOf(f.read(f.node("client").Stdout)) }
	f.eventually("the client is answered", func() bool { return len(said()) > 0 })
	f.ok("fault", "apply", f.faultFile("{kind: reset, to: server, for: 1h}"))
	later := len(said()) + 10
	f.eventually("the client asks again", func() bool { return len(said()) > later })
	if len(said().where("ended", ".")) == 0 {
		t.Error("no connection was reset")
	}
}
