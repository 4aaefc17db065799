package conformance

import (
	"bufio"
	"os"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/hostdir"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestALateAgentLearnsSinceWhenAServiceHasRun(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "host")
	must(t, openHost(t, path).Close())
	must(t, os.Chmod(path, 0o777)) // no service trusts such a folder
	c := command(t, plain.shimmed.path(t), "-for", "1h", "timers")
	c.Env = []string{abi.EnvHost + "=" + path}
	out, err := c.StdoutPipe()
	must(t, err)
	const second = 1_000_000
	before := fleettime.Monotonic() - second
	must(t, c.Start())
	defer func() {
		must(t, c.Process.Kill())
		_ = c.Wait() // it was killed
	}()
	_, err = bufio.NewReader(out).ReadString('\n')
	must(t, err)
	after := fleettime.Monotonic()
	if since, err := hostdir.RunningSince(path); err != nil || since < before || since > after {
		t.Errorf("got %d and %v, want a time from %d to %d", since, err, before, after)
	}
}
