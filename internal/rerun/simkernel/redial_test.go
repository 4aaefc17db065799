package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// Two processes listen on one port, so their connections have no tags. Live, the second accepts a recorded client and an outside one.
func TestAnUntaggedConnectionThatIsDialledAgainIsServedOnce(t *testing.T) {
	const at, own = "10.0.0.1:80", "10.0.0.2:5000"
	for _, seenAs := range []string{own, "10.9.9.9:5000"} {
		dial, listener, accepted, outsider := opening(4, abi.Stream), listening(at), opening(4, abi.Stream), opening(5, abi.Stream)
		dial.Traits, dial.Local, dial.Remote = abi.IsDialled, address(own), address(at)
		dial.Opened, dial.DialSeq, dial.OpenedAt, dial.Connected = 5, 6, 10*ms, 12*ms
		accepted.Listener, accepted.Remote, accepted.Opened, accepted.OpenedAt = listener, address(seenAs), 1, 13*ms
		outsider.Listener, outsider.Remote, outsider.Opened, outsider.OpenedAt = listener, address("10.7.7.7:1"), 7, 14*ms
		w, ps := changed(lifeOf("client", "a", dial), lifeOf("first", "b", listening(at)), lifeOf("second", "b", listener, accepted, outsider))
		ps[0].leave(0, "")
		w.collect(ps[0])
		w.assumes("") // this runs what was left for the end of the wave
		s := ps[0].dialled(10*ms, at)
		if translated := seenAs != own; w.assumes("twice") != translated {
			t.Errorf("seen as %s: the rerun assumes %v", seenAs, w.outcome.Assumed)
		} else if translated {
			continue
		}
		backlog := w.network.sockets[listener].backlog
		if len(backlog) != 2 || backlog[0].socket != s.peer || backlog[1].socket.recorded != outsider {
			t.Fatalf("the second listener has %d connections waiting, or the wrong ones", len(backlog))
		}
		if got := s.peer.latencyTo(s, 20*ms); got != ms {
			t.Errorf("a reply takes %d µs, where the handshake took 2 ms", got)
		}
		if ps[2].replays(t, question(unix.SYS_ACCEPT4, 3, ""), abi.Record{Time: 13 * ms, Result: 4}); !ps[2].leftLog {
			t.Error("the server accepts the recorded connection too")
		}
	}
}

const sharedPort = "127.0.0.1:80"

// untaggedCall returns both ends of a connection to a listener. It is dialled at a time, which is also its event, and answers some requests.
func untaggedCall(listener *baseline.Opening, from string, at int64, requests int) (dial, accepted *baseline.Opening) {
	dial, accepted = opening(int32(at), abi.Stream), opening(int32(at), abi.Stream)
	dial.Traits, dial.Local, dial.Remote = abi.IsDialled, address(from), address(sharedPort)
	dial.Opened, dial.DialSeq, dial.OpenedAt = uint64(at), uint64(at), at*ms
	accepted.Listener, accepted.Remote, accepted.Opened, accepted.OpenedAt = listener, dial.Local, uint64(at), at*ms+100
	for range requests {
		answer := baseline.Input{Record: abi.Record{Seq: 1000, Result: 2}, Payload: []byte("ok")}
		dial.Exchanges = append(dial.Exchanges, &baseline.Exchange{Asks: []abi.Record{{Seq: 999}}, Answers: []baseline.Input{answer}})
	}
	return dial, accepted
}

// departs makes a process leave its log, and runs what that leaves for the end of the wave.
func (p *process) departs() {
	p.leave(0, "")
	p.world.collect(p)
	p.world.assumes("")
}

// The pooled connection is older than the change, so the server gets its recorded requests whichever connection the client puts them on.
func TestAClientWithAnUntaggedPoolMakesNoSecondWayToTheServer(t *testing.T) {
	for _, to := range []string{sharedPort, "0.0.0.0:80"} {
		listener := listening(sharedPort)
		pooled, pooledEnd := untaggedCall(listener, "127.0.0.1:5000", 5, 2)
		pooled.Opened, pooled.DialSeq, pooledEnd.Opened, pooledEnd.Listener = 0, 0, 0, nil
		later, laterEnd := untaggedCall(listener, "127.0.0.1:5001", 100, 1)
		w, ps := changed(lifeOf("client", "a", pooled, later), lifeOf("server", "a", listener, pooledEnd, laterEnd))
		ps[0].departs()
		extra, again := ps[0].dialled(10*ms, to), ps[0].dialled(100*ms, to)
		if backlog := w.network.sockets[listener].backlog; len(backlog) != 1 || backlog[0].socket.recorded != laterEnd {
			t.Errorf("dialling %s: the server has %d connections waiting, or not the recorded one", to, len(backlog))
		}
		if extra.talk == nil || again.talk == nil {
			t.Errorf("dialling %s: the new connections are not answered from the recording", to)
		}
	}
}

func TestUntaggedConnectionsFromOnePortAreEachWithdrawn(t *testing.T) {
	listener := listening(sharedPort)
	first, firstEnd := untaggedCall(listener, "127.0.0.1:5000", 10, 1)
	second, secondEnd := untaggedCall(listener, "127.0.0.1:5000", 20, 1)
	w, ps := changed(lifeOf("client", "a", first, second), lifeOf("server", "a", listener, firstEnd, secondEnd))
	ps[0].departs()
	if backlog := w.network.sockets[listener].backlog; len(backlog) != 0 {
		t.Errorf("%d recorded connections still come", len(backlog))
	}
}

func TestAConnectionThatAnOutsideServerTookFromASharedPortGoesThereAgain(t *testing.T) {
	listener := listening(sharedPort)
	dial, _ := untaggedCall(listener, "127.0.0.1:5000", 10, 1)
	w, ps := changed(lifeOf("client", "a", dial), lifeOf("server", "a", listener))
	ps[0].departs()
	if s := ps[0].dialled(10*ms, sharedPort); s.talk == nil || len(w.network.sockets[listener].backlog) != 0 {
		t.Error("the recorded server gets it")
	}
}

func TestALifeThatIsLeftOutMakesNoUntaggedConnections(t *testing.T) {
	listener := listening(sharedPort)
	dial, accepted := untaggedCall(listener, "127.0.0.1:5000", 10, 1)
	w, ps := changed(lifeOf("client", "a"), lifeOf("client", "a", dial), lifeOf("server", "a", listener, accepted))
	ps[0].Ends = true
	ps[0].departs()
	if ps[1].succeed(5 * ms); !ps[1].omitted || len(w.network.sockets[listener].backlog) != 0 {
		t.Errorf("left out: %v; its connection still comes", ps[1].omitted)
	}
}
