package fleet

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

const hostsBesideStrays = `
checkpoint_every: 2s
clusters: [{name: us, recorders: 1}]
hosts: [{name: tcp, cluster: us}, {name: udp, cluster: us}, {name: unix, cluster: us}, {name: caller, cluster: us}, {name: gossip, cluster: us}, {name: apart, cluster: us}]
processes:
  - {name: tcp, host: tcp, command: [$PEER, serve, tcp, "tcp://$NET.1:7001"]}
  - {name: udp, host: udp, command: [$PEER, serve, udp, "udp://$NET.1:7002"]}
  - {name: unix, host: unix, command: [$PEER, serve, unix, "unix://@$NET"]}
  - {name: caller, host: caller, command: [$PEER, call, caller, "tcp://$NET.1:7003"]}
  - {name: gossip, host: gossip, command: [$GOSSIP, "0", "$NET.1:7004", "$NET.1:7005"]}
  - {name: apart, host: apart, command: [$PEER, serve, apart, "tcp://$NET.1:7006"]}
`

// heardFromFirst matches a line of a gossip that has heard from the first.
var heardFromFirst = regexp.MustCompile(`(?m)^\[[1-9]`)

// S4: each of these services is given a host folder that no agent has made. All but the last have traffic with the fleet.
func TestAServiceWithNoAgentThatTalksToARecordedOneIsAHole(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	fill := strings.NewReplacer("$PEER", program("peer"), "$GOSSIP", program("gossip"), "$NET", loopback()).Replace
	f.start(fill(hostsBesideStrays))

	// The limit rules out recording at once, so that only one service waits for an agent.
	strays := map[string]*exec.Cmd{}
	for host, command := range map[string]string{
		"tcp":    "$PEER call stray tcp://$NET.1:7001",
		"udp":    "$PEER call stray udp://$NET.1:7002",
		"unix":   "$PEER call stray unix://@$NET",
		"caller": "$PEER serve stray tcp://$NET.1:7003",
		"gossip": "$GOSSIP 1 $NET.1:7004 $NET.1:7005",
		"apart":  "$PEER call stray tcp://$NET.1:7003",
	} {
		out, err := os.Create(f.path(host + ".out"))
		f.must(err)
		limit := "ulimit -n 60; "
		if host == "tcp" {
			limit = ""
		}
		stray := f.command("/bin/sh", "-c", limit+"exec "+fill(command))
		stray.Env, stray.Stdout = []string{"REPRISE_HOST=" + f.path("no-agent")}, out
		f.must(stray.Start())
		f.must(out.Close())
		strays[host] = stray
		t.Cleanup(func() { _, _ = stray.Process.Kill(), stray.Wait() })
	}
	for host := range strays {
		f.eventually("the stray of "+host+" has had traffic", func() bool {
			out := f.read(f.path(host + ".out"))
			return strings.Contains(out, "msg=heard") || heardFromFirst.MatchString(out) && strings.Count(out, "\n") > 80
		})
	}
	f.eventually("the caller has been answered", func() bool { return strings.Count(f.read(f.path("caller.out")), "hello from caller") > 1 })

	s := next(time.Second)
	var holes string
	f.eventually("each host but one has a hole that names its stray", func() bool {
		refusal, _ := f.refused(s, "--wait", "30s")
		holes = fmt.Sprintf("%s", refusal.Holes)
		for host, stray := range strays {
			if host != "apart" && !strings.Contains(holes, fmt.Sprintf("pid %d ", stray.Process.Pid)) {
				return false
			}
		}
		return true
	})
	if strings.Contains(holes, `"apart"`) {
		t.Errorf("a host that had no such traffic has a hole: %s", holes)
	}

	// A stray that has no traffic with the fleet keeps nothing from being sealed.
	for host, stray := range strays {
		if host != "apart" {
			_, _ = stray.Process.Kill(), stray.Wait()
		}
	}
	ended := time.Now()
	f.eventually("time is sealed again", func() bool { return sealedThrough(f).After(ended) })
}

func sealedThrough(f *fleet) time.Time {
	return one[struct {
		SealedThrough time.Time `json:"sealed_through"`
	}](f, f.ok("status")).SealedThrough
}
