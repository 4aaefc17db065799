//go:build root

package conformance

import (
	"os"
	"testing"
)

// The client's clock is a second ahead, and it is killed before it has written anything.
func TestAKilledProcessIsStoredBeforeItsPeerFindsTheEnd(t *testing.T) {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	r.start("server", sockets.shimmed.path(t), "killed", "server")
	r.start("client", r.secondAhead(), "killed", "client")
	_ = r.processes["client"].Wait() // it kills itself
	delete(r.processes, "client")
	must(t, os.WriteFile(r.in("work/done"), nil, 0o600))
	r.wait(0)
	r.ordersTheTwoLines(events)
}
