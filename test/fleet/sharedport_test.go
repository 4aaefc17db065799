package fleet

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// sharePort starts some servers on one port, a client and a pinger, and waits until every server has answered both.
func sharePort(t *testing.T, servers ...string) (f *fleet, address string) {
	return sharePortWith(t, "client", servers...)
}

// sharePortWith is sharePort for a client that has one of the program's roles.
func sharePortWith(t *testing.T, role string, servers ...string) (f *fleet, address string) {
	t.Parallel()
	f, address = &fleet{T: t, dir: t.ArtifactDir()}, loopback()+".1:7000"
	topology := `
clusters: [{name: us, recorders: 1}]
hosts: [{name: us-1, cluster: us}]
processes:
  - {name: client, host: us-1, command: [%[1]s, %[3]s, %[2]q]}
  - {name: pinger, host: us-1, command: [%[1]s, pinger, %[2]q]}
`
	for _, name := range servers {
		topology += "  - {name: server-" + name + ", host: us-1, command: [%[1]s, server, %[2]q, " + name + "]}\n"
	}
	f.start(fmt.Sprintf(topology, program("sharedport"), address, role))
	f.awaitAnswers(servers...)
	return f, address
}

func (f *fleet) words(name string) []string { return strings.Fields(f.read(f.node(name).Stdout)) }

func (f *fleet) awaitAnswers(servers ...string) {
	for _, name := range servers {
		f.eventually(name+" answers", func() bool {
			return slices.Contains(f.words("client"), "200"+name) && slices.Contains(f.words("pinger"), name)
		})
	}
}

// outcomes returns the distinct outcomes of some calls that a process has yet to make. Up to 51 are under way.
func (f *fleet) outcomes(name string) []string {
	const underWay, calls = 60, 100
	from := len(f.words(name)) + underWay
	f.eventually(name+" calls again", func() bool { return len(f.words(name)) > from+calls })
	return slices.Compact(slices.Sorted(slices.Values(f.words(name)[from:][:calls])))
}

func TestAFaultKnowsTheSendersToASharedPort(t *testing.T) {
	f, address := sharePort(t, "a", "b")
	began := time.Now()
	// A process that is not recorded shares the port too.
	stranger := f.command(program("sharedport"), "server", address, "stranger")
	f.must(stranger.Start())
	t.Cleanup(func() { _, _ = stranger.Process.Kill(), stranger.Wait() })
	f.awaitAnswers("stranger")

	f.ok("fault", "apply", f.faultFile("{kind: error, from: client, to: 'server-*', for: 1h}", "{kind: drop, from: pinger, to: 'server-*', for: 1h}"))
	f.eventually("the faults are in force", func() bool {
		return slices.Contains(f.words("client"), "503") && slices.Contains(f.outcomes("pinger"), "lost")
	})
	spared := func(outcome string) bool { return slices.Contains([]string{"200a", "200b", "a", "b"}, outcome) }
	if got := slices.Concat(f.outcomes("client"), f.outcomes("pinger")); slices.ContainsFunc(got, spared) {
		t.Errorf("the calls that the faults name ended in %q", got)
	}
	f.proves(since(began))
}

// The fifth server gets no tags beside its connections, so only the headers name its client.
func TestAFaultKnowsAnHTTPSenderToAListenerWithNoTags(t *testing.T) {
	f, _ := sharePort(t, "a", "b", "c", "d", "e")
	f.pull(since(time.Now())) // the agent has reported the connections
	f.ok("fault", "apply", f.faultFile("{kind: error, from: client, to: 'server-*', for: 1h}"))
	if got := f.outcomes("client"); !slices.Equal(got, []string{"503"}) {
		t.Errorf("the calls that the fault names ended in %q", got)
	}
}

func TestARerunKeepsToTheProcessesThatShareAPort(t *testing.T) {
	f, _ := sharePort(t, "a", "b")
	from := time.Now()
	f.outcomes("client")
	w := f.pull(since(from))
	f.down()
	o := f.rerun(w.path, "--faults", f.faultFile(`{kind: delay, to: "*", by: 1us}`))
	if got := f.read(o.path + ".logs/client.out"); min(strings.Count(got, "200a"), strings.Count(got, "200b")) < 20 {
		t.Errorf("the servers answered %q", got)
	}
	if !strings.Contains(fmt.Sprint(o.Assumed), "several processes share this port") {
		t.Errorf("the rerun chose who gets each datagram, and assumed only %v", o.Assumed)
	}
}

// Five processes share a port, so one has a listener with no tags. But only an outside client calls it.
func TestAListenerForOutsidePeersDoesNotStopAFault(t *testing.T) {
	t.Parallel()
	f, ip := &fleet{T: t, dir: t.ArtifactDir()}, loopback()
	topology := `
clusters: [{name: us, recorders: 1}]
hosts: [{name: us-1, cluster: us}]
processes:
  - {name: client, host: us-1, command: [%[1]s, client, %[2]q]}
  - {name: server-main, host: us-1, command: [%[1]s, server, %[2]q, main]}
  - {name: scraper, host: us-1, record: false, command: [%[1]s, client, %[3]q]}
`
	sharers := []string{"a", "b", "c", "d", "e"}
	for _, name := range sharers {
		topology += "  - {name: server-" + name + ", host: us-1, command: [%[1]s, server, %[3]q, " + name + "]}\n"
	}
	f.start(fmt.Sprintf(topology, program("sharedport"), ip+".1:7000", ip+".1:7001"))
	for _, name := range sharers {
		f.eventually(name+" answers", func() bool { return slices.Contains(f.words("scraper"), "200"+name) })
	}
	f.pull(since(time.Now())) // the agent has seen all of that
	f.ok("fault", "apply", f.faultFile("{kind: error, from: client, to: 'server-*', for: 1h}"))
	f.eventually("the fault is in force", func() bool { return slices.Contains(f.words("client"), "503") })
	if got := f.outcomes("client"); !slices.Equal(got, []string{"503"}) {
		t.Errorf("the calls that the fault names ended in %q", got)
	}
}

func TestARefusedFaultHasNoEffect(t *testing.T) {
	f, _ := sharePortWith(t, "manual", "a", "b", "c", "d", "e")
	// Until the agent has reported the connections, the file is applied, and the crash is rightly felt.
	f.eventually("the file is refused", func() bool {
		before := f.node("pinger").Pid
		a := f.run("fault", "apply", f.faultFile("{kind: crash, process: pinger, for: 1h}", "{kind: delay, from: client, to: 'server-*', by: 1ms}"))
		if !strings.Contains(a.stderr, "would spare some connections") {
			f.eventually("the pinger has restarted", func() bool { return !slices.Contains([]int{0, before}, f.node("pinger").Pid) })
			f.ok("fault", "clear")
			f.outcomes("pinger")
			return false
		}
		if f.outcomes("pinger"); a.code == 0 || f.node("pinger").Pid != before {
			t.Errorf("%v, and the pinger %d is now %d", a, before, f.node("pinger").Pid)
		}
		return true
	})
}

func TestAFaultThatWouldSpareAListenerWithNoTagsIsRefused(t *testing.T) {
	f, _ := sharePortWith(t, "manual", "a", "b", "c", "d", "e") // one more than an address has entries
	refuses := func(fault string) bool {
		a := f.run("fault", "apply", f.faultFile(fault))
		refused := strings.Contains(a.stderr, "would spare some connections")
		if listed := f.ok("fault", "clear").stdout; refused && (a.code == 0 || strings.Contains(listed, "server")) {
			t.Errorf("%v, and left in force: %s", a, listed)
		}
		return refused
	}
	// Each is applied until the agent has reported the connections.
	for _, fault := range []string{"{kind: error, from: client, to: 'server-*'}", "{kind: drop, from: 'server-*', to: client}", "{kind: partition, between: [client, 'server-*']}"} {
		f.eventually(fault+" is refused", func() bool { return refuses(fault) })
	}
	for _, fault := range []string{"{kind: error, to: 'server-*'}", "{kind: error, from: outside, to: 'server-*'}", "{kind: error, from: client, to: client}"} {
		if a := f.ok("fault", "apply", f.faultFile(fault)); strings.Contains(a.stderr, "spare some connections") {
			t.Errorf("%s spares nothing: %v", fault, a)
		}
		f.ok("fault", "clear")
	}
}
