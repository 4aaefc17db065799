package conformance

import (
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestAServiceWithNoAgentRunsNothingAfterItsExit(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "no-agent")
	for _, build := range []binary{plain.stock, plain.shimmed} {
		// Stock Go too may be preempted in the instant before its exit, though not every time.
		var o outcome
		for try := 0; try < 10 && o.code != 7; try++ {
			c := command(t, "sh", "-c", `ulimit -n 60; exec "$0" abrupt`, build.path(t))
			c.Env = []string{abi.EnvHost + "=" + path}
			o = run(t, c)
		}
		o.expect(t, 7)
	}
}
