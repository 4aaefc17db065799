package conformance

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// No seal awaits a host until its first agent has joined, so a service that ran sooner would be left out.
func TestAServiceThatStartsJustBeforeItsFirstAgentIsRecordedFromItsStart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	path := filepath.Join(dir, "host")
	removeNotes(t, path)
	out, err := os.Create(filepath.Join(dir, "out"))
	must(t, err)
	defer out.Close()
	c := command(t, plain.shimmed.path(t), "closer")
	c.Env, c.Stdout, c.Stderr = []string{abi.EnvHost + "=" + path}, out, out
	must(t, c.Start())
	for start := time.Now(); ; time.Sleep(time.Millisecond) {
		if said := read(t, out.Name()); said != "" || time.Since(start) > patience {
			t.Fatalf("the service did not wait for its agent: %s", said)
		}
		if strings.HasPrefix(read(t, fmt.Sprintf("/proc/%d/syscall", c.Process.Pid)), fmt.Sprint(unix.SYS_NANOSLEEP, " ")) {
			break
		}
	}
	must(t, c.Process.Signal(syscall.SIGSTOP)) // it counts its sleeps, so a slow test does not use up its patience
	d := openHost(t, path)
	must(t, c.Process.Signal(syscall.SIGCONT))
	must(t, c.Wait())

	rings, _, err := d.List()
	must(t, err)
	if said := read(t, out.Name()); len(rings) != 1 || sighted(t, d) || strings.Contains(said, "reprise:") {
		t.Errorf("the service was not recorded: it left %d rings, and said %q", len(rings), said)
	}
}
