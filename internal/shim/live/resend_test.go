package live

import (
	"net"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/tag"
)

// stuckStream returns a tagged stream whose peer drops every packet, after some writes of one byte.
func (b bench) stuckStream(flow uint64, writes int) *socket {
	must := func(err error) {
		if err != nil {
			b.t.Fatal(err)
		}
	}
	descriptor := func(c *net.TCPConn, err error) (fd int) {
		must(err)
		b.t.Cleanup(func() { c.Close() })
		raw, err := c.SyscallConn()
		must(err)
		must(raw.Control(func(n uintptr) { fd = int(n) }))
		return fd
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(err)
	defer listener.Close()
	own := descriptor(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))
	must(syscall.SetsockoptInt(descriptor(listener.AcceptTCP()), syscall.IPPROTO_IP, syscall.IP_MINTTL, 255))
	must(syscall.SetsockoptInt(own, syscall.IPPROTO_IP, syscall.IP_TTL, 1))

	b.take(farIP, helloAt(flow, b.present()))
	s := b.addSocket(int64(own), syscall.AF_INET, stream)
	s.remote, s.distant = *b.address(farIP, 1), true
	s.attach(theFlows().find(flow))
	b.join(s)
	for ; s.sent < uint64(writes); s.sent++ {
		_, err := syscall.Write(own, []byte{0})
		must(err)
		b.keepTag(s, &tag.Tag{Offset: s.sent, Size: 1, Seq: s.sent + 1})
	}
	return s
}

// Packets may be lost because the link is full. Tags that are repeated fast enough would keep it so.
func TestTagsAreRepeatedAtABoundedRate(t *testing.T) {
	const writes, seconds = 200, 30
	b := newBench(t)
	streams := []*socket{b.stuckStream(2, writes), b.stuckStream(4, writes)}
	for began := time.Now(); !streams[0].retransmitting() || !streams[1].retransmitting(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("TCP does not retransmit")
		}
	}
	var repeated [2]int
	for end := b.clock.mono + seconds*1e6; b.clock.mono < end; b.clock.mono += 1000 {
		b.resend()
		for i, s := range streams {
			repeated[i] += int(s.offered)
			s.offered = 0
		}
	}
	if total := repeated[0] + repeated[1]; total > 100*seconds+2*writes || min(repeated[0], repeated[1]) < 5*writes {
		t.Errorf("in %d s, the two streams repeated %v tags", seconds, repeated)
	}
}
