//go:build root

package fleet

import (
	"strings"
	"testing"

	"reprise.dev/reprise/test/needs"
)

// translated returns a fleet in a network of its own. There the server's address, 10.99.0.1, is also reached as 10.96.0.1,
// and as 10.96.0.2, which changes the client's address and port too. The public address 198.51.100.1 is translated like the first.
func translated(t *testing.T) *fleet {
	needs.Programs(t)
	f, _ := network(t, t.ArtifactDir())
	f.ip("addr add 10.99.0.1/32 dev lo", "addr add 10.99.0.2/32 dev lo", "route add default dev lo src 10.99.0.1")
	nft := f.command("nft", "-f", "-")
	nft.Stdin = strings.NewReader(`table ip routes {
	chain out { type nat hook output priority -100; ip daddr { 10.96.0.1, 10.96.0.2, 198.51.100.1 } dnat to 10.99.0.1; }
	chain leave { type nat hook postrouting priority 100; ct original ip daddr 10.96.0.2 snat to 10.99.0.2 fully-random; }
}
`)
	if out, err := nft.CombinedOutput(); err != nil {
		t.Fatalf("nft: %v: %s", err, out)
	}
	return f
}

func TestLinksAndFaultsCrossTranslatedAddresses(t *testing.T) {
	t.Parallel()
	routes := map[string]string{}
	var private []string
	for name, ip := range map[string]string{"dnat": "10.96.0.1", "snat": "10.96.0.2"} {
		for protocol, port := range map[string]string{"http": "7001", "http2": "7001", "grpc": "7002", "stream": "7002"} {
			routes[name+protocol], private = protocol+"://"+ip+":"+port, append(private, name+protocol)
		}
	}
	r := translated(t).route("10.99.0.1", routes, spy, `{name: carol, host: us-2, command: [$ROUTES, call, carol, "private=http://10.96.0.1:7001", "public=http://198.51.100.1:8000"]}`)
	r.sees("carol is answered", r.hear("carol"), func(t testimony) bool { return t.calls(succeeded).overEach([]string{"private", "public"}) })
	r.ok("peers", "add", "balancer", "10.96.0.2")
	r.linksTruly(private)
	passed := testimonyOf(r.read(r.node("spy").Stdout))
	if len(passed) == 0 || len(passed.where("request", "."))+len(passed.where("reply", ".")) > 0 {
		t.Errorf("a public address must get requests with no tag, and got %v", passed[:min(3, len(passed))])
	}
	if leaks := testimonyOf(r.read(r.node("carol").Stdout)).where("msg", "leak"); len(leaks) > 0 {
		t.Errorf("carol saw a tag: %v", leaks[0])
	}
	r.faultsKnowTheSender(private)
	r.eventually("a fault on calls by the public address is refused", func() bool {
		defer r.ok("fault", "clear")
		a := r.run("fault", "apply", r.faultFile("{kind: error, from: carol, to: server}"))
		return a.code != 0 && strings.Contains(a.stderr, "would spare some connections")
	})
}

// No header names the sender of a line of text, so a fault that needs that is refused, or says that it has failed.
func TestAFaultThatSparesATranslatedStreamIsRefused(t *testing.T) {
	t.Parallel()
	for name, ip := range map[string]string{"dnat": "10.96.0.1", "snat": "10.96.0.2"} {
		t.Run(name, func(t *testing.T) {
			r := translated(t).route("10.99.0.1", map[string]string{name: "tcp://" + ip + ":7003"}, spy)
			r.eventually("the partition is refused", func() bool {
				defer r.ok("fault", "clear")
				a := r.run("fault", "apply", r.faultFile("{kind: partition, between: [ann, server]}"))
				return a.code != 0 && strings.Contains(a.stderr, "would spare some connections")
			})
			r.ok("fault", "apply", r.faultFile("{kind: partition, between: [ann, bob], for: 1h}", "{kind: partition, between: [carol, server], for: 1h}"))

			r.startBeside("ann", "carol", "call", "carol", "late=tcp://"+ip+":7003")
			r.eventually("only the partition that carol passes has failed", func() bool {
				listed := list[struct{ Failed string }](r.fleet, r.ok("fault", "list"))
				return listed[0].Failed == "" && strings.Contains(listed[1].Failed, "carol")
			})
		})
	}
}

func TestARerunCrossesTranslatedAddresses(t *testing.T) {
	t.Parallel()
	r := translated(t).route("10.99.0.1", map[string]string{
		"dnatTCP": "tcp://10.96.0.1:7003", "dnatStream": "stream://10.96.0.1:7002", "snatHTTP": "http://10.96.0.2:7001", "snatGRPC": "grpc://10.96.0.2:7002",
	}, spy)
	r.ok("peers", "add", "balancer", "10.96.0.2")
	r.rerunsTruly(true, "http://10.96.0.2:7001", "grpc://10.96.0.2:7002")
}
