//go:build root

package fleet

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const twoMachines = `checkpoint_every: 4s
machines: [{name: 10.99.0.1}, {name: 10.99.0.2}]
clusters: [{name: us, recorders: 1, machines: [10.99.0.1]}, {name: eu, recorders: 1, machines: [10.99.0.2]}]
hosts: [{name: us-1, cluster: us}, {name: eu-1, cluster: eu}]
processes:
  - {name: server, host: us-1, command: [$PEER, serve, server, "http://10.99.0.11:7001", "udp://10.99.0.11:7001"]}
  - {name: web, host: eu-1, command: [$PEER, await, web, "http://10.99.0.11:7001"]}
  - {name: datagrams, host: eu-1, command: [$PEER, await, datagrams, "udp://10.99.0.11:7001"]}
`

// linkedMachines returns two network namespaces with a link between them. us has 10.99.0.1 and the other addresses, and eu has 10.99.0.2.
func linkedMachines(t *testing.T, otherAddresses ...string) (us, eu *fleet) {
	dir := t.ArtifactDir()
	us, _ = network(t, filepath.Join(dir, "us"))
	eu, pid := network(t, filepath.Join(dir, "eu"))
	commands := []string{fmt.Sprint("link add eth0 type veth peer name eth0 netns ", pid), "addr add 10.99.0.1/24 dev eth0"}
	for _, address := range otherAddresses {
		commands = append(commands, "addr add "+address+"/24 dev eth0")
	}
	us.ip(append(commands, "link set eth0 up")...)
	eu.ip("addr add 10.99.0.2/24 dev eth0", "link set eth0 up")
	return us, eu
}

// upOnBoth starts a topology on linkedMachines.
func upOnBoth(t *testing.T, us, eu *fleet, topology string) {
	us.ok("keys", us.path("keys"))
	us.must(os.WriteFile(us.path("topology.yaml"), []byte(strings.ReplaceAll(topology, "$PEER", program("peer"))), 0o644))
	var starting sync.WaitGroup
	for address, m := range map[string]*fleet{"10.99.0.1": us, "10.99.0.2": eu} {
		t.Cleanup(m.down)
		starting.Go(func() {
			if a := m.run("up", us.path("topology.yaml"), "--dir", m.path("fleet"), "--machine", address, "--keys", us.path("keys")); a.code != 0 {
				t.Error(a)
			}
		})
	}
	if starting.Wait(); t.Failed() {
		t.FailNow()
	}
}

// startTwoMachines starts twoMachines, and waits until the callers' host has heard of the server.
func startTwoMachines(t *testing.T) (us, eu *fleet) {
	us, eu = linkedMachines(t, "10.99.0.11")
	upOnBoth(t, us, eu, twoMachines)
	us.eventually("the server listens", func() bool { return us.sockets("listening", "sport = :7001") == 1 })
	eu.eventually("the callers' host has heard of it", func() bool {
		entries, _ := filepath.Glob(eu.node("web").HostDir + "/listeners/*p-*-7001") // the pattern is good
		return len(entries) == 2
	})
	for _, caller := range []string{"web", "datagrams"} {
		eu.awaitSaying(caller, "ready", 1)
	}
	return us, eu
}

func (f *fleet) awaitSaying(name, what string, times int) {
	f.Helper()
	out := f.node(name).Stdout
	f.eventually(name+" says "+what, func() bool { return strings.Count(f.read(out), "msg="+what) >= times })
}

// relationOfCall says how a caller's last line but one stands to the server's last about that caller.
// It says too if the evidence has a delivery with no tag.
func (f *fleet) relationOfCall(w window, caller string) string {
	f.Helper()
	var before, last, heard string
	for _, e := range list[struct{ ID, Process, Text string }](f, f.ok("events", w.path, "--kind", "output")) {
		if e.Process == caller {
			before, last = last, e.ID
		} else if e.Process == "server" && strings.Contains(e.Text, "hello from "+caller) {
			heard = e.ID
		}
	}
	why := one[struct {
		Relation string
		Chain    []struct{ Tag string }
	}](f, f.ok("why", w.path, before, heard))
	for _, e := range why.Chain {
		if e.Tag != "" {
			return why.Relation + ", with no tag"
		}
	}
	return why.Relation
}

func TestTagsCrossMachinesWithDatagramsAndAfterACut(t *testing.T) {
	t.Parallel()
	us, eu := startTwoMachines(t)
	time.Sleep(2 * blur)
	from := time.Now()
	for calls := range 2 {
		eu.signal(syscall.SIGUSR1, eu.node("datagrams"))
		eu.awaitSaying("datagrams", "heard", calls+1)
	}
	eu.signal(syscall.SIGUSR1, eu.node("web"))
	eu.awaitSaying("web", "heard", 1)

	// The second request, on the same connection, is lost with its tag. UDP is let through again before TCP is.
	const tags, bytes = "to 10.99.0.11 ipproto udp blackhole", "to 10.99.0.11 ipproto tcp blackhole"
	eu.ip("rule add "+tags, "rule add "+bytes, "route flush cache")
	eu.signal(syscall.SIGUSR1, eu.node("web"))
	eu.eventually("the request waits", func() bool {
		out, err := eu.command("ss", "-Htn", "state", "established", "dport = :7001").Output()
		fields := strings.Fields(string(out))
		return err == nil && len(fields) > 1 && fields[1] != "0"
	})
	before := us.datagramsReceived()
	eu.ip("rule del " + tags)
	us.eventually("the tag is sent again", func() bool { return us.datagramsReceived() > before })
	eu.ip("rule del " + bytes)
	eu.awaitSaying("web", "heard", 2)

	time.Sleep(2 * blur)
	w := us.pull(since(from))
	us.down()
	eu.down()
	us.ok("check", w.path)
	us.ok("replay", w.path)
	for _, caller := range []string{"web", "datagrams"} {
		if got := us.relationOfCall(w, caller); got != "before" {
			t.Errorf("why says %s of what %s printed before a call, and what the server printed of that call", got, caller)
		}
	}
}

// datagramsReceived is the machine's count of the UDP datagrams that its processes have read.
func (f *fleet) datagramsReceived() (n int) {
	out, err := f.command("cat", "/proc/net/snmp").Output()
	f.must(err)
	for line := range strings.Lines(string(out)) {
		_, _ = fmt.Sscanf(line, "Udp: %d", &n) // only one line has that form
	}
	return n
}

// callAfar records some calls from one machine to another.
func callAfar(us, eu *fleet, calls int) window {
	time.Sleep(2 * blur)
	from := time.Now()
	for i := range calls {
		eu.signal(syscall.SIGUSR1, eu.node("web"))
		eu.awaitSaying("web", "heard", i+1)
	}
	time.Sleep(2 * blur)
	return us.pull(since(from))
}

// The count includes the messages that begin the connection.
func TestTagsBetweenMachinesAreSmall(t *testing.T) {
	t.Parallel()
	us, eu := startTwoMachines(t)
	checked := one[totals](us, us.ok("check", callAfar(us, eu, 30).path))
	t.Logf("%+v", checked)
	if checked.TagBytes > 16*checked.Deliveries {
		t.Errorf("%d deliveries took %d bytes of tags", checked.Deliveries, checked.TagBytes)
	}
}
