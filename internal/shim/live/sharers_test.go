package live

import (
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/kernel"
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
	s.inbound().since -= 2 * answerTimeout
	client.abandonSharers(s)
	if sharer.receiveUntil(func() bool { return theFlows().find(s.outID).closed }); s.tagged {
		t.Error("the client goes on tagging")
	}
}

// A firewall drops the tags to an address that one process has to itself.
func TestAConnectionWhoseTagsGetNoAnswerIsCounted(t *testing.T) {
	client, _, s := dialSharer(t)
	s.toSharers, s.counting, s.unlinked = false, true, true
	s.inbound().since -= 2 * answerTimeout
	if client.lookAgain(s); ring().Unlisted != 1 {
		t.Errorf("%d are counted", ring().Unlisted)
	}
	if client.closeSocket(s, s.fd); ring().Unlisted != 0 {
		t.Errorf("%d are counted after the close", ring().Unlisted)
	}
}

// bound makes a real socket with SO_REUSEPORT, at a free port of 127.0.0.host, or of any address if that is 0.
func (b bench) bound(kind int, host byte) (int, syscall.Sockaddr) {
	fd, err := syscall.Socket(syscall.AF_INET, kind|syscall.SOCK_CLOEXEC, 0)
	b.must(err)
	b.t.Cleanup(func() { _ = syscall.Close(fd) })
	var at syscall.SockaddrInet4
	if host != 0 {
		at.Addr = [4]byte{127, 0, 0, host}
	}
	b.must(syscall.Bind(fd, &at))
	b.must(syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, kernel.SoReusePort, 1))
	name, err := syscall.Getsockname(fd)
	b.must(err)
	return fd, name
}

func (b bench) must(err error) {
	if err != nil {
		b.t.Fatal(err)
	}
}

// An earlier connection between the same addresses went to another sharer, and its client never said so.
func TestASharerDoesNotTakeTheHelloOfAnEarlierConnection(t *testing.T) {
	for name, c := range map[string]struct {
		earlier int64 // than the connection, in µs
		ended   bool
	}{"it closed": {60e6, true}, "it was killed": {60e6, false}, "this one has waited in the backlog": {0, true}} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.openSocket()
			listener, name := b.bound(syscall.SOCK_STREAM, 1)
			b.must(syscall.Listen(listener, 1))
			client, _ := b.bound(syscall.SOCK_STREAM, 1)
			b.must(syscall.Connect(client, name))
			fd, _, err := syscall.Accept4(listener, syscall.SOCK_CLOEXEC)
			b.must(err)
			defer syscall.Close(fd)

			from, to := localAddress(int32(client)), localAddress(int32(fd))
			_, flow := flowIDs(&from, &to)
			m := helloAt(flow, b.present()-c.earlier)
			if c.ended {
				m.Kind, m.Tag.Time = tag.End, m.Hello.Since
			}
			b.take(loopbackIP, m)
			if c.earlier == 0 {
				time.Sleep(2 * sharersSkew * time.Microsecond)
			}
			b.clock.read()
			s := b.addSocket(int64(fd), syscall.AF_INET, stream)
			if b.meet(s); s.tagged != (c.earlier == 0) || s.tagged != (s.peer.Process != 0) {
				t.Errorf("it is %v that the connection has tags, and its peer is %d", s.tagged, s.peer.Process)
			}
		})
	}
}

// Two machines send equal datagrams from equal ports, and the kernel gives them to different sharers.
func TestASharerDoesNotTakeTheTagOfAnotherSharersDatagram(t *testing.T) {
	for name, c := range map[string]struct {
		sender, source byte // as for bound: the tag's sender, and the datagram's source
		age            int64
		linked         bool
	}{
		"its own":                       {2, 2, 0, true},
		"its own, from any address":     {0, 1, 0, true},
		"another's":                     {3, 2, 0, false},
		"another's, from any address":   {0, 2, 0, false},
		"an earlier user's of its port": {2, 2, 60e6, false},
	} {
		t.Run(name, func(t *testing.T) {
			b, beat := newBench(t), []byte("beat")
			b.openSocket()
			fd, name := b.bound(syscall.SOCK_DGRAM, 1)
			s := b.addSocket(int64(fd), syscall.AF_INET, datagram)
			s.reusesPort = true
			b.expectTags(s)
			source, _ := b.bound(syscall.SOCK_DGRAM, c.source)
			sender, _ := b.bound(syscall.SOCK_DGRAM, c.sender)
			from := localAddress(int32(source))

			m := tag.Message{Kind: tag.Datagram, Flags: tag.Greets, Flow: s.inbound().id, Hello: tag.Hello{Sender: tag.Sender{Process: 7, Port: 61000}}}
			m.Tag = tag.Tag{Size: 4, Seq: 1, Time: b.clock.fleet() - c.age, Sum: tag.DatagramSum(host().Secret, from.port(), beat)}
			(&socket{fd: int32(sender)}).nameSource(&m)
			b.take(loopbackIP, m)
			b.must(syscall.Sendto(source, beat, 0, name))
			var p peeked
			for !p.present {
				p = b.peekDatagram(s)
			}
			if linked := p.tag != 0 && !b.wentElsewhere(s, &theFlows().arrivals[p.tag]); linked != c.linked {
				t.Errorf("it is %v that the read names the write", linked)
			}
		})
	}
}
