//go:build root

package fleet

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

const hostsBesideANamespace = `
checkpoint_every: 2s
clusters: [{name: us, recorders: 1}]
hosts: [{name: tcp, cluster: us}, {name: udp, cluster: us}, {name: caller, cluster: us}, {name: asker, cluster: us},
  {name: translated, cluster: us}, {name: pod, cluster: us}, {name: apart, cluster: us}]
processes:
  - {name: tcp, host: tcp, command: [$PEER, serve, tcp, "tcp://10.97.0.1:7001"]}
  - {name: udp, host: udp, command: [$PEER, serve, udp, "udp://:7002"]}
  - {name: caller, host: caller, command: [$PEER, call, caller, "tcp://10.97.0.2:7003"]}
  - {name: asker, host: asker, command: [$PEER, call, asker, "udp://10.97.0.2:7004"]}
  - {name: translated, host: translated, command: [$PEER, serve, translated, "tcp://10.97.0.1:7005"]}
  - {name: pod, host: pod, command: [/bin/sh, -c, "exec $ENTER $PEER serve pod tcp://127.0.0.1:7007"]}
  - {name: apart, host: apart, command: [$PEER, serve, apart, "tcp://10.97.0.1:7006", "tcp://127.0.0.1:7003"]}
`

// S4: services with no agent run in another network namespace of the fleet's machine, as containers do. An
// outside client there calls the last host.
func TestAServiceWithNoAgentInAnotherNamespaceIsAHole(t *testing.T) {
	t.Parallel()
	dir := t.ArtifactDir()
	f, _ := network(t, filepath.Join(dir, "us"))
	other, pid := network(t, filepath.Join(dir, "other"))
	f.ip(fmt.Sprint("link add eth0 type veth peer name eth0 netns ", pid), "addr add 10.97.0.1/24 dev eth0", "addr add 10.96.0.1/24 dev eth0", "link set eth0 up")
	other.ip("addr add 10.97.0.2/24 dev eth0", "addr add 10.96.0.2/24 dev eth0", "link set eth0 up")
	translate := f.command("nft", "-f", "-")
	translate.Stdin = strings.NewReader("table ip t {\nchain c {\ntype nat hook prerouting priority -100\ntcp dport 80 dnat to 10.97.0.1:7005\n}\n}\n")
	if out, err := translate.CombinedOutput(); err != nil {
		t.Fatalf("nft: %v: %s", err, out)
	}
	fill := strings.NewReplacer("$PEER", program("peer"), "$ENTER", strings.Join(other.within, " ")).Replace
	f.start(fill(hostsBesideANamespace))

	run := func(in *fleet, command string, env ...string) *exec.Cmd {
		cmd := in.command("/bin/sh", "-c", "ulimit -n 60; exec "+fill(command)) // the limit rules out recording at once
		cmd.Env, cmd.SysProcAttr = append(env, "PATH="+os.Getenv("PATH")), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		f.must(cmd.Start())
		t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		return cmd
	}
	noAgent, strays := "REPRISE_HOST="+f.path("no-agent"), map[string]*exec.Cmd{}
	for host, command := range map[string]string{
		"tcp":        "$PEER call stray tcp://10.97.0.1:7001",
		"udp":        "$PEER call stray udp://10.97.0.1:7002",
		"caller":     "$PEER serve stray tcp://:7003",
		"asker":      "$PEER serve stray udp://:7004",
		"translated": "$PEER call stray tcp://10.96.0.1:80",
		"pod":        "$PEER call stray tcp://127.0.0.1:7007",
	} {
		strays[host] = run(other, command, noAgent)
	}
	// This stray's connections have the addresses of the first client's, in another namespace.
	run(other, "$PEER call stray tcp://127.0.0.1:7003", noAgent)
	run(f, "$PEER call client tcp://127.0.0.1:7003")
	for host := range strays {
		f.eventually(host+" has heard from its stray", func() bool { return strings.Contains(f.read(f.node(host).Stdout), "hello from stray") })
	}
	f.eventually("the client is heard", func() bool { return strings.Contains(f.read(f.node("apart").Stdout), "hello from client") })

	// A refusal comes with the first hole, so one for a fresh second would lack the hosts whose agents are behind.
	holes, met := "", time.Now()
	namesAll := func(s span) bool {
		refusal, _ := f.refused(s, "--wait", "30s")
		holes = fmt.Sprintf("%s", refusal.Holes)
		for _, stray := range strays {
			if !strings.Contains(holes, fmt.Sprintf("pid %d ", stray.Process.Pid)) {
				return false
			}
		}
		return true
	}
	f.eventually("each host but one has a hole that names its stray", func() bool { return namesAll(span{From: met, To: next(time.Second).To}) })
	later := next(time.Second)
	f.eventually("all of those holes last", func() bool { return namesAll(later) })
	if strings.Contains(holes, `"apart"`) {
		t.Errorf("a host that had no such traffic has a hole: %s", holes)
	}

	// An outside client at a stray's address, and a stray that has no traffic with the fleet, keep nothing from being sealed.
	for _, stray := range strays {
		_, _ = stray.Process.Kill(), stray.Wait()
	}
	run(other, "$PEER call late tcp://10.97.0.1:7006")
	f.eventually("the late client is heard", func() bool { return strings.Contains(f.read(f.node("apart").Stdout), "hello from late") })
	heard := time.Now()
	f.eventually("time is sealed again", func() bool { return sealedThrough(f).After(heard) })
}
