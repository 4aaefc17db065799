//go:build root

package fleet

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
)

const hostsBesideBriefStrays = `
checkpoint_every: 2s
clusters: [{name: us, recorders: 1}]
hosts: [{name: called, cluster: us}, {name: tcp, cluster: us}, {name: unix, cluster: us}]
processes:
  - {name: called, host: called, command: [$PEER, serve, called, "tcp://127.0.0.1:7001"]}
  - {name: tcp, host: tcp, command: [$PEER, call, tcp, "tcp://127.0.0.1:7002"]}
  - {name: unix, host: unix, command: [$PEER, call, unix, "unix://@stray"]}
`

// S4: services with no agent come, have traffic with the fleet and are killed, all between two of the agents' checks.
// The network is the test's own, so that no other stray fills the agents' queues.
func TestAServiceWithNoAgentThatIsKilledUnseenIsAHole(t *testing.T) {
	t.Parallel()
	f, _ := network(t, t.ArtifactDir())
	fill := strings.NewReplacer("$PEER", program("peer")).Replace
	f.start(fill(hostsBesideBriefStrays))
	f.eventually("time is sealed", func() bool { return sealedThrough(f).After(time.Unix(1, 0)) })
	agents := f.nodes("agent")
	f.signal(syscall.SIGSTOP, agents...)
	defer f.signal(syscall.SIGCONT, agents...)

	s, pids := span{From: time.Now()}, map[string]int{}
	for host, command := range map[string]string{
		"called": "$PEER call stray tcp://127.0.0.1:7001",
		"tcp":    "$PEER serve stray tcp://127.0.0.1:7002",
		"unix":   "$PEER serve stray unix://@stray",
	} {
		stray := f.command("/bin/sh", "-c", "ulimit -n 60; exec "+fill(command)) // the limit rules out recording at once
		stray.Env, stray.SysProcAttr = []string{"REPRISE_HOST=" + f.path("no-agent"), "PATH=" + os.Getenv("PATH")}, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		f.must(stray.Start())
		f.eventually(host+" has heard from its stray", func() bool { return strings.Contains(f.read(f.node(host).Stdout), "hello from stray") })
		_, _ = stray.Process.Kill(), stray.Wait()
		pids[host] = stray.Process.Pid
	}
	f.signal(syscall.SIGCONT, agents...)
	resumed := time.Now()
	f.eventually("time is sealed again", func() bool { return sealedThrough(f).After(resumed) })

	s.To = resumed
	refusal, a := f.refused(s, "--wait", "30s")
	for host, pid := range pids {
		if !strings.Contains(fmt.Sprintf("%s", refusal.Holes), fmt.Sprintf("pid %d ", pid)) {
			t.Errorf("no hole names the stray of %s, pid %d: %v", host, pid, a)
		}
	}
}
