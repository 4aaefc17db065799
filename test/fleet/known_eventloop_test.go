//go:build knownissues

package fleet

import (
	"fmt"
	"testing"
	"time"
)

func TestKnownIssueALinkMissesAOneShotEpollEntry(t *testing.T) {
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.start(fmt.Sprintf(`
clusters: [{name: us, recorders: 1}, {name: eu, recorders: 1}]
links: [{between: [us, eu], delay: 200ms}]
hosts: [{name: us-1, cluster: us}, {name: eu-1, cluster: eu}]
processes:
  - {name: server, host: us-1, command: [%[1]s, oneshot, %[2]q]}
  - {name: client, host: eu-1, command: [%[1]s, client, %[2]q]}
`, program("eventloop"), loopback()+".1:7000"))
	answers := func() testimony { return testimonyOf(f.read(f.node("client").Stdout)).where("took", ".") }
	f.eventually("the client is answered", func() bool { return len(answers()) > 5 })
	if all := answers(); len(all.atLeast("took", 390*time.Millisecond)) < len(all) {
		t.Errorf("across the link and back: %v", all)
	}
}
