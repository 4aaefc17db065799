package live

import (
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/tag"
)

// dialSharer has a client greet a driver that shares a port, and tag one write. The connection has gone elsewhere.
func dialSharer(t *testing.T) (client, sharer bench, s *socket) {
	client = newBench(t)
	client.openSocket()
	sharer, client.begun = client.another(), true
	s = client.addSocket(3, syscall.AF_INET, stream)
	s.target, s.dialled = *client.address(loopbackIP, 80), true
	entry := listing{shared: true}
	entry.Companion = uint64(sharer.channel.port)
	client.introduce(s, &entry)
	client.tellWrite(s, &tag.Tag{Size: 1, Seq: 1, Time: client.present()}, 0)
	sharer.receiveUntil(func() bool { f := theFlows().find(s.outID); return f != nil && f.queued == 1 })
	return client, sharer, s
}

func (b bench) receiveUntil(done func() bool) {
	for !done() {
		b.awaitMessage()
		b.receiveTags()
	}
}

func TestASharerDropsTheTagsOfAConnectionThatAnotherHasAnswered(t *testing.T) {
	client, sharer, s := dialSharer(t)
	client.take(loopbackIP, tag.Message{Kind: tag.Open, Flags: tag.Greets, Flow: s.inbound().id, Hello: tag.Hello{Sender: tag.Sender{Process: 7, Port: 61000}, Conn: s.conn}})
	f := theFlows().find(s.outID)
	if sharer.receiveUntil(func() bool { return f.closed }); f.queued != 0 || !s.tagged || s.tagPorts != 61000 {
		t.Errorf("%d tags are held, and the client sends to %x", f.queued, s.tagPorts)
	}
}

func TestTagsEndIfNoSharerAnswers(t *testing.T) {
	client, sharer, s := dialSharer(t)
	if client.abandonSharers(s); !s.tagged {
		t.Fatal("the client gave up before any bytes came")
	}
	s.unlinked = true
	s.inbound().since -= 2 * answerPatience
	client.abandonSharers(s)
	if sharer.receiveUntil(func() bool { return theFlows().find(s.outID).closed }); s.tagged {
		t.Error("the client goes on tagging")
	}
}

// A firewall drops the tags to an address that one process has to itself.
func TestAConnectionWhoseTagsGetNoAnswerIsCounted(t *testing.T) {
	client, _, s := dialSharer(t)
	s.toSharers, s.counting, s.unlinked = false, true, true
	s.inbound().since -= 2 * answerPatience
	if client.lookAgain(s); ring().Unlisted != 1 {
		t.Errorf("%d are counted", ring().Unlisted)
	}
	if client.closeSocket(s, s.fd); ring().Unlisted != 0 {
		t.Errorf("%d are counted after the close", ring().Unlisted)
	}
}
