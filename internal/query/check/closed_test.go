package check_test

import (
	"testing"

	"reprise.dev/reprise/internal/query/check"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// Every closed socket has the descriptor -1. The send and the reply here are on two different ones.
func TestASendOnAClosedSocketIsNotTakenForAnotherConnections(t *testing.T) {
	w := windowtest.New(t)
	a, b := w.Start("a", 1), w.Start("b", 1)
	const conn, stream = 77, 1 << 32
	a.Add(abi.Record{Kind: abi.Send, FD: 20, Peer: uint64(b.ID), Conn: conn, Stream: stream})
	b.Add(abi.Record{Kind: abi.Deliver, FD: 9, Peer: uint64(a.ID), Conn: conn, Stream: stream})
	b.Add(abi.Record{Kind: abi.Send, Flags: abi.Reply, FD: 9, Peer: uint64(a.ID), Conn: conn, Stream: stream})
	a.Add(abi.Record{Kind: abi.Send, FD: -1, Stream: stream})
	a.Add(abi.Record{Kind: abi.Deliver, Flags: abi.Reply, FD: -1, Peer: uint64(b.ID), Conn: conn, Stream: stream})
	if report, err := check.Window(t.Context(), w.Window(), nil); err != nil || report.Paired != 2 {
		t.Errorf("got %+v and %v", report, err)
	}
}
