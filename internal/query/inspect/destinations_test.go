package inspect_test

import (
	"net/netip"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// sendTo writes to an address, in segments of some size unless that is 0.
func (s socket) sendTo(address, text string, segment uint16) occurrence {
	r := abi.Record{Kind: abi.Write, Op: syscall.SYS_SENDTO, FD: s.fd, Result: int64(len(text)), Digest: abi.Checksum([]byte(text))}
	if segment != 0 {
		r.SetEnvelope(&abi.Envelope{Segment: segment, FirstDigest: abi.Checksum([]byte(text[:segment]))})
	}
	format.SetDestination(&r, netip.MustParseAddrPort(address))
	return s.do(r)
}

func TestALostDatagramGoesByItsDestination(t *testing.T) {
	f := newSkewed(t)
	c, s := f.start("client", 0).bind(clientAddress), f.start("server", 0).bind(serverAddress)
	direct, translated := c.sendTo(serverAddress, "never read", 0), c.sendTo(serviceAddress, "first", 0)
	c.sendTo(serviceAddress, "second", 0)
	s.read("second", sockaddr(clientAddress))
	metric := c.sendTo("10.0.0.77:8125", "requests:1|c", 0)
	w := f.whole()
	w.wantPeers("unknown", direct, translated)
	w.wantPeers("outside", metric)
}

func TestTheSegmentsOfAnUntaggedWriteAreNotOutside(t *testing.T) {
	f := newSkewed(t)
	c, s := f.start("client", 0).bind(clientAddress), f.start("server", 0).bind(serverAddress)
	write := c.sendTo(serviceAddress, "the first segment...the second segment..the rest", 20)
	translator := sockaddr("10.0.0.9:50000")
	first, joined := s.read("the first segment...", translator), s.read("the second segment..the rest", translator)
	stranger := s.read("of another size", sockaddr("10.0.0.77:50000"))
	w := f.whole()
	w.wantPeers("unknown", write, first, joined)
	w.wantPeers("outside", stranger)
}

func TestADatagramThatIsReadWithNoSourceFollowsItsWrite(t *testing.T) {
	f := newSkewed(t)
	c, s := f.start("client", 100_000).bind(clientAddress), f.start("server", 0).bind(serverAddress)
	write, read := c.sendTo(serverAddress, "7", 0), s.read("7")
	w := f.whole()
	w.wantOrder(write, read)
	w.wantPeers("unknown", write, read)
}
