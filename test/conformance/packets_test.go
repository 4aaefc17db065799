package conformance

import (
	"fmt"
	"slices"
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

func TestALongPacketIsNeitherSplitNorTruncated(t *testing.T) {
	t.Parallel()
	sockets.build(t)
	var stock string
	t.Run("stock", func(t *testing.T) {
		control := newStage(t, unhurried)
		control.start("long", sockets.stock.path(t), "longpackets")
		control.wait(0)
		stock = read(t, control.in("long.out"))
	})
	r := record(t, unhurried)
	r.start("long", sockets.shimmed.path(t), "longpackets")
	r.wait(0)
	if live := read(t, r.in("long.out")); live != stock || !strings.Contains(stock, "message too long") {
		t.Errorf("the stock build printed:\n%s\nand the recorded one:\n%s", stock, live)
	}
}

func (d derived) printed(name string) string {
	return d.processes[slices.Index(d.window.Processes, process(d.window, name))].stdout
}

func TestARerunGetsPastAConnectionWhoseTagsEnded(t *testing.T) {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	for _, role := range []string{"server", "client"} {
		r.start(role, sockets.shimmed.path(t), "files", role)
	}
	r.wait(0)
	w := r.finish()
	const firstOfTheSixth = 5 * 3
	d := rerun(t, w, process(w, "server").Event(deliveries(t, w, "server")[firstOfTheSixth].Seq), time.Millisecond)
	var want string
	for i := range 8 {
		want += fmt.Sprintln(i, "headfiletail")
	}
	// What cannot be placed among a changed process's writes must be named.
	if got := d.printed("client"); !strings.HasPrefix(got, want) && (!strings.HasPrefix(want, got) || strings.Count(got, "\n") < 5 || len(d.Unanswered) == 0) {
		t.Errorf("the rerun's client printed:\n%sand lacked %+v", got, d.Unanswered)
	}
}

func TestARerunPeeksAtAndTruncatesAnOutsidePeersPackets(t *testing.T) {
	t.Parallel()
	sockets.build(t)
	r := record(t, unhurried)
	r.start("server", sockets.shimmed.path(t), "peeks", "server")
	r.start("client", sockets.stock.path(t), "peeks", "client")
	r.wait(0)
	w := r.finish()
	d := rerun(t, w, process(w, "server").Event(deliveries(t, w, "server")[0].Seq), time.Millisecond)
	if want := strings.Repeat(`2 8 "too " true "" false "last" false`+"\n", 4); !strings.HasPrefix(d.printed("server"), want) {
		t.Errorf("the rerun served:\n%sand lacked %+v", d.printed("server"), d.Unanswered)
	}
	if !strings.Contains(fmt.Sprint(d.Assumed), "no descriptors or credentials") {
		t.Errorf("the rerun assumed only %+v", d.Assumed)
	}
}
