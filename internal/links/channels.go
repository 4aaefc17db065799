package links

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// A multiplexer's channel may pass for its whole connection, until a second channel appears. Each end then stops naming messages.
// But the client may have named the first requests of one channel, and the server those of another that overtook them.
//
// Invariant: a connection's first exchanges are not linked by name if the client stopped naming before the other end had its
// part of them. The client's writes show that, since they no longer have abi.Carrier.

// earlyStreams bounds the HTTP streams that a client begins before it has heard from its server. A gRPC client begins none.
const earlyStreams = 256

// stoppedNaming names a connection's first write that carries no RPC, in one part of a log: the first of all, or the first after one that did.
func stoppedNaming(conn uint64, afterCarrier bool) Name {
	return message{conn: conn, plain: true, reply: afterCarrier, method: 1}.name()
}

// A stopFinder adds those writes to the index of a part's sends.
type stopFinder map[uint64]bool // by Conn, whether it has carried an RPC

func (carried stopFinder) take(t *Table, s *window.Segment, r *abi.Record, x index) {
	switch {
	case r.Conn == 0:
	case r.Kind == abi.Send:
		carried[r.Conn] = true
	case r.Kind == abi.Write && r.Flags&abi.Carrier == 0 && (r.Op == kernel.SysWrite || r.Op == kernel.SysWritev):
		x.add(stoppedNaming(t.Conn(s, r), carried[r.Conn]), occurrence{seq: r.Seq, time: r.Time})
	}
}

// mayCrossChannels reports whether the ends of m may be on two channels.
func (t *Table) mayCrossChannels(m message, sender *window.Process, sent int64, receiver *window.Process, delivered int64) bool {
	id := m.stream &^ httpStream >> 32
	if m.plain || m.stream&httpStream == 0 || id >= earlyStreams || m.stream&http2Stream == 0 && id != firstHTTP1Stream {
		return false
	}
	client, served := sender, delivered
	if m.reply {
		client, served, m.reply = receiver, sent, false
	}
	request, found := t.find(client, outgoing, m.name(), served, served-Reach)
	if !found {
		return false
	}
	for at := range t.parts(client, request.time, served) {
		x := t.indexOf(at, outgoing)
		for _, afterCarrier := range [...]bool{false, true} {
			if stop, ok := x[stoppedNaming(m.conn, afterCarrier)]; ok && stop.seq > request.seq && stop.time <= served {
				return true
			}
		}
	}
	return false
}
