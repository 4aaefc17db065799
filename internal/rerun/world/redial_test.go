package world

import (
	"testing"

	"golang.org/x/sys/unix"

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
		if ps[2].replays(t, question(unix.SYS_ACCEPT4, 3, ""), abi.Record{Time: 13 * ms, Result: 4}); !ps[2].left {
			t.Error("the server accepts the recorded connection too")
		}
	}
}
