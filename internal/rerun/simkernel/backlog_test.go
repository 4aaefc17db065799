package simkernel

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// The server had accepted an outside client's connection, well before this dial.
func TestABacklogIsNotResetBesideAnOutsideClient(t *testing.T) {
	listener, accepted := listening("127.0.0.1:80"), opening(9, abi.Stream)
	accepted.Listener, accepted.OpenedAt = listener, ms
	server := lifeOf("server", "h", listener, accepted)
	server.Ends, server.LastAt = true, 601*ms
	_, ps := changed(lifeOf("client", "h", opening(3, abi.Stream)), server)
	ps[1].leave(0, "")
	ps[0].replays(t, connecting(3, "127.0.0.1:80"), abi.Record{Time: 600 * ms, Result: failure(unix.EINPROGRESS)})
	if !ps[0].leftLog {
		t.Error("the client keeps to its log, in which the crash reset its connection")
	}
}

// Live, a server accepts one untagged connection just after a client dials, and then crashes.
func TestADialBeforeACuredCrashIsMadeAgainOrListed(t *testing.T) {
	const at, own = "10.0.0.1:80", "10.0.0.2:5000"
	for _, c := range []struct {
		name, seenAs            string
		bySibling, reachedLater bool
		dialErr                 unix.Errno
		again                   bool
	}{
		{name: "another port's", seenAs: "10.0.0.2:6000", again: true},
		{name: "its own", seenAs: own},
		{name: "its own, at another listener of that port", seenAs: own, bySibling: true},
		{name: "perhaps its own, through NAT", seenAs: "10.9.9.9:6000"},
		{name: "another port's, and the change reaches the server after the dial", seenAs: "10.0.0.2:6000", reachedLater: true},
		{name: "the reset comes before the dial has ended", seenAs: "10.9.9.9:6000", dialErr: unix.ECONNRESET, again: true},
		{name: "the same, and the change reaches the server after the dial", seenAs: "10.9.9.9:6000", dialErr: unix.ECONNRESET, reachedLater: true},
	} {
		dial, accepted, listener, sibling := opening(3, abi.Stream), opening(9, abi.Stream), listening(at), listening(at)
		dial.Traits, dial.Local, dial.Remote = abi.IsDialled, address(own), address(at)
		dial.Refused, dial.DialErr = c.dialErr != 0, c.dialErr
		accepted.Listener, accepted.Remote, accepted.OpenedAt = listener, address(c.seenAs), ms
		lives := []*baseline.Life{lifeOf("client", "a", dial), lifeOf("server", "b", listener, accepted)}
		if c.bySibling {
			accepted.Listener = sibling
			lives = []*baseline.Life{lives[0], lifeOf("server", "b", listener), lifeOf("sibling", "b", sibling, accepted)}
		}
		lives[1].Ends, lives[1].LastAt = true, 2*ms
		w, ps := changed(lives...)
		if !c.reachedLater {
			ps[1].leave(0, "")
		}
		ps[0].replays(t, connecting(3, at), abi.Record{Time: ms, Result: failure(unix.EINPROGRESS)})
		if ps[0].leftLog != c.again {
			t.Errorf("%s: the client dials again: %v", c.name, ps[0].leftLog)
		}
		if ps[0].leftLog {
			continue
		}
		if c.reachedLater {
			ps[1].leave(ms, "")
		}
		if dial.Refused {
			ps[0].replays(t, question(unix.SYS_GETSOCKOPT, 3, ""), abi.Record{Time: 2 * ms})
		} else {
			ps[0].replays(t, question(unix.SYS_READ, 3, ""), abi.Record{Time: 2 * ms, Result: failure(unix.ECONNRESET)})
		}
		if w.assumes("ended as in the recording") == c.bySibling { // the change has not reached the sibling
			t.Errorf("%s: the connection is reset, and the rerun assumes %v", c.name, w.outcome.Assumed)
		}
	}
}
