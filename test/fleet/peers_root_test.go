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

// withSecondMachine starts a fleet on one machine, at 10.99.0.1, and links another to it at 10.99.0.2.
func withSecondMachine(t *testing.T) (us, other *fleet) {
	dir := t.ArtifactDir()
	us, _ = network(t, filepath.Join(dir, "us"))
	other, pid := network(t, filepath.Join(dir, "other"))
	us.ip(fmt.Sprint("link add eth0 type veth peer name eth0 netns ", pid), "addr add 10.99.0.1/24 dev eth0", "link set eth0 up")
	other.ip("addr add 10.99.0.2/24 dev eth0", "link set eth0 up")
	us.ok("keys", us.path("keys"))
	us.upFlags = []string{"--machine", "10.99.0.1", "--keys", us.path("keys")}
	us.start(strings.ReplaceAll(oneOfTwoMachines, "$PEER", program("peer")))
	return us, other
}

// runUntil starts a program, and returns the path of its output once that holds some text.
func (f *fleet) runUntil(text string, env []string, args ...string) (out string) {
	log, err := os.CreateTemp(f.dir, "out")
	f.must(err)
	defer log.Close()
	cmd := f.command(args...)
	cmd.Env, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = env, log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	f.must(cmd.Start())
	f.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	f.eventually(args[1]+" prints "+text, func() bool { return strings.Contains(f.read(log.Name()), text) })
	return log.Name()
}

// calls returns some time in which the caller that prints to a file was answered, once that time is no longer open.
func (f *fleet) calls(out string) span {
	from := next(2 * blur).To
	next(blur)
	before := strings.Count(f.read(out), "msg=heard")
	f.eventually("more calls", func() bool { return strings.Count(f.read(out), "msg=heard") > before+1 })
	s := span{From: from, To: next(blur).To}
	f.eventually("a verdict", func() bool {
		states := f.states(s)
		return len(states) > 0 && !slices.Contains(states, "open") && f.states(span{From: s.To, To: s.To.Add(1)}) != nil
	})
	return s
}

type listedPeer struct{ Address, Name, State string }

// S4. Nothing on the other machine ever reaches Reprise.
func TestAnUnknownPeerKeepsTimeUnsealedUntilItIsNamed(t *testing.T) {
	t.Parallel()
	us, other := withSecondMachine(t)
	s := us.calls(other.runUntil("msg=heard", []string{}, program("peer"), "call", "caller", "http://10.99.0.1:7001"))
	if refusal, a := us.refused(s); len(refusal.Absent) != 1 || string(refusal.Absent[0]) != `"10.99.0.2"` {
		t.Error(a)
	}
	if got := list[listedPeer](us, us.ok("peers")); !slices.Equal(got, []listedPeer{{"10.99.0.2", "", "unknown"}}) {
		t.Errorf("the peers are %v", got)
	}

	us.ok("peers", "add", "batch", "10.99.0.2")
	us.ok("replay", us.pull(s).path)
	if got := list[listedPeer](us, us.ok("peers")); !slices.Equal(got, []listedPeer{{"10.99.0.2", "batch", "outside"}}) {
		t.Errorf("once it is named, the peers are %v", got)
	}
}

func TestARecordedPeerBehindDNATNeedsNoName(t *testing.T) {
	t.Parallel()
	us, other := withSecondMachine(t)
	other.ip("route add 10.96.0.0/24 via 10.99.0.1")
	nat := other.command("nft", "-f", "-")
	nat.Stdin = strings.NewReader("table ip t {\nchain c {\ntype nat hook output priority -100\nip daddr 10.96.0.1 tcp dport 80 dnat to 10.99.0.1:7001\n}\n}\n")
	if out, err := nat.CombinedOutput(); err != nil {
		t.Fatalf("nft: %v: %s", err, out)
	}
	other.runUntil("msg=ready", []string{}, program("reprise"), "agent", "--inventory", "self", "--config", us.path("fleet/config.yaml"), "--host", "us-2", "--cluster", "us",
		"--data-dir", other.path("data"), "--host-dir", other.path("host"))
	env := []string{"REPRISE_HOST=" + other.path("host"), "REPRISE_PROCESS=caller"}
	us.pull(us.calls(other.runUntil("msg=heard", env, program("peer"), "call", "caller", "http://10.96.0.1:80")))
	if got := list[listedPeer](us, us.ok("peers")); !slices.Equal(got, []listedPeer{{"10.96.0.1:80", "", "inside"}, {"10.99.0.2", "", "inside"}}) {
		t.Errorf("the peers are %v", got)
	}
}

// A node's pod calls a Service that nobody has declared. Only the node's kernel knows where each call went.
func TestAServiceIsSealedUntilItLeadsToAMachineThatHasNotEnrolled(t *testing.T) {
	t.Parallel()
	us, node := withSecondMachine(t)
	attach := func(name, net string) *fleet {
		f, pid := network(t, us.path(name))
		node.ip(fmt.Sprint("link add ", name, " type veth peer name eth0 netns ", pid), "addr add "+net+".1/24 dev "+name, "link set "+name+" up")
		f.ip("addr add "+net+".2/24 dev eth0", "link set eth0 up", "route add default via "+net+".1")
		return f
	}
	pod, stranger := attach("pod", "10.244.0"), attach("stranger", "10.98.0")
	us.ip("route add 10.244.0.0/24 via 10.99.0.2")
	us.must(node.command("sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward").Run())
	balance := func(backends string) {
		nft := node.command("nft", "-f", "-")
		nft.Stdin = strings.NewReader(`flush ruleset
table ip t {
	chain pre { type nat hook prerouting priority -100; ip daddr 10.96.0.1 dnat to ` + backends + `; }
	chain post { type nat hook postrouting priority 100; meta l4proto tcp ip saddr 10.244.0.0/24 masquerade fully-random; }
}
`)
		if out, err := nft.CombinedOutput(); err != nil {
			t.Fatalf("nft: %v: %s", err, out)
		}
	}
	balance("10.99.0.1")
	node.runUntil("msg=ready", []string{}, program("reprise"), "agent", "--inventory", "self", "--config", us.path("fleet/config.yaml"), "--host", "us-2", "--cluster", "us",
		"--data-dir", node.path("data"), "--host-dir", node.path("host"))
	inPod := func(name string) []string {
		return []string{"REPRISE_HOST=" + node.path("host"), "REPRISE_PROCESS=" + name}
	}

	// No socket of the pod shows its address, and the datagrams have no tags.
	pod.runUntil("sent", inPod("datagrams"), program("segments"), "send", "option", "10.96.0.1:7002")
	us.runUntil("got", []string{"REPRISE_HOST=" + us.node("server").HostDir, "REPRISE_PROCESS=reader"}, program("segments"), "read", "plain", "10.99.0.1:7002")
	s := next(2 * blur)
	s.To = next(2 * blur).To
	for _, e := range us.deliveriesOf(us.pull(s), s, "option-") {
		if e.Peer != "datagrams" && e.Peer != "unknown" {
			t.Fatalf("a datagram from the pod is %+v", e)
		}
	}
	us.pull(us.calls(pod.runUntil("msg=heard", inPod("first"), program("peer"), "call", "first", "http://10.96.0.1:7001")))

	stranger.runUntil("", []string{}, program("peer-stock"), "serve", "stranger", "http://10.98.0.2:7001")
	balance("10.98.0.2") // the first caller keeps its connection
	s = us.calls(pod.runUntil("msg=heard", inPod("second"), program("peer"), "call", "second", "http://10.96.0.1:7001"))
	if refusal, a := us.refused(s); len(refusal.Absent) != 1 || string(refusal.Absent[0]) != `"10.96.0.1:7001"` {
		t.Error(a)
	}
	us.ok("peers", "add", "--route", "services", "10.96.0.0/12")
	us.ok("replay", us.pull(s).path)
}
