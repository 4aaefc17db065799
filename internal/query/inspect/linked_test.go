package inspect_test

import (
	"testing"

	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/check"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
)

// message adds a Send or a Deliver, for the first message of an HTTP/2 stream.
func (s socket) message(kind abi.Kind, stream uint64, method string) occurrence {
	op := map[abi.Kind]abi.Op{abi.Send: abi.OpSend, abi.Deliver: abi.OpDeliver}[kind]
	return s.do(abi.Record{Kind: kind, Op: op, FD: s.fd, Conn: s.conn, Stream: stream << 32, Data: []byte(method)})
}

func (w stored) links(o occurrence) inspect.Links {
	return must.Get(w.Link([]inspect.Event{w.event(o)}))[0]
}

func TestEveryCommandHasTheSameLinksThroughATranslatedAddress(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", second), f.start("server", 0)
	c, s := client.dial(clientAddress, "10.96.0.1:8080"), server.accept(serverAddress, clientAddress)
	send, lost := c.message(abi.Send, 1, "/a"), c.message(abi.Send, 3, "/b")
	c.write("ping")
	s.do(abi.Record{Kind: abi.Read, Flags: abi.Kept | abi.Carrier, FD: s.fd, Conn: s.conn, Result: 4, Data: pieces([]byte("ping"))})
	delivery, stranger := s.message(abi.Deliver, 1, "/a"), s.message(abi.Deliver, 3, "/other")

	w := f.whole()
	w.wantLink(send, delivery)
	if l := w.links(send); l.DeliveredAt == nil || l.DeliveredAt.Seq != delivery.Seq || l.LinkedBy != links.ByConnection || l.Unlinked {
		t.Errorf("the send has the links %+v", l)
	}
	for _, o := range []occurrence{lost, stranger} {
		if l := w.links(o); !l.Unlinked || l.SentAt != nil || l.DeliveredAt != nil {
			t.Errorf("event %d has no other end, and the links %+v", o.Seq, l)
		}
	}
	if report := must.Get(check.Window(t.Context(), w.Window, nil)); report.Deliveries != 2 || report.Paired != 1 {
		t.Errorf("check pairs %d of %d deliveries, want 1 of 2", report.Paired, report.Deliveries)
	}
}

// Only their bytes join the two ends, and a stranger could have sent those.
func TestAStreamWithBothAddressesTranslatedIsUnlinkedAndNotOutside(t *testing.T) {
	f := newSkewed(t)
	client, server := f.start("client", second), f.start("server", 0)
	write := client.dial(clientAddress, "10.96.0.1:80").write(longText)
	read := server.accept(serverAddress, "10.9.9.9:60000").read(longText)

	w := f.whole()
	for _, o := range []occurrence{write, read} {
		if l := w.links(o); w.event(o).Peer != "unknown" || !l.Unlinked {
			t.Errorf("%s has the peer %s, and the links %+v", o.Name, w.event(o).Peer, l)
		}
	}
}
