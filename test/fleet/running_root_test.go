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
	"time"
)

func isAbsent(f *fleet, host string) bool {
	return slices.Contains(one[struct{ Absent []string }](f, f.ok("status")).Absent, host)
}

// D4: a machine is cut off from its recorder, and a copy of its disk boots. Its service talks to nobody.
func TestAReplacedMachineThatReachesOnlyItsPeersIsAwaited(t *testing.T) {
	t.Parallel()
	dir := t.ArtifactDir()
	us, _ := network(t, filepath.Join(dir, "us"))
	old, pid := network(t, filepath.Join(dir, "old"))
	us.ip(fmt.Sprint("link add eth0 type veth peer name eth0 netns ", pid), "addr add 10.99.0.1/24 dev eth0", "link set eth0 up")
	old.ip("addr add 10.99.0.2/24 dev eth0", "link set eth0 up")
	us.ok("keys", us.path("keys"))
	us.upFlags = []string{"--machine", "10.99.0.1", "--keys", us.path("keys")}
	us.start(strings.ReplaceAll(oneOfTwoMachines, "$PEER", program("peer")))

	run := func(on *fleet, args ...string) *os.Process {
		out, err := os.CreateTemp(on.dir, "out")
		us.must(err)
		defer out.Close()
		cmd := on.command(args...)
		cmd.Env = []string{"REPRISE_HOST=" + on.path("host"), "REPRISE_PROCESS=quiet"}
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = out, out, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		us.must(cmd.Start())
		t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		us.eventually(args[1]+" is ready", func() bool { return strings.Contains(us.read(out.Name()), "msg=ready") })
		return cmd.Process
	}
	agent := func(on *fleet) *os.Process {
		return run(on, program("reprise"), "agent", "--config", us.path("fleet/config.yaml"), "--host", "web", "--cluster", "us",
			"--data-dir", on.path("data"), "--host-dir", on.path("host"))
	}
	first := agent(old)
	run(old, program("peer"), "await", "quiet", "tcp://127.0.0.1:1")
	began := time.Now()
	us.eventually("its time is sealed", func() bool { return sealedThrough(us).After(began) })

	cut := old.command("nft", "-f", "-")
	cut.Stdin = strings.NewReader("table ip t {\nchain c {\ntype filter hook output priority 0\nip protocol tcp drop\n}\n}\n")
	if out, err := cut.CombinedOutput(); err != nil {
		t.Fatalf("nft: %v: %s", err, out)
	}
	us.must(first.Signal(syscall.SIGSTOP))
	us.eventually("the disk is copied", func() bool {
		return os.RemoveAll(us.path("data")) == nil && os.CopyFS(us.path("data"), os.DirFS(old.path("data"))) == nil
	})
	us.must(first.Signal(syscall.SIGCONT))
	agent(us)
	// The two share a kernel here, so the copy's agent also makes a hole for the service. Only the notice makes a host absent.
	us.eventually("the first machine is absent", func() bool { return isAbsent(us, "web") })
}

const hostsWithQuietServices = `
checkpoint_every: 2s
clusters: [{name: us, recorders: 1}]
hosts: [{name: web, cluster: us}, {name: other, cluster: us}]
processes:
  - {name: quiet, host: web, command: [$PEER, await, quiet, "tcp://127.0.0.1:1"]}
`

// A1: a host is removed while it is paused. Its service then runs on with no agent, and talks to nobody.
func TestARemovedHostWhoseServiceRunsOnIsAwaited(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.start(strings.ReplaceAll(hostsWithQuietServices, "$PEER", program("peer")))
	began := time.Now()
	f.eventually("time is sealed", func() bool { return sealedThrough(f).After(began) })
	service, agent := f.node("quiet"), f.node("agent-web")
	f.signal(syscall.SIGSTOP, service, agent)
	defer f.signal(syscall.SIGCONT, service, agent)
	f.ok("hosts", "remove", "web")
	removed := time.Now()
	f.eventually("time is sealed without the host", func() bool { return sealedThrough(f).After(removed) })

	f.signal(syscall.SIGCONT, service)
	f.eventually("the host is absent", func() bool { return isAbsent(f, "web") })

	f.signal(syscall.SIGCONT, agent)
	back := time.Now()
	f.eventually("time is sealed with the host", func() bool { return sealedThrough(f).After(back) })
	f.pull(since(began))
}
