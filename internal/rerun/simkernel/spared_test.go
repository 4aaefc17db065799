package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// underFault returns a server that has one datagram to read, and one rule in force.
func underFault(rule abi.Rule, writer uint64, unnamed bool) (*World, *process) {
	client, server := lifeOf("client", "a"), lifeOf("server", "b", opening(4, abi.Datagrams))
	client.Process.ID, server.Process.ID = 1, 2
	w, ps := changed(client, server)
	for _, p := range ps {
		p.Process.Segments = []*window.Segment{{First: 1}}
	}
	rule.ID, rule.Until, rule.Odds = 1, never, abi.Certain
	w.Inject([]abi.Rule{rule}, nil, map[links.Socket]bool{links.SocketOf(2, 0, 4): unnamed})
	ps[1].descriptors[4].(*socket).inbox = []*frame{{bytes: []byte("ping"), process: writer, seq: 9}}
	return w, ps[1]
}

func TestAFaultThatMayHaveSparedItsSenderIsListed(t *testing.T) {
	for name, c := range map[string]struct {
		from            string
		writer          uint64
		unnamed, listed bool
	}{
		"the writer may be recorded":    {"client", 0, true, true},
		"the window lacks the writer":   {"client", 77, false, true},
		"the writer is outside":         {"client", 0, false, false},
		"the fault reaches the outside": {"client,outside", 0, true, false},
	} {
		w, p := underFault(abi.Rule{Kind: abi.Drop, From: abi.NameOf(c.from)}, c.writer, c.unnamed)
		p.fault(question(unix.SYS_READ, 4, "room"), &abi.Record{Op: unix.SYS_READ, FD: 4, Time: ms})
		if w.assumes("spared input") != c.listed {
			t.Errorf("%s: the rerun assumes %v", name, w.outcome.Assumed)
		}
	}
}

func TestTheCopyOfADuplicatedDatagramNamesItsWriter(t *testing.T) {
	_, p := underFault(abi.Rule{Kind: abi.Duplicate}, 1, false)
	if !p.fault(question(unix.SYS_READ, 4, "room"), &abi.Record{Op: unix.SYS_READ, FD: 4, Time: ms}) {
		t.Fatal("the fault did not fire")
	}
	for i := range 2 {
		if r := p.model(ms, question(unix.SYS_READ, 4, "room")); r.Kind != abi.Read || r.Peer != 1 {
			t.Errorf("read %d is %+v", i, r)
		}
	}
}
