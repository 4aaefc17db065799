//go:build root

package conformance

import (
	"os"
	"testing"
)

// Its 127.0.0.1 is not its neighbours', so it must not believe the host's listeners. A Unix socket
// is the one way to reach it, and would be tagged if it did.
func TestAProcessInAnotherNetworkHasOnlyOutsidePeers(t *testing.T) {
	t.Parallel()
	p := named("unix")
	p.from.build(t)
	r := record(t, usual)
	wrapper := r.in("apart")
	must(t, os.WriteFile(wrapper, []byte("#!/bin/sh\nexec unshare --net "+p.from.shimmed.path(t)+` "$@"`), 0o700))
	r.start("server", wrapper, p.name, "server")
	r.start("client", p.from.shimmed.path(t), p.name, "client")
	r.wait(0)
	w := r.finish()
	r.replays(w, "server", "client")
	for _, process := range w.Processes {
		if regenerates(t, w, process) {
			t.Errorf("%s took tagged bytes from another network", process.Name)
		}
	}
}
