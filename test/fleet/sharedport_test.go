package fleet

import (
	"fmt"
	"strings"
	"testing"
)

func TestApplyWarnsOfAListenerThatGetsNoTags(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.start(fmt.Sprintf(`
clusters: [{name: us, recorders: 1}]
hosts: [{name: us-1, cluster: us}]
processes:
  - {name: server, host: us-1, command: [%[1]s, server, %[2]q]}
  - {name: client, host: us-1, command: [%[1]s, client, %[2]q]}
`, program("sharedport"), loopback()+".1:7000"))
	f.eventually("the client is answered", func() bool { return f.read(f.node("client").Stdout) != "" })
	warns := func(fault string) bool {
		defer f.ok("fault", "clear")
		return strings.Contains(f.ok("fault", "apply", f.faultFile(fault)).stderr, "spares some connections: on us-1")
	}
	// A busy host may be too slow to confirm a fault, so each is applied until it has.
	for _, fault := range []string{"{kind: error, from: client, to: server}", "{kind: drop, from: server, to: client}", "{kind: partition, between: [client, server]}"} {
		f.eventually(fault+" is warned of", func() bool { return warns(fault) })
	}
	for _, fault := range []string{"{kind: error, to: server}", "{kind: error, from: outside, to: server}", "{kind: error, from: client, to: client}"} {
		if warns(fault) {
			t.Errorf("%s spares nothing, and is warned of", fault)
		}
	}
}
