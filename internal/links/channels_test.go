package links_test

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// Each step is an event: the client's Send, a write that carries an RPC or a raw one, the server's Deliver and its reply,
// and the client's Deliver of that. A flush begins another part of the logs.
func TestAFirstExchangeIsNotLinkedIfAnotherChannelMayHaveOvertakenIt(t *testing.T) {
	for _, c := range []struct {
		name, steps    string
		request, reply bool
	}{
		{"one channel", "send write deliver reply answered", true, true},
		{"after a handshake, and then upgraded", "raw send write deliver reply answered raw", true, true},
		{"a second channel", "send raw deliver reply answered", false, false},
		{"a second channel after a handshake", "raw send write raw deliver reply answered", false, false},
		{"a second channel in a later part", "send write flush raw deliver flush reply answered", false, false},
		{"a second channel once it was delivered", "send write deliver raw reply answered", true, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := windowtest.New(t)
			client, server := b.Start("client", 1), b.Start("server", 1)
			events := map[string]abi.Record{}
			tell := func(p, peer *windowtest.Process, kind abi.Kind, op abi.Op, flags abi.Flags) abi.Record {
				return p.Add(abi.Record{
					Kind: kind, Op: op, Flags: abi.Tagged | flags, FD: 5, Peer: uint64(peer.ID), Conn: uint64(client.ID + server.ID),
					Stream: 1<<63 | 2<<32, Data: []byte("GET /"),
				})
			}
			for step := range strings.FieldsSeq(c.steps) {
				switch step {
				case "send":
					events[step] = tell(client, server, abi.Send, abi.OpSend, 0)
				case "write":
					client.WriteFlagged(server, "bytes", abi.Carrier).Read()
				case "raw":
					client.Write(server, "bytes").Read()
				case "flush":
					b.Flush()
				case "deliver":
					events[step] = tell(server, client, abi.Deliver, abi.OpDeliver, 0)
				case "reply":
					events[step] = tell(server, client, abi.Send, abi.OpSend, abi.Reply)
				case "answered":
					events[step] = tell(client, server, abi.Deliver, abi.OpDeliver, abi.Reply)
				}
			}
			w := b.Window()
			table := links.New(w)
			want := func(from, to *windowtest.Process, send, delivery abi.Record, linked bool) {
				_, hasSender := table.Sender(w.Process(to.ID).Segment(delivery.Seq), &delivery)
				if found := table.Deliveries(w.Process(from.ID).Segment(send.Seq), &send); hasSender != linked || (len(found) > 0) != linked {
					t.Errorf("from %s: the delivery has a sender: %v; the send has the deliveries %v", from.Name, hasSender, found)
				}
			}
			want(client, server, events["send"], events["deliver"], c.request)
			want(server, client, events["reply"], events["answered"], c.reply)
		})
	}
}
