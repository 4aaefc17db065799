//go:build root

package fleet

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

const callersAfar = `checkpoint_every: 4s
machines: [{name: 10.99.0.1}, {name: 10.99.0.2}]
clusters: [{name: us, recorders: 1, machines: [10.99.0.1]}, {name: eu, recorders: 1, machines: [10.99.0.2]}]
hosts: [{name: us-1, cluster: us}, {name: eu-1, cluster: eu}]
processes:
  - {name: server, host: us-1, command: [$PEER, serve, server, "tcp://10.99.0.11:7001"]}
  - {name: regular, host: eu-1, command: [$PEER, await, regular, "tcp://10.99.0.11:7001"]}
  - {name: newcomer, host: eu-1, command: [$PEER, await, newcomer, "tcp://10.99.0.11:7001"]}
  - {name: hasty, host: eu-1, command: [$PEER, await, hasty, "tcp://10.99.0.11:7001"]}
  - {name: walled, host: eu-1, command: [$PEER, await, walled, "tcp://10.99.0.11:7001"]}
`

// Each caller here dials through a different kind of trouble. Only the one whose tags a firewall drops should lose them.
func TestADialKeepsItsTagsThroughTrouble(t *testing.T) {
	t.Parallel()
	us, eu := linkedMachines(t, "10.99.0.11")
	upOnBoth(t, us, eu, callersAfar)

	// The server has an address of its own, so that the agents and recorders are never cut off.
	const (
		cut      = "from 10.99.0.11 ipproto tcp blackhole"
		mute     = "from 10.99.0.11 sport 7001 blackhole"
		firewall = "ipproto udp sport 61000-65534 blackhole"
	)
	says := func(caller, what string, times int) {
		t.Helper()
		out := eu.node(caller).Stdout
		eu.eventually(caller+" says "+what, func() bool {
			said := eu.read(out)
			if strings.Contains(said, "unanswered") || strings.Contains(said, "GARBLED") {
				t.Fatalf("%s says:\n%s", caller, said)
			}
			return strings.Count(said, "msg="+what) >= times
		})
	}
	listening := func() bool { return us.sockets("listening", "sport = :7001") == 1 }
	us.eventually("the server listens", listening)
	eu.eventually("the callers' host has heard of it", func() bool {
		entries, _ := filepath.Glob(eu.node("regular").HostDir + "/listeners/tcp-*-7001") // the pattern is good
		return len(entries) > 0
	})
	for _, caller := range eu.services() {
		says(caller.Name, "ready", 1)
	}
	time.Sleep(2 * blur)
	from := time.Now()

	eu.signal(syscall.SIGUSR1, eu.node("regular"))
	says("regular", "heard", 1)
	us.ip("rule add " + cut)
	eu.signal(syscall.SIGUSR1, eu.node("regular"), eu.node("newcomer"))
	eu.eventually("both are dialling", func() bool { return eu.sockets("syn-sent", "dport = :7001") == 2 })
	us.ip("rule del " + cut)
	says("regular", "heard", 2)
	says("newcomer", "heard", 1)

	// The server restarts during this caller's dial. To stretch that instant, its port is mute.
	hasty, server := eu.node("hasty"), us.node("server")
	us.ip("rule add " + mute)
	us.signal(syscall.SIGKILL, server)
	us.eventually("the server is gone", func() bool { return !listening() || us.node("server").Starts > server.Starts })
	eu.signal(syscall.SIGUSR1, hasty)
	us.eventually("the server is back", listening)
	received := us.datagramsReceived()
	us.eventually("the caller greets the new server", func() bool { return us.datagramsReceived() != received })
	us.ip("rule del " + mute)
	says("hasty", "heard", 1)

	us.ip("rule add " + firewall)
	for calls := range 2 {
		eu.signal(syscall.SIGUSR1, eu.node("walled"))
		says("walled", "heard", calls+1)
	}

	w := us.pull(since(from))
	us.down()
	eu.down()
	us.replaysExactly(w, append(us.services(), eu.services()...))
	type event struct{ Process, Peer, Tag string }
	senders := map[string]map[string]bool{}
	for _, e := range list[event](us, us.ok("events", w.path, "--kind", "deliver")) {
		if senders[e.Process] == nil {
			senders[e.Process] = map[string]bool{}
		}
		if e.Tag == "none" {
			e.Peer += " with no tags"
		}
		senders[e.Process][e.Peer] = true
	}
	for caller, want := range map[string]string{"regular": "server", "newcomer": "server", "hasty": "server", "walled": "server with no tags"} {
		if got := senders[caller]; len(got) != 1 || !got[want] {
			t.Errorf("%s heard from %v, and should have from %s alone", caller, got, want)
		}
	}
}

// sockets counts the machine's TCP sockets that are in a state, and pass a filter of ss's.
func (f *fleet) sockets(state, filter string) int {
	f.Helper()
	out, err := f.command("ss", "-Htn", "state", state, filter).Output()
	f.must(err)
	return strings.Count(string(out), "\n")
}
