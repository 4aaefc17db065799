package live

import (
	"slices"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/shim/tag"
)

// Process 1 and process 2 send tags for equal datagrams from equal ports. Then such datagrams come from this machine.
func TestEqualDatagramsDoNotSwapTheirSenders(t *testing.T) {
	for name, c := range map[string]struct {
		tagsFrom []uint64 // each process's IP address
		want     []uint64 // the sender that each read names, or 0
	}{
		"its own tag":                  {[]uint64{loopbackIP}, []uint64{1}},
		"another machine's came first": {[]uint64{farIP, loopbackIP}, []uint64{2}},
		"its own was lost":             {[]uint64{farIP}, []uint64{0}},
		"two on this machine":          {[]uint64{loopbackIP, loopbackIP}, []uint64{0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			b, beat := newBench(t), []byte("beat")
			b.openSocket()
			fd, name := b.bound(syscall.SOCK_DGRAM, 1)
			s := b.addSocket(int64(fd), syscall.AF_INET, datagram)
			b.expectTags(s)
			source, _ := b.bound(syscall.SOCK_DGRAM, 2)
			from := localAddress(int32(source))
			for i, ip := range c.tagsFrom {
				m := tag.Message{Kind: tag.Datagram, Flags: tag.Greets, Flow: s.inbound().id, Hello: tag.Hello{Sender: tag.Sender{Process: uint64(i + 1), Port: 61000}}}
				m.Tag = tag.Tag{Size: 4, Seq: 1, Time: b.clock.fleet(), Sum: tag.DatagramSum(host().Secret, from.port(), beat)}
				b.take(ip, m)
			}
			got := make([]uint64, len(c.want))
			for i := range got {
				b.must(syscall.Sendto(source, beat, 0, name))
				var p peeked
				for !p.present {
					p = b.peekDatagram(s)
				}
				if p.tag != 0 && b.namesWrite(s, &p) {
					got[i] = theFlows().arrivals[p.tag].from.Process
				}
				s.discard(p.tag)
				b.noteDrained(s)
			}
			if !slices.Equal(got, c.want) {
				t.Errorf("the reads name the senders %v, and not %v", got, c.want)
			}
		})
	}
}
