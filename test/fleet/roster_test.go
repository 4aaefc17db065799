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

const oneOfTwoMachines = `checkpoint_every: 4s
machines: [{name: 10.99.0.1}]
clusters: [{name: us, recorders: 1, machines: [10.99.0.1]}]
hosts: [{name: us-1, cluster: us}]
processes:
  - {name: server, host: us-1, command: [$PEER, serve, server, "http://10.99.0.1:7001", "udp://10.99.0.1:7001"]}
`

// A second machine's agent joins, is killed, and is removed. A caller then runs there with no agent.
func TestTrafficFromARemovedHostIsNotSealed(t *testing.T) {
	t.Parallel()
	dir := t.ArtifactDir()
	us, _ := network(t, filepath.Join(dir, "us"))
	other, pid := network(t, filepath.Join(dir, "other"))
	us.ip(fmt.Sprint("link add eth0 type veth peer name eth0 netns ", pid), "addr add 10.99.0.1/24 dev eth0", "link set eth0 up")
	other.ip("addr add 10.99.0.2/24 dev eth0", "link set eth0 up")
	us.ok("keys", us.path("keys"))
	us.upFlags = []string{"--machine", "10.99.0.1", "--keys", us.path("keys")}
	us.start(strings.ReplaceAll(oneOfTwoMachines, "$PEER", program("peer")))

	run := func(args ...string) (out string, kill func()) {
		log, err := os.CreateTemp(other.dir, "out")
		us.must(err)
		defer log.Close()
		cmd := other.command(args...)
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		us.must(cmd.Start())
		kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
		t.Cleanup(kill)
		return log.Name(), kill
	}
	out, kill := run(program("reprise"), "agent", "--inventory", "self", "--config", us.path("fleet/config.yaml"), "--host", "us-2", "--cluster", "us",
		"--data-dir", other.path("data"), "--host-dir", other.path("host"))
	us.eventually("the agent is ready", func() bool { return strings.Contains(us.read(out), "msg=ready") })
	kill()
	us.eventually("the host is listed", func() bool { return strings.Contains(us.ok("hosts").stdout, "10.99.0.2") })
	us.ok("hosts", "remove", "us-2")

	// calls returns some time in which the server answered the caller.
	calls := func() span {
		from := next(2 * blur).To
		next(blur)
		before := strings.Count(us.read(out), "msg=heard")
		us.eventually("more calls", func() bool { return strings.Count(us.read(out), "msg=heard") > before+1 })
		return span{From: from, To: next(blur).To}
	}
	for _, target := range []string{"udp", "http"} {
		kill()
		out, kill = run(program("peer"), "call", "caller", target+"://10.99.0.1:7001")
		s := calls()
		us.eventually("a verdict", func() bool {
			states := us.states(s)
			return len(states) > 0 && !slices.Contains(states, "open") && us.states(span{From: s.To, To: s.To.Add(1)}) != nil
		})
		if refusal, a := us.refused(s); len(refusal.Absent) != 1 || string(refusal.Absent[0]) != `"10.99.0.2"` {
			t.Errorf("over %s: %v", target, a)
		}
	}

	us.ok("peers", "add", "batch", "10.99.0.2")
	w := us.pull(calls())
	type coverage struct {
		Hosts   []string
		Outside []string `json:"outside_peers"`
	}
	for _, a := range []answer{us.ok("check", w.path), us.ok("status")} {
		if got := one[coverage](us, a); !slices.Equal(got.Hosts, []string{"us-1"}) || !slices.Equal(got.Outside, []string{"10.99.0.2"}) {
			t.Errorf("got %+v from %v", got, a)
		}
	}
}
