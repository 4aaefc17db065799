//go:build root

package fleet

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// S4: a new machine reaches the fleet's services, and its agent reaches no recorder.
func TestANewHostThatReachesOnlyItsPeersIsAwaited(t *testing.T) {
	t.Parallel()
	dir := t.ArtifactDir()
	us, _ := network(t, filepath.Join(dir, "us"))
	other, pid := network(t, filepath.Join(dir, "other"))
	us.ip(fmt.Sprint("link add eth0 type veth peer name eth0 netns ", pid), "addr add 10.99.0.1/24 dev eth0", "link set eth0 up")
	other.ip("addr add 10.99.0.2/24 dev eth0", "link set eth0 up")
	us.ok("keys", us.path("keys"))
	us.upFlags = []string{"--machine", "10.99.0.1", "--keys", us.path("keys")}
	us.start(strings.ReplaceAll(oneOfTwoMachines, "$PEER", program("peer")))

	// The new machine has no route to the address that its config gives for the recorder.
	astray := us.path("fleet/astray.yaml")
	us.must(os.WriteFile(astray, []byte(strings.ReplaceAll(us.read(us.path("fleet/config.yaml")), "10.99.0.1", "10.98.0.1")), 0o600))
	run := func(args ...string) (out string) {
		log, err := os.CreateTemp(other.dir, "out")
		us.must(err)
		defer log.Close()
		cmd := other.command(args...)
		cmd.Env = []string{"REPRISE_HOST=" + other.path("host"), "REPRISE_PROCESS=caller"}
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		us.must(cmd.Start())
		t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		return log.Name()
	}
	run(program("reprise"), "agent", "--config", astray, "--host", "us-2", "--cluster", "us", "--data-dir", other.path("data"), "--host-dir", other.path("host"))
	us.eventually("the host folder is made", func() bool { return us.read(other.path("host/host")) != "" })
	out := run(program("peer"), "call", "caller", "http://10.99.0.1:7001")
	us.eventually("the caller is answered", func() bool { return strings.Contains(us.read(out), "msg=heard") })

	type host struct{ Name, State string }
	us.eventually("the host is listed", func() bool { return slices.Contains(list[host](us, us.ok("hosts")), host{"us-2", "expected"}) })
	s := next(2 * blur)
	us.eventually("a verdict", func() bool {
		states := us.states(s)
		return len(states) > 0 && !slices.Contains(states, "open") && us.states(span{From: s.To, To: s.To.Add(1)}) != nil
	})
	if refusal, a := us.refused(s); len(refusal.Absent) != 1 || string(refusal.Absent[0]) != `"us-2"` {
		t.Error(a)
	}
}
