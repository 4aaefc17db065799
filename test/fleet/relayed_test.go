package fleet

import (
	"io"
	"net"
	"strings"
	"testing"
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
