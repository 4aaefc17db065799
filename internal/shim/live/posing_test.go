//go:build root

package live

import (
	"encoding/binary"
	"net/netip"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// The kernel delivers an IPv6 packet from ::ffff:127.0.0.1, and reports that source just as it does IPv4's.
// The message in it is a lucky guess.
func TestAnIPv6PacketCannotPassForALoopbackPeer(t *testing.T) {
	runtime.LockOSThread() // for good, since the thread gets a network of its own
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	must(syscall.Unshare(syscall.CLONE_NEWNET))
	raw, err := syscall.Socket(syscall.AF_INET6, syscall.SOCK_RAW, syscall.IPPROTO_RAW)
	if err == syscall.EAFNOSUPPORT {
		return // a kernel without IPv6 has no such packets
	}
	must(err)
	defer syscall.Close(raw)
	lo, err := unix.NewIfreq("lo")
	must(err)
	lo.SetUint16(unix.IFF_UP)
	must(unix.IoctlIfreq(raw, unix.SIOCSIFFLAGS, lo))

	b := newBench(t)
	b.openSocket()
	b.take(loopbackIP, helloAt(2, b.present()))
	s := b.accept(loopbackIP, 2)
	const noChecksum = 102 // UDP_NO_CHECK6_RX
	must(syscall.SetsockoptInt(int(b.channel.fd), syscall.IPPROTO_UDP, noChecksum, 1))
	short, from, to := nextShort(s, true), netip.MustParseAddr("::ffff:127.0.0.1"), netip.IPv6Loopback()
	size := uint16(8 + len(short))
	packet := append([]byte{0x60, 0, 0, 0, 0, byte(size), syscall.IPPROTO_UDP, 64}, append(from.AsSlice(), to.AsSlice()...)...)
	packet, err = binary.Append(packet, binary.BigEndian, [4]uint16{61000, b.channel.port, size, 0})
	must(err)
	must(syscall.Sendto(raw, append(packet, short...), 0, &syscall.SockaddrInet6{Addr: to.As16()}))
	b.awaitMessage()
	if b.receiveTags(); s.inbound().queued != 0 {
		t.Error("its tag was taken")
	}
}
