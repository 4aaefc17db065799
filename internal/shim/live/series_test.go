package live

import (
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/tag"
)

// The driver sends to its own channel. The third message is lost.
func TestDatagramsOverLoopbackHaveShortTagsAndRecoverFromALoss(t *testing.T) {
	b := newBench(t)
	b.openSocket()
	s, f := b.addSocket(3, syscall.AF_INET, datagram), b.newFlow(2)
	s.attach(f)
	for i, want := range []struct{ short, taken bool }{{false, true}, {true, true}, {true, false}, {true, false}, {false, true}, {true, true}} {
		m := tag.Message{Kind: tag.Datagram, Flow: f.id, Tag: tag.Tag{Seq: uint64(i+1) * 50, Sum: tag.DatagramSum(1, 2, []byte{byte(i)})}}
		m.Tag.Time = b.born + host().ClockOffset + int64(i)*30_000
		b.greet(&m)
		before := ring().TagBytes
		b.tellDatagram(&m, b.address(loopbackIP, 1), &route{process: b.log.process, ports: uint64(b.channel.port), local: true})
		size := ring().TagBytes - before
		b.awaitMessage()
		if i == 2 {
			_, _ = syscall.Read(int(b.channel.fd), make([]byte, 1))
		}
		b.receiveTags()
		if i == 3 && theFlows().sending[b.channel.port].flow != 0 {
			b.awaitMessage() // the Resync
			b.receiveTags()
		}
		got := &theFlows().arrivals[f.match(m.Tag.Sum, thisMachine)]
		if taken := got.Tag == m.Tag && got.from == m.Hello.Sender; size <= 16 != want.short || taken != want.taken {
			t.Errorf("datagram %d had a tag of %d bytes, and the reader has %+v", i, size, got)
		}
	}
}
