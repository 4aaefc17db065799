package conformance

import (
	"strings"
	"testing"
	"time"
)

func TestPacketsOnAUnixSocketAreLinkedAndRerun(t *testing.T) {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	for _, role := range []string{"server", "client"} {
		r.start(role, sockets.shimmed.path(t), "packetcalls", role)
	}
	r.wait(0)
	w := r.finish()
	r.checksAndReplays(w)
	server, requests := process(w, "server"), deliveries(t, w, "server")
	if len(requests) != 60 {
		t.Fatalf("the server read %d packets of 60", len(requests))
	}
	for name, peer := range map[string]string{"server": "client", "client": "server"} {
		for _, e := range deliveries(t, w, name) {
			if e.Peer != uint64(process(w, peer).ID) || e.Sent == 0 {
				t.Errorf("read %d of the %s does not name its write", e.Seq, name)
			}
		}
	}

	d := rerun(t, w, server.Event(requests[2].Seq), time.Millisecond)
	var served string
	for i, p := range d.window.Processes {
		if p.Name == "server" {
			served = d.processes[i].stdout
		}
	}
	if !strings.HasPrefix(served, "call 0 100000\ncall 1 100000\ncall 2 100000\ncall 3 100000\n") {
		t.Errorf("the rerun served:\n%sand lacked %+v", served, d.Unanswered)
	}
}
