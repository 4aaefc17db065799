//go:build knownissues

package fleet

import (
	"fmt"
	"strings"
	"testing"
)

func TestKnownIssueAFaultMissesASenderWithNoTags(t *testing.T) {
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.start(fmt.Sprintf(`
clusters: [{name: us, recorders: 1}]
hosts: [{name: us-1, cluster: us}]
processes:
  - {name: server, host: us-1, command: [%[1]s, server, %[2]q]}
  - {name: client, host: us-1, command: [%[1]s, client, %[2]q]}
`, program("sharedport"), loopback()+".1:7000"))
	statuses := func() []string {
		for _, n := range f.services() {
			if n.Name == "client" {
				return strings.Fields(string(f.read(n.Stdout)))
			}
		}
		return nil
	}
	f.eventually("the client is answered", func() bool { return len(statuses()) > 0 })
	f.ok("fault", "apply", f.faultFile("{kind: error, from: client, to: server, for: 1h}"))
	later := len(statuses()) + 20
	f.eventually("the client calls again", func() bool { return len(statuses()) > later })
	if got := statuses()[later]; got != "503" {
		t.Errorf("a call that the fault names was answered with %s", got)
	}
}
