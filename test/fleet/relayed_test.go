package fleet

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"
)

// relay passes on what comes to one address to another, from a port of its own, as SNAT does. Tags do not pass.
func (f *fleet) relay(network, from, to string) {
	l, err := net.Listen(network, from)
	f.must(err)
	f.Cleanup(func() { _ = l.Close() })
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from) // the ends see any failure
		_ = to.Close()
	}
	go func() {
		for client, err := l.Accept(); err == nil; client, err = l.Accept() {
			server, err := net.Dial(network, to)
			if err != nil {
				_ = client.Close()
				continue
			}
			go pass(server, client)
			go pass(client, server)
		}
	}()
}

// relayDatagrams is relay for UDP.
func (f *fleet) relayDatagrams(from, to string) {
	front, err := net.ListenPacket("udp", from)
	f.must(err)
	f.Cleanup(func() { _ = front.Close() })
	pass := func(b []byte, client net.Addr) {
		server, err := net.Dial("udp", to)
		if err != nil {
			return
		}
		defer server.Close()
		_ = server.SetDeadline(time.Now().Add(time.Second)) // the client sees any failure as a loss
		_, _ = server.Write(b)
		if n, err := server.Read(b[:cap(b)]); err == nil {
			_, _ = front.WriteTo(b[:n], client)
		}
	}
	go func() {
		for {
			b := make([]byte, 1000)
			n, client, err := front.ReadFrom(b)
			if err != nil {
				return
			}
			go pass(b[:n], client)
		}
	}()
}

func TestAFaultThatSparesAUnixStreamIsRefused(t *testing.T) {
	t.Parallel()
	f, ip := &fleet{T: t, dir: t.ArtifactDir()}, loopback()+".1"
	f.relay("unix", "@"+ip+":8006", "@"+ip+":7006")
	r := f.route(ip, map[string]string{"relayed": "unix://$IP:8006"}, `{name: carol, host: us-1, command: [$ROUTES, call, carol, "direct=unix://$IP:7006"]}`)
	for _, fault := range []string{"{kind: delay, from: ann, to: server, by: 1us}", "{kind: delay, from: server, to: ann, by: 1us}"} {
		r.eventually(fault+" is refused", func() bool {
			defer r.ok("fault", "clear")
			a := r.run("fault", "apply", r.faultFile(fault))
			return a.code != 0 && strings.Contains(a.stderr, "would spare some connections")
		})
	}
	r.ok("fault", "apply", r.faultFile("{kind: partition, between: [ann, bob], for: 1h}"))

	// With no relay it has tags.
	r.sees("carol is answered", r.hear("carol"), func(t testimony) bool { return len(t.calls(succeeded)) > 0 })
	r.ok("fault", "apply", r.faultFile("{kind: partition, between: [carol, server], for: 1h}"))
	r.sees("carol is cut off", r.hear("carol"), func(t testimony) bool { return len(t.calls("timeout")) > 0 })
}

func TestAPartitionHoldsBodiesAndForwardedRequests(t *testing.T) {
	t.Parallel()
	f, ip := &fleet{T: t, dir: t.ArtifactDir()}, loopback()+".1"
	f.relay("tcp", ip+":8001", ip+":7001")
	r := f.route(ip, map[string]string{
		"direct": "http://$IP:7001", "forwarded": "http://$IP:7001?$IP:8000", "body": "body://$IP:8001", "body2": "body2://$IP:8001",
	}, spy)
	from := time.Now()
	for _, fault := range []string{"{kind: partition, from: ann, to: server, for: 1h}", "{kind: partition, from: server, to: ann, for: 1h}"} {
		r.ok("fault", "apply", r.faultFile(fault))
		var heard func() testimony
		for range 2 { // the first lets what was on its way arrive
			heard = r.hear("ann")
			r.sees("the partition is in force", heard, func(t testimony) bool { return len(t.calls(timedOut).where("over", "direct")) >= 2 })
		}
		r.succeeds("bob")
		if passed := heard().calls(succeeded); len(passed) > 0 {
			t.Errorf("%d calls passed %s, such as %v", len(passed), fault, passed[0])
		}
		r.ok("fault", "clear")
		r.succeeds("ann")
	}
	r.ok("replay", r.pull(since(from)).path)
}

// A coverage is what a fault's listing says of the traffic that it spares.
type coverage struct{ Failed, Unknown string }

func TestAFaultOnTrafficWithNoTagsIsRefusedOrFailsOrIsUnknown(t *testing.T) {
	t.Parallel()
	f, ip := &fleet{T: t, dir: t.ArtifactDir()}, loopback()+".1"
	f.relayDatagrams(ip+":8007", ip+":7007")
	f.relay("tcp", ip+":8003", ip+":7003")
	r := f.route(ip, map[string]string{"datagrams": "udp://$IP:8007", "stripped": "http://$IP:8000"}, spy,
		`{name: dan, host: us-2, command: [$ROUTES, call, dan, "named=http://example.test?$IP:8000"]}`,
		`{name: eve, host: us-2, command: [$ROUTES, call, eve, "lines=tcp://$IP:7003"]}`)
	for _, fault := range []string{"{kind: delay, from: ann, to: server, by: 1us}", "{kind: duplicate, from: server, to: ann}", "{kind: error, from: dan, to: server}"} {
		r.eventually(fault+" is refused", func() bool {
			defer r.ok("fault", "clear")
			a := r.run("fault", "apply", r.faultFile(fault))
			return a.code != 0 && strings.Contains(a.stderr, "would spare some connections")
		})
	}

	from := time.Now()
	applied := list[coverage](f, r.ok("fault", "apply", r.faultFile(
		"{kind: error, from: ann, to: server, for: 1h}", "{kind: error, from: eve, to: server, for: 1h}",
		"{kind: drop, from: pinger, to: server, for: 1h}", "{kind: partition, from: talker, to: server, for: 1h}")))
	if !strings.Contains(applied[0].Unknown, ip+":8000") || slices.ContainsFunc(applied[1:], func(c coverage) bool { return c != coverage{} }) {
		t.Errorf("only the fault on calls whose tags a proxy removes is in doubt, but apply says %+v", applied)
	}
	r.startBeside("ann", "pinger", "call", "pinger", "late=udp://"+ip+":8007")
	r.startBeside("ann", "talker", "call", "talker", "late=tcp://"+ip+":8003")
	var listed []coverage
	defer func() { t.Logf("the faults were last listed as %+v", listed) }()
	r.eventually("the faults that the new senders pass have failed", func() bool {
		listed = list[coverage](f, r.ok("fault", "list"))
		return listed[0].Unknown != "" && listed[1] == coverage{} && strings.Contains(listed[2].Failed, "pinger") && strings.Contains(listed[3].Failed, "talker")
	})
	r.succeeds("ann") // so the server has looked for input since
	r.succeeds("ann")
	events := r.ok("events", r.pull(since(from)).path, "--kind", "fault", "--process", "server").stdout
	if strings.Count(events, "failure of") != 2 || !strings.Contains(events, "failure of drop") || !strings.Contains(events, "failure of partition") {
		t.Errorf("the window does not tell of the two failures: %s", events)
	}
}

// Every connection has the same request, and every datagram the same bytes, so no two ends can be paired.
func TestARecordedPeerBehindARelayIsNotOutside(t *testing.T) {
	t.Parallel()
	f, ip := &fleet{T: t, dir: t.ArtifactDir()}, loopback()+".1"
	f.relay("tcp", ip+":8000", ip+":7000")
	f.relayDatagrams(ip+":8000", ip+":7000")
	f.start(fmt.Sprintf(`
clusters: [{name: us, recorders: 1}]
hosts: [{name: us-1, cluster: us}, {name: us-2, cluster: us}]
processes:
  - {name: server, host: us-1, command: [%[1]s, server, "%[2]s:7000", a]}
  - {name: client, host: us-2, command: [%[1]s, manual, "%[2]s:8000"]}
  - {name: pinger, host: us-2, command: [%[1]s, pinger, "%[2]s:8000"]}
  - {name: store, host: us-1, record: false, command: [%[1]s, server, "%[2]s:7001", store]}
  - {name: user, host: us-2, command: [%[1]s, client, "%[2]s:7001"]}
`, program("sharedport"), ip))
	f.awaitAnswers("a")
	f.eventually("the store answers", func() bool { return slices.Contains(f.words("user"), "200store") })
	f.ok("peers", "add", "db", ip+":7001")
	from := time.Now()
	f.outcomes("client")
	s := since(from)
	peersOf := func(w, process string) (peers []string) {
		for _, m := range list[linked](f, f.ok("events", w, "--kind", "deliver", "--process", process)) {
			peers = append(peers, m.Peer)
		}
		return slices.Compact(slices.Sorted(slices.Values(peers)))
	}
	whole := f.pull(s).path
	rerun := f.path("rerun")
	faults := f.faultFile("{kind: drop, from: pinger, to: server}", "{kind: duplicate, to: pinger}", "{kind: delay, to: user, by: 1ms}")
	if report := f.ok("rerun", whole, "--faults", faults, "-o", rerun).stdout; !strings.Contains(report, "spared input") {
		t.Errorf("the rerun does not say that the drop spared the pinger's datagrams: %s", report)
	}
	for process, want := range map[string]string{"server": "unknown", "client": "unknown", "pinger": "unknown", "user": "db"} {
		for _, w := range []string{whole, rerun} {
			if got := peersOf(w, process); !slices.Equal(got, []string{want}) {
				t.Errorf("in %s, the peers of %s are %q, and not %s", w, process, got, want)
			}
		}
	}
	alone := f.path("alone")
	f.ok("pull", "--from", s.From.Format(time.RFC3339Nano), "--to", s.To.Format(time.RFC3339Nano), "--process", "server", "-o", alone)
	if got := peersOf(alone, "server"); !slices.Equal(got, []string{"unknown"}) {
		t.Errorf("in a window of the server alone, its peers are %q", got)
	}
	f.eventually("a fault on the server's datagrams, of one byte each, is refused", func() bool {
		defer f.ok("fault", "clear")
		return strings.Contains(f.run("fault", "apply", f.faultFile("{kind: drop, from: server, to: pinger}")).stderr, "would spare some connections")
	})
}

func TestACutFailsForAStreamThatNoTagNames(t *testing.T) {
	t.Parallel()
	f, ip := &fleet{T: t, dir: t.ArtifactDir()}, loopback()+".1"
	f.relay("tcp", ip+":8003", ip+":7003")
	f.start(fmt.Sprintf(`
clusters: [{name: us, recorders: 1}, {name: eu, recorders: 1}]
hosts: [{name: us-1, cluster: us}, {name: eu-1, cluster: eu}]
processes:
  - {name: server, host: us-1, command: [%[1]s, serve, %[2]s]}
  - {name: ann, host: eu-1, command: [%[1]s, call, ann, "relayed=tcp://%[2]s:8003"]}
`, program("routes"), ip))
	f.eventually("the hosts have reported the stream", func() bool {
		defer f.ok("fault", "clear")
		return f.run("fault", "apply", f.faultFile("{kind: delay, from: ann, to: server, by: 1us}")).code != 0
	})
	for _, l := range list[coverage](f, f.exits(1, "link", "cut", "us", "eu", "--dir", f.path("fleet"))) {
		if !strings.Contains(l.Failed, `"ann"`) {
			t.Errorf("the cut says %+v", l)
		}
	}
	for _, l := range list[coverage](f, f.exits(0, "link", "heal", "us", "eu", "--dir", f.path("fleet"))) {
		if l.Failed != "" {
			return
		}
	}
	t.Error("the heal does not say what the cut spared")
}
